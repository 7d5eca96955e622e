package ingress

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const holdTimeout = 400 * time.Millisecond

// holding has sent one write to a leader that then began to hand over, and has accepted two more since.
func holding(t *testing.T) (r *rig, sent, held *api.Result) {
	r = newRig(t, 10)
	sent = r.write(nil)
	r.advance(0)
	r.grant.Stop, r.grant.CreditBytes = string(api.NoLeader), 0
	r.give()
	r.write(nil)
	held, r.sent = r.write(nil), nil
	r.follow(1, time.Millisecond)
	if want(t, held, "", ""); len(r.sent) != 1 || !r.sent[0].Forward.Holding || len(r.sent[0].Forward.Records) > 0 {
		t.Fatalf("it sent %v", r.sent)
	}
	return r, sent, held
}

func (r *rig) follow(term uint64, after time.Duration) {
	r.now = r.now.Add(after)
	r.Advance(r.now, Situation{Leader: Leader{Name: "a", Term: term}, Reason: api.NoLeader, Timeout: holdTimeout})
}

// succeed answers the request for a session of the next term.
func (r *rig) succeed() {
	open := r.sent[slices.IndexFunc(r.sent, func(m *wire.Message) bool { return m.Open != nil })].Open
	r.grant.Session, r.grant.Number, r.grant.Stop, r.grant.CreditBytes = open.Session, 0, "", 1<<20
	r.give()
	r.follow(2, 10*time.Millisecond)
}

func TestHeldWritesGoToTheSuccessor(t *testing.T) {
	r, sent, held := holding(t)
	r.follow(2, time.Millisecond)
	r.give(&wire.Receipt{Count: 1, Position: 1}) // overtaken by the election
	want(t, sent, api.Committed, "")
	r.OnClose(r.grant.Session)
	r.succeed()
	r.give(&wire.Receipt{Count: 2, Position: 2})
	if want(t, held, api.Committed, ""); held.Position != 3 || r.session.held.Writes != 0 {
		t.Errorf("it is at position %d, and %d writes are still held", held.Position, r.session.held.Writes)
	}
}

func TestHeldWritesAreRefusedIfTheSuccessorWouldNotHaveLetThemIn(t *testing.T) {
	for name, change := range map[string]func(*wire.Grant){
		"a lower ceiling": func(g *wire.Grant) { g.Ceiling.Writes = 1 },
		"another epoch":   func(g *wire.Grant) { g.Epoch++ },
		"another level":   func(g *wire.Grant) { g.Level++ },
	} {
		t.Run(name, func(t *testing.T) {
			r, sent, held := holding(t)
			r.follow(2, time.Millisecond)
			change(r.grant)
			r.succeed()
			want(t, sent, api.Unknown, api.LeaderLost)
			want(t, held, api.Refused, api.NoLeader)
		})
	}
}

func TestAHoldEndsAfterOneTimeout(t *testing.T) {
	r, sent, held := holding(t)
	r.follow(1, holdTimeout/2)
	r.give()
	r.follow(1, holdTimeout/2)
	want(t, held, api.Refused, api.NoLeader)
	r.give(&wire.Receipt{Count: 1, Position: 1})
	want(t, sent, api.Committed, "")
	want(t, r.write(nil), api.Refused, api.NoLeader)
}

func TestHeldWritesGoToALeaderThatStays(t *testing.T) {
	r, _, held := holding(t)
	r.grant.Stop = ""
	r.give()
	r.follow(1, 10*time.Millisecond)
	r.give(&wire.Receipt{Count: 3, Position: 1})
	want(t, held, api.Committed, "")
}

// The leader would take the rate of commits meanwhile, which is none, for that stage's, and pass it on to its successor.
func TestAHoldIsNotReportedAsAStagesQueue(t *testing.T) {
	r, _, _ := holding(t)
	r.grant.Taken = new(uint64(1))
	r.follow(1, holdTimeout/2)
	r.give()
	r.follow(1, 20*time.Millisecond)
	r.follow(2, time.Millisecond)
	r.grant.Taken = new(uint64(0))
	r.succeed()
	for _, m := range r.sent {
		if wait := m.Forward.GetStageWaitMicros(); wait > 0 {
			t.Errorf("it reported a wait of %d µs", wait)
		}
	}
}
