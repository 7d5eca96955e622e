package outbox_test

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func TestAFolderChangesItsGatewayOnlyIfNothingCanHaveCommitted(t *testing.T) {
	attempt := func(s *shop, result api.Result) {
		s.log.Judge(always(result))
		s.put("a")
		waitFor(s.t, "an attempt", func() bool {
			status := s.Status()
			if result.Outcome == api.Invalid { // a log that was down a moment ago is a problem too
				return strings.Contains(strings.Join(status.Problems, "\n"), "rejects")
			}
			return status.Attempts.Unknown > 0
		})
	}
	restart := func(s *shop) { must(s.t, s.Close()); s.open() }
	doubt, disowned := api.Result{Outcome: api.Unknown, Reason: api.LeaderLost}, api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
	for name, c := range map[string]struct {
		history func(*shop)
		free    bool
	}{
		"never sent": {func(s *shop) { s.log.SetDown(true); restart(s); s.put("a") }, true}, // one that has met the log would try to send
		"rejected":   {func(s *shop) { attempt(s, disowned) }, true},
		"rejected, and then a prune": {func(s *shop) {
			attempt(s, disowned)
			_, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now().Add(time.Hour)})
			must(s.t, err)
		}, true},
		"committed and pruned": {func(s *shop) {
			s.cfg.Keep, s.cfg.CheckEvery = time.Millisecond, time.Millisecond
			s.restart()
			s.commit("a")
			waitFor(s.t, "the prune", func() bool {
				pruned, _ := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now().Add(time.Hour)})
				return pruned == 1
			})
		}, false},
		"in doubt": {func(s *shop) { attempt(s, doubt) }, false},
		"in doubt, and then that key is rejected": {func(s *shop) {
			attempt(s, doubt)
			s.log.SetDown(true)
			s.log.Judge(always(disowned))
			s.log.Replace(nil) // no log holds a write by a key that it disowns
			restart(s)
			s.log.SetDown(false)
			attempt(s, disowned)
		}, true},
		"in doubt, and then another key is rejected": {func(s *shop) {
			attempt(s, doubt)
			s.cfg.Key.Version = 2
			s.log.Judge(always(disowned))
			restart(s)
			attempt(s, disowned)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			c.history(s)
			must(t, s.Close())
			s.log.SetDown(false)
			s.log.Judge(nil)
			s.cfg.Key.Gateway = "other"
			if c.free {
				s.open()
				s.wantLog(s.await("a", outbox.Committed).Reference)
			} else if _, err := outbox.Open(s.cfg); err == nil || !strings.Contains(err.Error(), `belongs to gateway "shop"`) {
				t.Errorf("it opened with %v", err)
			}
		})
	}
}
