package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestALargeAnswerOfALookupNeedsRoomInTheBudget(t *testing.T) {
	d := open(t, config.Limits{})
	d.fake.Commit(servicetest.Writes(1, api.MaxPayloadBytes))
	d.fake.Commit([]api.Write{{Gateway: "small", ID: api.ID{2}}})
	lookUp := func(r api.Record) int {
		return d.get(fmt.Sprintf("%s?gateway=%s&id=%s", api.PathLookup, r.Gateway, r.ID), readToken).status
	}
	large, small := d.fake.Records()[0], d.fake.Records()[1]
	room := d.Budget.Bytes.Limit()
	d.Budget.Bytes.Take(room)
	if large, small := lookUp(large), lookUp(small); large != http.StatusTooManyRequests || small != http.StatusOK {
		t.Errorf("with no room, a large record got %d, and a small one %d", large, small)
	}
	d.Budget.Bytes.Give(room)
	if status := lookUp(large); status != http.StatusOK {
		t.Errorf("with room, it got %d", status)
	}
}
