package ingress

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// replay sends a record again until that is refused.
func (r *rig) replay(t *testing.T, verdict wire.Receipt_Verdict) (old []api.Write) {
	old = r.genuine(1, 160)
	r.logged = append(r.logged, old[0].ID)
	for r.submit(Request{Writes: old})[0].Reason != api.OverShare {
		if r.advance(time.Millisecond); r.session.next > 1000 {
			t.Fatal("replays have no limit")
		}
		r.give(&wire.Receipt{First: r.session.next - 1, Count: 1, Verdict: verdict, Position: 1})
	}
	return old
}

func TestReplaysLeaveAGatewayItsShare(t *testing.T) {
	for _, verdict := range []wire.Receipt_Verdict{wire.Receipt_DUPLICATE, wire.Receipt_TOO_OLD, wire.Receipt_LOOKUPS_BUSY} {
		r := inRush(t)
		old := r.replay(t, verdict)
		var starts StartBits
		starts.Set(1)
		results := r.submit(Request{Writes: slices.Concat(old, r.genuine(1, 160)), Starts: Starts(starts[:])})
		want(t, &results[0], api.Refused, api.OverShare)
		want(t, &results[1], "", "")
		for _, order := range []*api.Order{nil, {}} {
			want(t, &r.submit(Request{Writes: slices.Concat(old, r.forged(1, 160)), Order: order})[0], api.Refused, api.OverShare)
		}
		for _, order := range []*api.Order{nil, {}} {
			for _, result := range r.submit(Request{Writes: slices.Concat(old, r.genuine(1, 160)), Order: order}) {
				want(t, &result, "", "")
			}
		}
	}
}

func TestReplaysInFlightLeaveAGatewayItsShare(t *testing.T) {
	r := inRush(t)
	old := r.replay(t, wire.Receipt_DUPLICATE)
	r.advance(5 * time.Second)
	r.submit(Request{Writes: slices.Repeat(old, 100)})
	if r.session.held.Writes == 0 {
		t.Fatal("no replay is in flight")
	}
	want(t, r.submitOne(r.genuine(1, 160)[0]), "", "")
}

// After a restart the index can rule out no random ID for a while, so all of a flooder's writes may be known.
func TestAFlooderGainsNothingByIDsThatMayBeKnown(t *testing.T) {
	commits := func(mayBeKnown bool) uint64 {
		r := inRush(t)
		for range 200 {
			writes, first := r.genuine(35, 160), r.session.next
			if r.logged = nil; mayBeKnown {
				r.repeaters.note(r.now, 1)
				for _, w := range writes {
					r.logged = append(r.logged, w.ID)
				}
			}
			for batch := range slices.Chunk(writes, 5) {
				r.submit(Request{Writes: batch})
			}
			r.advance(50 * time.Millisecond)
			r.behind = true // so that receipts charge
			r.give(&wire.Receipt{First: first, Count: uint32(r.session.next - first), Position: 1 + first})
		}
		return r.session.next
	}
	if known, fresh := commits(true), commits(false); known != fresh || fresh < 80 || fresh > 120 {
		t.Errorf("in 10 s, a flooder committed %d writes that may have been known, or %d that were surely new", known, fresh)
	}
}

func TestANewWriteThatIsHeldBackBuysNoRepeats(t *testing.T) {
	r := inRush(t)
	old := r.replay(t, wire.Receipt_DUPLICATE)
	writes, before := append(slices.Repeat(old, 50), r.genuine(1, 160)...), r.session.next
	for range 100 {
		first := r.session.next
		r.submit(Request{Writes: writes, Order: &api.Order{}})
		r.advance(time.Millisecond)
		r.give(&wire.Receipt{First: first, Count: uint32(r.session.next - first), Verdict: wire.Receipt_DUPLICATE, Position: 1})
	}
	if got := r.session.next - before; got == 0 || got > 20 {
		t.Errorf("in 0.1 s, %d repeats were accepted", got)
	}
}
