package node

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// maxOrders is the reserve for administrative entries. They take no credit,
	// so they pass in a rush.
	maxOrders    = 16
	orderTimeout = 10 * time.Second
)

// orders holds the operators' commands that this validator has sent to the leader.
type orders struct{ sent []sentOrder }

type sentOrder struct {
	request  uint64
	deadline time.Time
	done     func(api.CommandResult, error)
}

// order is a command that the leader has taken and not answered.
type order struct {
	from    string
	request uint64
	stored  *wire.Command
	command *api.Command // nil for a trim
	index   uint64       // zero until it is proposed
}

// Order has the leader carry out a valid command, other than Found.
func (n *Node) Order(command *wire.Command, done func(api.CommandResult, error)) {
	leader := n.knownLeader().Name
	switch {
	case leader == "":
		done(api.CommandResult{}, unavailable(api.NoLeader, "this validator knows of no leader"))
	case len(n.orders.sent) >= maxOrders:
		done(api.CommandResult{}, unavailable(api.OverCapacity, "too many commands are under way"))
	default:
		request := n.options.Random.Uint64()
		n.orders.sent = append(n.orders.sent, sentOrder{request, n.options.Now().Add(orderTimeout), done})
		n.send(leader, wire.Bulk, &wire.Message{Order: &wire.Order{Request: request, Command: command}})
	}
}

func unavailable(reason api.Reason, message string) *api.Error {
	return &api.Error{Reason: reason, Message: message, RetryAfterMS: 200}
}

func (o *orders) finish(answer *wire.OrderDone) {
	o.sent = slices.DeleteFunc(o.sent, func(sent sentOrder) bool {
		switch {
		case sent.request != answer.Request:
			return false
		case answer.Reason == "":
			sent.done(api.CommandResult{Message: answer.Message, KeyVersion: answer.KeyVersion, Deletes: answer.Deletes}, nil)
		default:
			sent.done(api.CommandResult{}, &api.Error{Reason: api.Reason(answer.Reason), Message: answer.Message, Ticket: answer.Ticket})
		}
		return true
	})
}

func (o *orders) expire(now time.Time) {
	for len(o.sent) > 0 && now.After(o.sent[0].deadline) {
		o.sent[0].done(api.CommandResult{}, unavailable(api.TimedOut, "the command may or may not take effect; it is safe to repeat"))
		o.sent = o.sent[1:]
	}
}

func (n *Node) onOrder(from string, m *wire.Order) {
	o := order{from: from, request: m.Request, stored: m.Command}
	var err error
	if m.Command.GetTrim() == nil {
		o.command, err = state.Decode(m.Command)
	}
	switch guard := m.Command.GetGuard(); {
	case err != nil:
		n.answer(o, api.CommandResult{}, err)
	case n.reign == nil || n.State.Cluster().Roster.Member(from) == nil:
		n.answer(o, api.CommandResult{}, unavailable(api.NoLeader, "the leader has changed"))
	case o.command != nil && o.command.PreviewRetention != nil:
		n.answer(o, n.previewRetention(o.command.PreviewRetention), nil)
	case guard != nil && guard.Ticket == nil:
		n.answer(o, api.CommandResult{}, n.issueTicket())
	case guard.GetTicket().GetTerm() == n.reign.term && guard.Ticket.Compare(n.lastTicket()) > 0:
		n.answer(o, api.CommandResult{}, api.Errorf(api.Malformed, "the cluster has issued no such ticket"))
	case len(n.reign.orders) >= maxOrders:
		n.answer(o, api.CommandResult{}, unavailable(api.OverCapacity, "too many commands are under way"))
	case guard == nil && o.command != nil && o.command.MoveLeader != nil:
		result, err := n.moveLeader(o.command.MoveLeader.Name)
		n.answer(o, result, err)
	default:
		n.reign.orders = append(n.reign.orders, o)
	}
}

func (n *Node) lastTicket() *wire.Ticket {
	return &wire.Ticket{Epoch: n.State.Cluster().Epoch, Term: n.reign.term, Serial: n.reign.tickets}
}

func (n *Node) issueTicket() *api.Error {
	n.reign.tickets++
	return &api.Error{Reason: api.TicketNeeded, Message: "send the command again with this ticket", Ticket: n.lastTicket().Text()}
}

func (n *Node) moveLeader(to string) (api.CommandResult, error) {
	if to == n.options.Name {
		return api.CommandResult{Message: to + " leads"}, nil
	}
	fit := func(p *peers.Peer) bool { return (to == "" || p.Name == to) && !n.leaving(p.Name) }
	if !n.handOver(n.options.Now(), "an operator asked", fit) {
		return api.CommandResult{}, api.Errorf(api.Rejected, "no such voter is current and healthy")
	}
	return api.CommandResult{Message: "handing over to " + n.peers.WithID(n.reign.handover.to).Name}, nil
}

func (n *Node) proposeOrders() {
	r := n.reign
	for i := range r.orders {
		o := &r.orders[i]
		if o.index != 0 {
			continue
		}
		data, err := proto.Marshal(o.stored)
		if err != nil {
			n.fail(err)
			return
		}
		var ok bool
		if o.index, ok = n.raft.Propose(record.CommandData(data)); !ok {
			return // a handover is under way
		}
		if o.command != nil && state.Retires(o.command) != "" {
			r.sequencer.Unsettle(state.Retires(o.command), o.index)
		}
	}
}

// answerOrder answers the command that an entry held, if this leader proposed it.
func (n *Node) answerOrder(index uint64, applied state.Applied) {
	r := n.reign
	if len(r.orders) > 0 && r.orders[0].index == index && n.applied.Term == r.term {
		if errors.Is(applied.Err, state.ErrTicketExpired) {
			applied.Err = n.issueTicket()
		} else if applied.Ran != nil && applied.Ran.MoveLeader != nil {
			applied.Result, applied.Err = n.moveLeader(applied.Ran.MoveLeader.Name)
		}
		n.answer(r.orders[0], applied.Result, applied.Err)
		r.orders = r.orders[1:]
	}
}

func (n *Node) abandonOrders(r *reign) {
	for _, o := range r.orders {
		n.answer(o, api.CommandResult{},
			unavailable(api.LeaderLost, "the leader changed, so the command may or may not take effect; it is safe to repeat"))
	}
}

func (n *Node) answer(o order, result api.CommandResult, err error) {
	answer := &wire.OrderDone{Request: o.request, Message: result.Message, KeyVersion: result.KeyVersion, Deletes: result.Deletes}
	if failure, ok := errors.AsType[*api.Error](err); ok {
		answer.Reason, answer.Message, answer.Ticket = string(failure.Reason), failure.Message, failure.Ticket
	} else if err != nil {
		answer.Reason, answer.Message = string(api.Malformed), err.Error()
	}
	n.send(o.from, wire.Control, &wire.Message{OrderDone: answer})
}
