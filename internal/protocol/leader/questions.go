package leader

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// confirmWait ends before the sender gives up, so the bound on each sender's commands bounds the questions too.
const confirmWait = commandTimeout / 2

var errUnconfirmed = hint.Errorf(api.NoLeader, hint.Election, "the leader cannot confirm that it still leads and is current")

// question is a request that the leader answers from its memory, and not through the log:
// for a ticket, a preview or a move. A deposed leader's memory would give a wrong answer,
// so each waits until a majority has followed this one since the request came.
type question struct {
	command
	askedAt          time.Time
	heard, confirmed bool
}

func (l *Leader) ask(now time.Time, c command) {
	q, confirm := &question{command: c, askedAt: now}, l.options.Raft.ConfirmLeader
	if c.previews() {
		confirm = l.options.Raft.Barrier // it counts what has been applied
	}
	l.questions = append(l.questions, q)
	// Raft may have the word of a later leader by then, so only Advance, which ends with the term, answers.
	confirm(now.Add(confirmWait), func(ok bool) { q.heard, q.confirmed = true, ok })
}

func (l *Leader) answerQuestions(now time.Time) {
	l.questions = slices.DeleteFunc(l.questions, func(q *question) bool {
		switch {
		case !q.heard:
			return false
		case !q.confirmed:
			l.refuse(q.command, errUnconfirmed)
		case q.previews():
			l.answer(q.command, l.options.PreviewRetention(q.decoded.PreviewRetention), nil)
		case q.raisesLevel():
			return l.raiseOnRequest(l.view(now), q)
		case q.stored.GetGuard().GetTicket() == nil:
			l.refuse(q.command, l.ticketFor(now, q.command))
		case now.Sub(q.askedAt) < confirmWait && l.awaitsSuccessor(now, q.decoded.MoveLeader.Name):
			return false
		default:
			result, err := l.onMove(now, q.command)
			l.answer(q.command, result, err)
		}
		return true
	})
}

// ticketFor issues a ticket, or rejects the command. With no ticket, no copy of it can take effect later.
func (l *Leader) ticketFor(now time.Time, c command) error {
	if c.decoded != nil && c.decoded.AddValidator != nil {
		if err := l.view(now).checkReturn(c.decoded.AddValidator.Name); err != nil {
			return err
		}
	}
	return l.issueTicket(c)
}

func (c *command) previews() bool { return c.decoded != nil && c.decoded.PreviewRetention != nil }

func (c *command) raisesLevel() bool { return c.decoded != nil && c.decoded.RaiseLevel != 0 }
