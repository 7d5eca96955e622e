package leader

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
)

// pastMove is the answer to the latest move_leader command of this term.
type pastMove struct {
	serial uint64 // of its ticket
	result api.CommandResult
	err    error
}

// onMove carries out a move_leader command whose ticket is of this term.
// It waits for no commit, since a leader that cannot commit is one that an operator
// wants moved. A ticket is good for one term, so the leader's memory can judge it.
func (l *Leader) onMove(now time.Time, c command) (api.CommandResult, error) {
	guard := c.stored.Guard
	switch serial := guard.Ticket.Serial; {
	case serial == l.lastMove.serial:
		return l.lastMove.result, l.lastMove.err
	case serial < l.lastMove.serial:
		return api.CommandResult{}, state.Overtaken(c.decoded)
	case serial <= l.latestTaken:
		return api.CommandResult{}, l.issueTicket(c)
	case !l.options.State.MayCommand(guard, c.decoded):
		return api.CommandResult{}, state.ErrTokenRemoved
	}
	idle := !l.handover.active()
	result, err := l.move(now, c.decoded.MoveLeader.Name)
	l.lastMove = pastMove{guard.Ticket.Serial, result, err}
	if idle && l.handover.active() {
		// The successor must hold the whole log, so it will know a repeat by this entry.
		l.propose(c.stored)
	}
	return result, err
}

// move hands over to the named voter, or to any if the name is empty.
func (l *Leader) move(now time.Time, name string) (api.CommandResult, error) {
	if name == l.options.Name {
		l.chosen = true
		return api.CommandResult{Message: name + " leads"}, nil
	}
	v := l.view(now)
	to := v.successor(v.named(name))
	if to == nil {
		return api.CommandResult{}, api.Errorf(api.Rejected, "no such voter is current and healthy")
	}
	l.handOver(v, to, "an operator asked")
	l.handover.waitUntil = l.handover.waitUntil.Add(namedCatchUp)
	return api.CommandResult{Message: "handing over to " + to.Name}, nil
}

// awaitsSuccessor reports whether the named voter is in reach, but not yet able to take over.
// In a rush, any voter is behind for a moment now and then.
func (l *Leader) awaitsSuccessor(now time.Time, name string) bool {
	v := l.view(now)
	return v.voters(v.named(name)) > 0 && v.successor(v.named(name)) == nil
}

func (v *View) named(name string) func(*Peer) bool {
	return func(p *Peer) bool { return (name == "" || p.Name == name) && !v.leaving(p.Name) }
}
