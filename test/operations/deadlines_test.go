//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func (s *site) presentGateway() *client.Gateway {
	c := s.client()
	c.AcceptEpoch(s.status(0).Epoch)
	return s.gatewayOn(c, s.key)
}

// wantFates waits until none of the IDs is open, and fails unless each has one of some fates.
func (s *site) wantFates(ids []api.ID, want ...api.Fate) {
	s.t.Helper()
	for ctx, g := s.context(), s.presentGateway(); ; time.Sleep(100 * time.Millisecond) {
		fates, err := g.Expire(ctx, ids...)
		if s.must(ctx.Err()); err != nil || slices.Contains(fates, api.FateOpen) {
			continue
		}
		for i, fate := range fates {
			if !slices.Contains(want, fate) {
				s.t.Fatalf("ID %d, %s, is %s; want one of %v", i, ids[i], fate, want)
			}
		}
		return
	}
}

// wantUnpayable takes an ID that was called expired, with the deadline off.
func (s *site) wantUnpayable(id api.ID) {
	s.t.Helper()
	e := &client.Entry{ID: id, Payload: []byte("too late")}
	if err := s.presentGateway().Write(s.context(), e); !client.HasReason(err, api.Expired) && !client.HasReason(err, api.TooOld) {
		s.t.Fatalf("an expired ID got %+v, %v", e.Result, err)
	}
}

func (h history) ids() (ids []api.ID) {
	for _, e := range h {
		ids = append(ids, e.ID)
	}
	return ids
}

func TestATrimExpiresNoPaymentAndRevivesNone(t *testing.T) {
	t.Parallel()
	for remember, fates := range map[string][]api.Fate{"0": {api.FateHeld, api.FateTooOld}, "forever": {api.FateHeld}} {
		t.Run(remember, func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster.Options{Validators: 1})
			s.weir("retention", "--remember-ids", remember, "--yes")
			h := s.extend(nil, 600, client.NewID)
			unpaid := client.NewID()
			s.weir("gateway", "deadline", "shop", "1s")
			s.wantFates([]api.ID{unpaid}, api.FateExpired)
			s.wantFates(h.ids(), api.FateHeld)

			s.weir("gateway", "deadline", "shop", "off")
			s.extend(nil, 600, client.NewID)
			if s.trim(1100, 0); remember == "0" {
				s.await(0, "the horizon", func(api.Status) bool { return s.resend(h[:1])[0].Result.Reason == api.TooOld })
			}
			s.must(s.Stop(s.context(), 0))
			s.must(s.Restart(0))
			s.wantFates(h.ids(), fates...)
			s.wantUnpayable(unpaid)
		})
	}
}

func TestASalvageExpiresNoPaymentThatItHasLost(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.weir("retention", "--remember-ids", "forever", "--yes")
	var h history
	for range 3 {
		h = s.extend(h, 200, client.NewID)
		s.weir("gateway", "deadline", "shop", "1h")
		s.backUp(dir)
	}
	s.weir("gateway", "deadline", "shop", "1s")
	s.wantFates(h.ids(), api.FateHeld) // which leaves a floor over them
	s.backUp(dir)
	s.must(os.Remove(s.recordFiles(dir)[1]))
	s.weir("restore", dir, "--config", s.wiped(), "--salvage")
	if kept := s.startAgain(); kept >= uint64(len(h)) {
		t.Fatalf("the salvage has kept all through %d", kept)
	}
	s.wantFates(h.ids(), api.FateHeld, api.FateExempt, api.FateTooOld)
	for i, e := range s.resendInPresentEpoch(h) {
		if !e.Committed() {
			t.Fatalf("payment %d cannot be made good: %+v", i, e.Result)
		}
	}
}

func (s *site) resendInPresentEpoch(h history) (again history) {
	for _, e := range h {
		again = append(again, &client.Entry{ID: e.ID, Payload: e.Payload})
	}
	s.must(s.presentGateway().Write(s.context(), again...))
	return again
}

func TestAGrowthRevivesNoExpiredPaymentAndExemptsNone(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	h := s.extend(nil, 100, client.NewID)
	expired, unasked := client.NewID(), datedID(-time.Hour)
	s.weir("gateway", "deadline", "shop", "1s")
	s.wantFates([]api.ID{expired}, api.FateExpired)
	unaware, spared := s.presentGateway(), datedID(-2*time.Hour)
	for range 2 {
		_, err := s.AddValidator(s.context(), false)
		s.must(err)
	}
	s.weir("validator", "grow", "--yes")
	s.awaitVoters(upTo(5)...)
	if fates, err := unaware.Expire(s.context(), spared); err == nil {
		t.Fatalf("a gateway of the ended epoch got %v", fates)
	}
	s.exempt(spared)
	s.wantFates([]api.ID{spared}, api.FateExempt)
	s.wantFates(h.ids(), api.FateHeld)
	s.wantFates([]api.ID{unasked}, api.FateExpired)
	s.weir("gateway", "deadline", "shop", "off")
	s.weir("leader", "move", "v5")
	s.wantUnpayable(expired)
}

func TestAnExemptPaymentCommitsLateAndAnExpiredOneStillCannot(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	expired, answered, other := datedID(-time.Hour), datedID(-2*time.Hour), datedID(-3*time.Hour)
	s.weir("gateway", "deadline", "shop", "1s")
	s.wantFates([]api.ID{expired}, api.FateExpired)
	s.exempt(expired, answered)
	s.wantFates([]api.ID{answered}, api.FateExempt)
	s.wantFates([]api.ID{expired, other}, api.FateExpired)
	s.must(s.presentGateway().Write(s.context(), &client.Entry{ID: answered, Payload: []byte("answered by snapshots")}))
	s.wantUnpayable(expired)
}

func (s *site) exempt(ids ...api.ID) {
	for ctx, g := s.context(), s.presentGateway(); ; time.Sleep(100 * time.Millisecond) {
		_, err := g.Exempt(ctx, ids...)
		if s.must(ctx.Err()); err == nil {
			return
		}
	}
}
