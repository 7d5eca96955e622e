package ingress

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/weirlog/weir/api"
)

func TestARequestBehindARefusalIsRefusedAtOnce(t *testing.T) {
	r := newRig(t, 100)
	send := func(sequence byte, offset uint32, writes []api.Write, reasons ...api.Reason) {
		t.Helper()
		results, _ := r.order(api.Order{Sequence: api.ID{1, sequence}, Offset: offset}, writes)
		wantReasons(t, results, reasons...)
	}
	send(1, 0, append(r.signed(1), api.Write{}), "", api.Malformed)
	send(1, 2, r.signed(1), api.OutOfOrder)
	send(2, 2, r.signed(1), "")
	send(1, 1, r.signed(1), "") // another try, which mends the sequence
	send(1, 2, r.signed(1), "")
	r.grant.Stop = string(api.NoSpace)
	r.give()
	send(3, 0, r.signed(1), api.NoSpace)
	send(3, 1, r.signed(1), api.NoSpace) // a validator out of service says so
}

func TestRequestsThatAreCheckedTogetherAreAcceptedInTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			q        sequences
			accepted []uint32
			places   []*place
		)
		for _, offset := range []uint32{20, 30, 10, 0} {
			places = append(places, q.enter(&api.Order{Sequence: api.ID{1}, Offset: offset}))
		}
		for _, p := range places {
			go func() {
				q.awaitEarlier(p)
				accepted = append(accepted, p.Offset)
				q.leave(&scratch{place: p})
			}()
			synctest.Wait()
		}
		if !slices.Equal(accepted, []uint32{0, 10, 20, 30}) || len(q.checking) > 0 {
			t.Errorf("it accepted %v, and still holds %v", accepted, q.checking)
		}
	})
}
