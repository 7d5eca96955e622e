package outbox_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
)

func TestOrderHoldsFromTheMomentThatADeadlineIsOff(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.SetDeadline(time.Hour)
		s.restart()
		time.Sleep(time.Minute)
		putPair := func(first, second string) {
			_, err := s.PutAll([]outbox.Item{{Name: namedNow(first), Payload: []byte(first)}, {Name: namedNow(second), Payload: []byte(second)}})
			must(s.t, err)
			s.drain()
		}
		putPair("older", "newer")
		s.log.SetDeadline(0)
		putPair("charge", "refund")
		if got := s.log.Payloads(); !slices.Equal(got, []string{"newer", "older", "charge", "refund"}) {
			s.t.Errorf("the log holds %q", got)
		}
	})
}

// hangingCheckIns answers none once it is set.
type hangingCheckIns struct {
	client.Transport
	set *atomic.Bool
}

func (h hangingCheckIns) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	if h.set.Load() {
		<-ctx.Done()
		return api.CheckInResult{}, 0, ctx.Err()
	}
	return h.Transport.CheckIn(ctx, request)
}

func TestACheckInThatHangsCostsPaymentsATwentiethOfTheirDeadlineAtMost(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		var hang atomic.Bool
		s.log.SetDeadline(2 * time.Second)
		s.cfg.Cluster.Transports = []client.Transport{hangingCheckIns{s.log.Cluster().Transports[0], &hang}}
		s.restart()
		time.Sleep(time.Minute)
		hang.Store(true)
		for _, pair := range []string{"ab", "cd", "ef"} {
			_, err := s.PutAll([]outbox.Item{{Name: namedNow(pair[:1]), Payload: []byte(pair)}, {Name: namedNow(pair[1:]), Payload: []byte(pair)}})
			must(s.t, err)
			if time.Sleep(150 * time.Millisecond); s.Status().Waiting > 0 {
				s.t.Fatalf("%s still wait", pair)
			}
		}
		hang.Store(false)
	})
}

func TestAnEpochOverturnsNoVerdictOfADeadline(t *testing.T) {
	for name, c := range map[string]struct {
		begin func(*shop)
		voids int
	}{
		"a restore": {func(s *shop) { s.log.Restore(0) }, 1},
		"a growth":  {func(s *shop) { s.log.Grow() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.log.SetDeadline(10 * time.Second)
				s.cfg.Keep = day
				s.restart()
				now := time.Now().Truncate(time.Millisecond)
				paid, late := outbox.Name{Reference: "paid", Created: now}, outbox.Name{Reference: "late", Created: now.Add(-time.Minute)}
				s.pay(paid)
				_, err := s.Put(late, []byte("late"))
				must(s.t, err)
				want := func() {
					s.t.Helper()
					time.Sleep(time.Minute)
					for name, state := range map[outbox.Name]outbox.State{paid: outbox.Committed, late: outbox.Expired} {
						if got, err := s.Get(name); got.State != state {
							s.t.Fatalf("%s is %+v, %v", name.Reference, got, err)
						}
					}
				}
				want()
				c.begin(s)
				if want(); len(s.log.Records()) != 1+c.voids || len(s.log.Payloads()) != 1 {
					s.t.Fatalf("the log holds %+v", s.log.Records())
				}
			})
		})
	}
}

func TestATransferThatAProxyWillNotTakeExpiresInItsTime(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.SetDeadline(10 * time.Second)
		s.log.ProxyLimit.Store(1)
		s.restart()
		name := namedNow("sale")
		s.pay(name)
		if got, err := s.Wait(s.t.Context(), name); got.State != outbox.Expired || time.Since(name.Created) > 11*time.Second {
			s.t.Errorf("after %v it is %+v, %v", time.Since(name.Created), got, err)
		}
	})
}

func TestATransferThatCannotBeSentGetsTheAnswerThatTheLogHolds(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.SetDeadline(10 * time.Second)
		s.restart()
		s.log.SetDown(true)
		s.putSale()
		must(s.t, s.Close())
		s.log.SetDown(false)
		other := s.another()
		other.putSale()
		other.await("debit", outbox.Committed)
		s.log.Unbundles.Store(true)
		s.open()
		s.await("debit", outbox.Committed)
	})
}
