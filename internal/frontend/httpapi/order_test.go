package httpapi

import (
	"net/http"
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

func TestAnOrderReachesTheServiceAndNoLaterRequest(t *testing.T) {
	d := open(t, config.Limits{})
	for text, want := range map[string]api.Order{
		`{}`: {},
		`{"sequence":` + anID + `,"offset":64,"epoch":3}`: {Sequence: uuid.MustParse(anID[1:37]), Offset: 64, Epoch: 3},
	} {
		a := d.post(api.PathWrites, "", `{"writes":[`+goodWrite+`],"order":`+text+`}`)
		if got := d.fake.Order.Swap(nil); a.status != http.StatusOK || got == nil || *got != want {
			t.Errorf("%s: status %d, and the order %+v", text, a.status, got)
		}
		if d.post(api.PathWrites, "", `{"writes":[`+goodWrite+`]}`); d.fake.Order.Load() != nil {
			t.Error("the next request was ordered too")
		}
	}
}

func TestABadOrderFailsItsRequest(t *testing.T) {
	d := open(t, config.Limits{})
	for _, c := range []struct{ order, field, message string }{
		{`true`, "order", "object"},
		{`null`, "order", "object"},
		{`{},"order":{}`, "order", "twice"},
		{`{"sequence":7}`, "order.sequence", "string"},
		{`{"sequence":"a"}`, "order.sequence", "UUID"},
		{`{"offset":-1}`, "order.offset", "whole number"},
		{`{"offset":4294967296}`, "order.offset", "whole number"},
		{`{"epoch":{}}`, "order.epoch", "whole number"},
		{`{"epoch":1,"epoch":2}`, "order.epoch", "twice"},
		{`{"after":1}`, "order.after", "not a field"},
	} {
		a := d.post(api.PathWrites, "", `{"writes":[`+goodWrite+`],"order":`+c.order+`}`)
		checkInvalid(t, decode[api.Result](t, a.body), api.Malformed, c.field, c.message)
	}
	if n := len(d.fake.Records()); n != 0 {
		t.Errorf("%d writes were stored", n)
	}
}
