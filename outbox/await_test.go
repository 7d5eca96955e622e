package outbox_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func TestAwaitAnswersOnlyForTheCallersPayload(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		paid, other := outbox.Item{Name: namedNow("sale"), Payload: []byte("pay 10")}, s.another()
		unpaid := outbox.Item{Name: paid.Name, Payload: []byte("pay 99")}
		_, err := other.PutItem(paid)
		must(s.t, err)
		if transfer, err := other.Await(s.t.Context(), paid); err != nil || transfer.State != outbox.Committed {
			s.t.Fatalf("the paid payload is %+v, %v", transfer, err)
		}
		_, err = s.PutItem(unpaid)
		must(s.t, err)
		if transfer, err := s.Await(s.t.Context(), unpaid); err != nil || transfer.State != outbox.Conflict {
			s.t.Fatalf("the other payload is %+v, %v", transfer, err)
		}

		if pruned, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now().Add(time.Hour), Lost: true}); pruned != 1 {
			s.t.Fatalf("pruned %d: %v", pruned, err)
		}
		wantRefusal(s.t, outbox.Unconfirmed)(s.Await(s.t.Context(), unpaid))
		_, err = s.Get(paid.Name) // which stores the paid one under that name
		must(s.t, err)
		wantRefusal(s.t, outbox.Unconfirmed)(s.Await(s.t.Context(), unpaid))
		wantRefusal(s.t, api.Conflict)(s.PutItem(unpaid))
	})
}

func TestOfTwoPayloadsThatAreTurnedDownTogetherOnlyOneIsAccepted(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("earlier")
		s.undoAll()
		s.await("earlier", outbox.Committed) // and voids now wait for their turn
		name := outbox.Name{Reference: "sale", Created: namedNow("").Created.Add(-2 * outbox.DefaultMaxAge)}
		s.log.SetDown(true) // so that both are asking the log before either has a row
		answers := make(chan error)
		for _, payload := range []string{"pay 10", "pay 99"} {
			go func() { _, err := s.Put(name, []byte(payload)); answers <- err }()
		}
		time.Sleep(time.Second)
		s.log.SetDown(false)
		if first, second := <-answers, <-answers; (first == nil) == (second == nil) {
			s.t.Errorf("the answers are %v and %v; want one to be accepted", first, second)
		}
	})
}
