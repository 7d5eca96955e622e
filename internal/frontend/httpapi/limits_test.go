package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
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

func TestABodyIsChargedForWhatItDecodesTo(t *testing.T) {
	d := open(t, config.Limits{})
	add := func(count int) int {
		return d.post(api.PathAdmin, adminToken, `{"add_gateways":[`+strings.Repeat("{},", count-1)+"{}]}").status
	}
	if status := add(1_000_000); status != http.StatusRequestEntityTooLarge {
		t.Errorf("a million elements got %d", status)
	}
	room := d.Budget.Bytes.Limit()
	d.Budget.Bytes.Take(room)
	if many, one := add(2000), add(1); many != http.StatusTooManyRequests || one != http.StatusOK {
		t.Errorf("with no room, 6 KB of elements got %d, and one element %d", many, one)
	}
	d.Budget.Bytes.Give(room)
	if status := add(api.MaxNewGateways); status != http.StatusOK {
		t.Errorf("with room, the longest list got %d", status)
	}
}

func TestOnlySoManyListsAndProfilesAreMadeAtOnce(t *testing.T) {
	d := open(t, config.Limits{})
	for path, quota := range map[string]*limits.Quota{api.PathGateways: &d.Budget.Listings, profilePrefix + "goroutine": &d.Budget.Profiles} {
		quota.Take(quota.Limit())
		full := d.get(path, adminToken).status
		quota.Give(quota.Limit())
		if free := d.get(path, adminToken).status; full != http.StatusTooManyRequests || free != http.StatusOK {
			t.Errorf("%s got %d with no place free, and then %d", path, full, free)
		}
	}
}

func TestTheLargestCommandFitsTheSmallestBudget(t *testing.T) {
	d := open(t, config.Limits{BufferedBytes: 16 << 20})
	gateways := slices.Repeat([]api.NewGateway{{Name: "shop", PublicKey: make([]byte, api.KeyBytes), Weight: 2}}, api.MaxNewGateways)
	body := marshal(t, api.Command{AddGateways: gateways})
	if status := d.post(api.PathAdmin, adminToken, body+strings.Repeat(" ", api.MaxRequestBytes-len(body))).status; status != http.StatusOK {
		t.Errorf("it got %d", status)
	}
}
