package leader

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxCommands is how many may be under way. They take no credit, so they pass in a rush.
const maxCommands = 16

// command is one that the leader has taken and not answered.
type command struct {
	from    string
	request uint64
	stored  *wire.Command
	decoded *api.Command // nil for a trim
	index   uint64       // zero until it is proposed
}

func (c *command) changesMembers() bool { return state.ChangesMembers(c.decoded) }

// withheld is a command that has been applied. Its answer waits until a majority of all validators hold it. That of
// an operator's trim waits for a checkpoint instead, so that no forced recovery undoes it for the loss of the file with its entry.
type withheld struct {
	command
	result               api.CommandResult
	err                  error // a rejection may tell of an earlier command
	heldIndex, trimIndex uint64
}

func (l *Leader) onRequest(now time.Time, from string, m *wire.CommandRequest) {
	c := command{from: from, request: m.Request, stored: m.Command}
	var err error
	report := m.Command.GetArchiveReport() != nil // a validator's own, which needs no ticket
	if m.Command.GetTrim() == nil && !report {
		if c.decoded, err = state.Decode(m.Command); err == nil {
			err = state.CheckSize(c.decoded, m.Command)
		}
	}
	switch guard := m.Command.GetGuard(); {
	case err != nil:
		l.refuse(c, err)
	case l.options.State.Cluster().Roster.Member(from) == nil:
		l.options.Send(from, wire.Control, NotLeading(m))
	case report && len(l.commands)+len(l.withheld) >= maxCommands/2: // operators keep the rest
		l.refuse(c, errTooMany)
	case report:
		l.commands = append(l.commands, c)
	case c.previews(), c.raisesLevel(), guard.GetTicket() == nil:
		l.ask(now, c)
	case l.issued(guard.Ticket) && !l.tickets.gave(c.stored):
		l.refuse(c, api.Errorf(api.Malformed, "the cluster has issued no such ticket for this token and command"))
	case c.reportsBackup() && !l.takesBackupReport(now):
		l.refuse(c, errTooMany)
	case c.decoded != nil && c.decoded.MoveLeader != nil && l.issued(guard.Ticket):
		l.ask(now, c)
	case len(l.commands) >= maxCommands, len(l.commands)+len(l.withheld) >= maxCommands && !c.changesMembers():
		l.refuse(c, errTooMany)
	default:
		if l.issued(guard.Ticket) {
			l.latestTaken = max(l.latestTaken, guard.Ticket.Serial)
		}
		l.commands = append(l.commands, c)
	}
}

// NotLeading is the answer of a validator that cannot take a request.
func NotLeading(m *wire.CommandRequest) *wire.Message {
	return answerTo(m.Request, api.CommandResult{}, hint.Errorf(api.NoLeader, hint.Election, "the leader has changed"))
}

func (l *Leader) proposeCommands(now time.Time) {
	if l.handover.asked() || l.promoting && now.Before(l.commandsPauseEnds) {
		return
	}
	waiting := l.inTurn(now)
	for i := range waiting {
		c := &waiting[i]
		var ok bool
		if c.index, ok = l.propose(c.stored); !ok {
			return // a handover is under way
		}
		if c.decoded != nil && state.Retires(c.decoded) != "" {
			l.sequencer.ExpectKeyChange(state.Retires(c.decoded), c.index)
		} else if c.decoded != nil && c.decoded.SetSpelling != nil { // which also decides whose writes count
			l.sequencer.ExpectKeyChange(c.decoded.SetSpelling.Name, c.index)
		}
	}
}

func (l *Leader) propose(stored *wire.Command) (index uint64, ok bool) {
	data, err := proto.Marshal(stored)
	if err != nil {
		l.options.Fail(err)
		return 0, false
	}
	return l.options.Raft.Propose(record.CommandData(data))
}

// OnApplied answers the command that an entry held, if this leader proposed it.
func (l *Leader) OnApplied(entry record.Mark, applied state.Applied) {
	l.answerShardUpdates(entry)
	if applied.Ran != nil && applied.Ran.PreferLeader != nil {
		l.chosen = false
	}
	if len(l.commands) == 0 || l.commands[0].index != entry.Index || entry.Term != l.term {
		return
	}
	switch c := l.commands[0]; {
	case errors.Is(applied.Err, state.ErrTicketExpired):
		if l.refuse(c, l.issueTicket(c)); l.serialOf(c) != 0 && len(l.turns) < maxCommands {
			l.turns = append(l.turns, turn{l.tickets.last, l.decidedAt.Add(turnLasts)})
		}
	case c.changesMembers(), c.stored.Trim != nil && (applied.Err != nil || c.stored.Guard == nil):
		l.answer(c, applied.Result, applied.Err)
	case c.stored.Trim != nil:
		l.withheld = append(l.withheld, withheld{command: c, result: applied.Result, trimIndex: l.options.State.Cluster().Trim.GetIndex()})
	default:
		l.withheld = append(l.withheld, withheld{command: c, result: applied.Result, err: applied.Err, heldIndex: c.index})
	}
	l.commands = l.commands[1:]
}

func (l *Leader) answerWithheld() {
	l.withheld = slices.DeleteFunc(l.withheld, func(w withheld) bool {
		due := w.heldIndex <= l.heldThrough && (w.trimIndex == 0 || w.trimIndex <= l.options.SavedTrim())
		if due {
			l.answer(w.command, w.result, w.err)
		}
		return due
	})
}

// End answers the commands under way, once the term is over.
func (l *Leader) End() {
	for _, q := range l.questions {
		l.refuse(q.command, errUnconfirmed)
	}
	for _, w := range l.withheld {
		l.refuse(w.command, errLeaderLost)
	}
	for _, c := range l.commands {
		l.refuse(c, errLeaderLost)
	}
}

func (l *Leader) refuse(c command, err error) { l.answer(c, api.CommandResult{}, err) }

func (l *Leader) answer(c command, result api.CommandResult, err error) {
	l.options.Send(c.from, wire.Control, answerTo(c.request, result, err))
}

func answerTo(request uint64, result api.CommandResult, err error) *wire.Message {
	answer := &wire.CommandAnswer{Request: request, Message: result.Message, KeyVersion: result.KeyVersion, Deletes: result.Deletes, Forgets: result.Forgets}
	if failure, ok := errors.AsType[*api.Error](err); ok {
		answer.Reason, answer.Message, answer.Ticket = string(failure.Reason), failure.Message, failure.Ticket
	} else if err != nil {
		answer.Reason, answer.Message = string(api.Malformed), err.Error()
	}
	return &wire.Message{CommandAnswer: answer}
}
