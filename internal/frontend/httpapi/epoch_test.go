package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// joiner is an empty validator that gets its log while a read waits.
type joiner struct {
	*servicetest.Fake
	joined atomic.Bool
}

func (j *joiner) Info() (info api.Info) {
	if j.joined.Load() {
		info = j.Fake.Info()
	}
	return info
}

func (j *joiner) Await(ctx context.Context, minPosition uint64) error {
	j.joined.Store(true)
	return j.Fake.Await(ctx, minPosition)
}

func TestAnAnswerStatesTheEpochOfItsRecords(t *testing.T) {
	for _, path := range []string{api.PathRecords, api.PathTail} {
		d := open(t, config.Limits{})
		d.fake.Commit(servicetest.Writes(3, 5))
		d.svc = &joiner{Fake: d.fake}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, d.url+path+"?min_position=1", nil)
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+readToken)
		response, err := d.client.Do(request)
		check(t, err)
		check(t, response.Body.Close())
		if got := response.Header.Get(api.HeaderEpoch); response.StatusCode != http.StatusOK || got != fmt.Sprint(servicetest.Epoch) {
			t.Errorf("%s answered %d in epoch %q", path, response.StatusCode, got)
		}
	}
}
