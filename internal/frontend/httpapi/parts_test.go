package httpapi

import (
	"context"
	"net/http"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestARefusalDoesNotWaitForItsBatchsCommits(t *testing.T) {
	d, writes := open(t, config.Limits{}), servicetest.Writes(4, 10)
	refusal := api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 5}
	d.fake.Judge(func(w api.Write) (result api.Result) {
		if w.ID == writes[2].ID {
			result = refusal
		}
		return result
	})
	validator := endpoint.Endpoint{URL: "http://" + d.addr, Transport: new(http.Transport)}
	defer validator.Close()
	for _, leaves := range []bool{false, true} { // the budget must come back either way
		release := d.fake.Hold()
		ctx, leave := context.WithCancel(t.Context())
		results, _, err := validator.Write(endpoint.WithFirstPart(ctx, func(first []api.Result) {
			if first[2] != refusal || first[0].Outcome != "" {
				t.Errorf("the first part is %+v", first)
			}
			if leaves {
				leave()
			} else {
				release()
			}
		}), api.Batch{Writes: writes})
		leave()
		release()
		if leaves != (err != nil) || !leaves && (results[1].Position != 2 || results[2] != refusal || results[3].Position != 3) {
			t.Errorf("got %+v, %v", results, err)
		}
	}
}
