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

// restoreBeside undoes the whole log while an outbox that is cancelling a payment comes back.
func (s *shop) restoreBeside(cancelling *shop) {
	s.log.Judge(nil)
	s.log.Restore(0)
	s.log.SetDown(false)
	cancelling.open()
	time.Sleep(3 * time.Minute)
}

func TestAFoundPaymentThatIsPutBehindABacklogKeepsItsTurn(t *testing.T) {
	for _, later := range []time.Duration{time.Second, 0, -time.Second} {
		t.Run(later.String(), func(t *testing.T) {
			besideBothReleases(t, func(s *shop) {
				var clock atomic.Int64
				clock.Store(time.Now().UnixMilli())
				s.cfg = s.cfg.WithClock(func() time.Time { return time.UnixMilli(clock.Load()) })
				other := s.another()
				s.payUnheard("charge")
				other.await("charge", outbox.Committed)
				s.log.SetDown(true)
				clock.Add(later.Milliseconds())
				other.put("backlog")
				other.commit("charge")
				s.restoreBeside(s)
				other.wantPaid("charge", "backlog")
			})
		})
	}
}

// firstUnheard loses the answer to the first write of each ordered request, until a time.
type firstUnheard struct {
	client.Transport
	until time.Time
}

func (u firstUnheard) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	results, epoch, err := u.Transport.WriteOrdered(ctx, order, writes)
	if err == nil && time.Now().Before(u.until) {
		results[0] = api.Result{Outcome: api.Unknown, Reason: client.NoAnswer}
	}
	return results, epoch, err
}

func TestAPaymentBehindOneWhoseAnswerWasLostKeepsItsTurnAndItsPlace(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.log.SetDown(true)
		other := s.another()
		other.put("charge", "refund")
		must(s.t, other.Close())
		s.cancel("refund")
		must(s.t, s.Close())
		s.log.SetDown(false)
		other.cfg.Cluster.Transports = []client.Transport{firstUnheard{s.cfg.Cluster.Transports[0], time.Now().Add(time.Second)}}
		other.open()
		time.Sleep(900 * time.Millisecond)
		other.wantState("refund", outbox.Committed)
		s.log.SetDown(true)
		time.Sleep(time.Second)
		s.restoreBeside(s)
		other.wantPaid("charge", "refund")
	})
}

func (s *shop) wantState(reference string, want outbox.State) {
	s.t.Helper()
	if got, err := s.Get(named(reference)); got.State != want {
		s.t.Fatalf("%s is %+v, %v; want %s", reference, got, err, want)
	}
}

func TestAPaymentThatHasBeatenItsVoidBehindABacklogKeepsItsTurn(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		other := s.another()
		s.payUnheard("sale")
		s.refuseFor(time.Hour, named("backlog"), false)
		other.put("backlog", "sale")
		other.cancel("sale")
		other.await("sale", outbox.Committed)
		s.restoreBeside(s)
		other.wantPaid("sale", "backlog")
	})
}

func TestAFoundChargeThatIsPutInItsTurnStaysBeforeItsRefund(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.commit("charge")
		other := s.another()
		other.await("charge", outbox.Committed)
		must(s.t, s.Close())
		s.log.Restore(0)
		other.restart()
		time.Sleep(time.Second)
		other.wantState("charge", outbox.Waiting)
		other.put("charge", "refund")
		if other.restart(); slices.Contains(s.log.Payloads(), "charge") {
			s.t.Fatal("the charge has not waited for its turn")
		}
		other.wantPaid("charge", "refund")
		s.log.Restore(0)
		time.Sleep(time.Minute)
		other.wantPaid("charge", "refund")
	})
}
