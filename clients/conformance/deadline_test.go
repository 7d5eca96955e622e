//go:build extras

package conformance

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func (f *fixture) setDeadline(length time.Duration) {
	f.command(api.Command{SetDeadline: &api.SetDeadline{Names: []string{gatewayName}, MS: uint32(length.Milliseconds())}})
}

// aged returns payments that were created so long ago.
func (f *fixture) aged(count int, age time.Duration) []entry {
	entries := transfers(count)
	for i := range entries {
		var err error
		entries[i].ID, err = api.DeriveID(fmt.Sprint("sale-", i), time.Now().Add(-age).Truncate(time.Millisecond))
		must(f.T, err)
	}
	return entries
}

func (f *fixture) wantExpired(entries ...entry) {
	f.Helper()
	for _, e := range entries {
		if f.wantResult(e, api.Invalid, api.Expired); e.InDoubt || e.Epoch != api.FirstEpoch {
			f.Fatalf("an expired entry is %+v", e)
		}
	}
}

func overduePaymentsExpire(f *fixture, way request) {
	s, held := f.bundling(way)
	paid := s.write(f.aged(2, 3*time.Hour)...)
	f.setDeadline(time.Hour)

	late := f.aged(1, 2*time.Hour)
	f.wantResult(s.want(uncommitted, request{Op: opTryWrite, Entries: late}).Entries[0], api.Unknown, api.Late)

	overdue := f.aged(api.MaxExpire+100, 2*time.Hour)
	overdue[7].Legs = [][]byte{[]byte("credit")}
	mixed := s.want(uncommitted, request{Op: opWrite, Entries: append(transfers(3), overdue...)}).Entries
	f.wantExpired(mixed[3:]...)
	held = append(append(held, paid...), mixed[:3]...)

	for _, op := range []op{opWrite, opWriteOrdered} {
		for _, s := range []session{s, f.open(way)} { // one knows the deadline, and one does not
			if again := s.want(none, request{Op: op, Entries: paid}).Entries; !again[1].Result.Duplicate || again[1].Result.Position != paid[1].Result.Position {
				f.Fatalf("the late repeat of %+v gave %+v", paid, again)
			}
			f.wantResult(s.want(uncommitted, request{Op: op, Entries: []entry{{ID: paid[0].ID, Payload: []byte("another")}}}).Entries[0], api.Invalid, api.Conflict)
		}
	}

	ordered := f.open(way).want(uncommitted, request{Op: opWriteOrdered, Entries: []entry{transfers(1)[0], late[0], transfers(1)[0]}}).Entries
	f.wantExpired(ordered[1])
	f.wantResult(ordered[2], api.Refused, api.OutOfOrder)

	f.setDeadline(0)
	f.wantExpired(f.open(way).want(uncommitted, request{Op: opWrite, Entries: late}).Entries...)
	f.wantLog(append(append(held, ordered[0]), s.write(f.aged(1, 90*time.Minute)...)...))
}

func expiryNeedsNoShare(f *fixture) {
	f.setDeadline(time.Second)
	var attempts atomic.Int64
	s := f.open(request{Endpoints: []string{f.meddler(0, func(w http.ResponseWriter, batch api.Batch) bool {
		return attempts.Add(1) > 1 && answerAll(w, batch, api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 60_000, Pace: 0.01})
	})}})
	f.wantExpired(s.want(uncommitted, request{Op: opWrite, Entries: f.aged(1, time.Hour)}).Entries...)
	for _, op := range []op{opWrite, opWriteOrdered} {
		f.wantExpired(s.want(uncommitted, request{Op: op, DeadlineMS: 30_000, Entries: f.aged(1, 0)}).Entries...)
	}
	if n := attempts.Load(); n > 2 {
		f.Fatalf("the client made %d attempts, though it had to pause after the second", n)
	}
}

func TestDeadlinesOverGRPC(t *testing.T) { overGRPC(t, overduePaymentsExpire) }
