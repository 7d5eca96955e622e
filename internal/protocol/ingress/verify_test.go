package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/signature"
)

// overrun sends writes to cores that can check one in four, and returns the report on them.
func overrun(t *testing.T, forged func(n int) bool) *wire.Forward {
	r, busy := newRigWith(t, api.Ed25519, 1000), false
	r.RunChecks = func(verifications []*signature.Verification, _ bool) { signature.Check(verifications) }
	r.CheckWait = func(int) time.Duration {
		if busy {
			return 100 * time.Millisecond
		}
		return 27 * time.Millisecond // nine tenths full
	}
	for n := range 250 {
		busy = n%4 != 0
		result := r.write(func(w *api.Write) {
			if forged(n) {
				w.Signature[0]++
			}
		})
		switch {
		case busy:
			want(t, result, api.Refused, api.OverCapacity)
		case forged(n):
			want(t, result, api.Invalid, api.BadSignature)
		default:
			want(t, result, "", "")
		}
	}
	r.advance(0)
	return r.sent[len(r.sent)-1].Forward
}

func TestGenuineWritesThatOutrunTheCoresCountAsOverload(t *testing.T) {
	report := overrun(t, func(int) bool { return false })
	if report.Fullness < 0.99 || report.StarvedBytes < report.WantedBytes/2 {
		t.Errorf("the leader was told of a fullness of %v, and %d of %d bytes starved", report.Fullness, report.StarvedBytes, report.WantedBytes)
	}
}

func TestForgeriesThatOutrunTheCoresDoNot(t *testing.T) {
	report := overrun(t, func(n int) bool { return n%11 != 10 })
	if report.Fullness > 0.5 || report.StarvedBytes > report.WantedBytes/4 {
		t.Errorf("the leader was told of a fullness of %v, and %d of %d bytes starved", report.Fullness, report.StarvedBytes, report.WantedBytes)
	}
}

func TestOnlyTheGenuinePartOfAWaitForTheCoresIsReported(t *testing.T) {
	r := newRigWith(t, api.Ed25519, 1000)
	r.CoreWait = func() time.Duration { return time.Second }
	r.RunChecks = func(verifications []*signature.Verification, _ bool) { signature.Check(verifications) }
	for n := range 200 {
		r.write(func(w *api.Write) { w.Signature[0] += byte(n % 10) })
	}
	r.advance(0)
	// A tenth of two turnarounds, so that no wait, however long, is taken for a queue of genuine writes.
	if wait := r.sent[len(r.sent)-1].Forward.CoreWaitMicros; wait < 20_000 || wait > 24_000 {
		t.Errorf("with nine forgeries in ten, a wait of a second was reported as %d µs", wait)
	}
}
