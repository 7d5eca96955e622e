package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const turnaround = 100 * time.Millisecond

// atTheSmallestBound has one small write in flight, and a ceiling that a largest one would fill.
func atTheSmallestBound(t *testing.T) *rig {
	r := newRig(t, 100)
	r.grant.Ceiling.Bytes, r.grant.TurnaroundMicros = int64(record.MaxBytes), turnaround.Microseconds()
	r.give()
	r.write(nil)
	r.advance(0)
	return r
}

func (r *rig) largest(w *api.Write) {
	w.Payload = make([]byte, api.MaxPayloadBytes)
	signature := r.signer.Sign(api.AppendSigned(nil, api.LogID{}, w.Gateway, w.ID, w.Payload))
	w.Signature = signature[:]
}

func TestSmallWritesMakeRoomForALargeOne(t *testing.T) {
	r := atTheSmallestBound(t)
	want(t, r.write(r.largest), api.Refused, api.OverCapacity)
	want(t, r.write(nil), api.Refused, api.OverCapacity)
	r.give(&wire.Receipt{Count: 1, Position: 1})
	r.advance(turnaround)
	want(t, r.write(r.largest), "", "")
	r.advance(0)
	r.give(&wire.Receipt{First: 1, Count: 1, Position: 2})
	want(t, r.write(nil), "", "")
}

func TestLargeWritesKeepSmallOnesOutForAQuarterOfTheTimeAtMost(t *testing.T) {
	r, refused := atTheSmallestBound(t), 0
	for range 160 {
		r.nextID = 1
		r.write(r.largest)
		if r.write(nil).Outcome == api.Refused {
			refused++
		}
		r.advance(turnaround / 2)
		r.grant.Ceiling.Writes++
		r.give()
	}
	if refused > 40 {
		t.Errorf("%d small writes of 160 were refused", refused)
	}
}

func TestAForgeryReservesNoRoom(t *testing.T) {
	r := atTheSmallestBound(t)
	r.write(func(w *api.Write) { w.Payload = make([]byte, api.MaxPayloadBytes) })
	want(t, r.write(nil), "", "")
}
