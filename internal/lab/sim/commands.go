package sim

import (
	"crypto/sha256"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

var founderToken = sha256.Sum256([]byte("founder"))

// command is one act of the operator, over all its attempts.
type command struct {
	*api.Command
	trim *wire.Mark
	// ticket is the one that its attempts carry, and ticketedAt when it came.
	ticket              string
	beganAt, ticketedAt time.Duration
	ran                 bool
	// stallUntil, if set, is when a proxy delivers a copy of each attempt. With
	// onlyLate it delivers none before.
	stallUntil time.Duration
	onlyLate   bool
}

func (w *world) newCommand(c *api.Command) *command {
	return &command{Command: c, ticket: api.NewTicket, beganAt: w.now}
}

// try sends a command through a validator as a client does, following the tickets
// that it is given. done may be nil, and may never be called.
func (w *world) try(p *process, c *command, done func(api.CommandResult, error)) {
	if held, ok := wire.ParseTicket(c.ticket); ok && held.Epoch != w.ledger.state.Cluster().GetEpoch() {
		*c = command{Command: c.Command, trim: c.trim, ticket: api.NewTicket, beganAt: w.now} // a recovery makes it a new act
	}
	ticket := c.ticket
	if c.stallUntil > w.now && ticket != api.NewTicket {
		w.at(c.stallUntil, func() { w.deliverLate(c, ticket) })
		if c.onlyLate {
			return
		}
	}
	p.send(c, ticket, func(result api.CommandResult, err error) {
		switch next := api.TicketIn(err); {
		case next != "" && ticket == c.ticket:
			c.ticket, c.ticketedAt, w.operator.ticketed[next] = next, w.now, c
			w.after(0, func() { w.try(p, c, done) })
		case next == "" && done != nil:
			done(result, err)
		}
	})
}

func (w *world) deliverLate(c *command, ticket string) {
	if p := w.anyRunning(); p != nil {
		p.send(c, ticket, func(_ api.CommandResult, err error) {
			if c.ran && err == nil {
				w.reach("late command answered as before")
			} else if !c.ran && api.ReasonOf(err) == api.Rejected {
				w.reach("late command refused")
			}
		})
	}
}

func (p *process) send(c *command, ticket string, done func(api.CommandResult, error)) {
	p.onLoop(func() {
		attempt, err := state.Guarded(c.Command, c.trim, ticket, &wire.Guard{By: "founder", TokenSha256: founderToken[:]})
		if err != nil {
			p.failf("guarding a command: %v", err)
		}
		p.node.Command(attempt, func(result api.CommandResult, err error) {
			p.tell("%s answers %.80s with ticket %s: %s %v", p, attempt.Json, ticket, result.Message, err)
			done(result, err)
		})
	})
}

// stallCommand has a proxy hold a command back, while the operator sends its opposite.
func (w *world) stallCommand(_ []*machine, until time.Duration) {
	name := fmt.Sprint("token", w.random.IntN(2))
	hash := sha256.Sum256([]byte(name))
	first := &api.Command{AddToken: &api.AddToken{Name: name, Role: api.RoleAdmin, SHA256: hash[:]}}
	second := &api.Command{RemoveToken: &api.Named{Name: name}}
	if w.chance(0.5) {
		first = &api.Command{SetBound: new(drawBound(w.random, w.plan.validators))}
		second = pick(w.random, second, &api.Command{SetBound: new(drawBound(w.random, w.plan.validators))})
	}
	stalled := w.newCommand(first)
	stalled.stallUntil, stalled.onlyLate = until, w.chance(0.5)
	if p := w.anyRunning(); p != nil {
		w.try(p, stalled, nil)
	}
	w.at(w.between(w.now, until), func() { w.sendOnce(second, nil) })
}

// checkRun fails if the entry ran a command for a second time, or after one that
// the operator began when this one was already on its way.
func (w *world) checkRun(e *raftpb.Entry) {
	var stored wire.Command
	if data, _ := record.CommandOf(e); proto.Unmarshal(data, &stored) != nil || stored.Guard == nil {
		return
	}
	c := w.operator.ticketed[stored.Guard.Ticket.Text()]
	if c.ran {
		w.failf("entry %d runs %.80s for a second time", e.GetIndex(), stored.Json)
	}
	if c.ticketedAt < w.operator.latestRun {
		w.failf("entry %d runs %.80s after a later command", e.GetIndex(), stored.Json)
	}
	c.ran, w.operator.latestRun = true, max(w.operator.latestRun, c.beganAt)
}
