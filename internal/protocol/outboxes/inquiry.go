package outboxes

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// inquiryWait ends the wait for a peer that has just failed.
	inquiryWait  = time.Second
	maxInquiries = 1024
)

// Inquiries fetch one gateway's reports from all the peers. There may be a million gateways
// that keep saying that nothing waits, which is too much to pass on unasked.
type Inquiries struct {
	last uint64
	open []inquiry
}

type inquiry struct {
	number   uint64
	awaited  []string
	deadline time.Time
	done     func()
}

// Begin returns the question to send to the peers, or nil if too many are open. Finish will call done.
func (q *Inquiries) Begin(now time.Time, gateway uint32, peers []string, done func()) *wire.Outboxes {
	if len(q.open) == maxInquiries {
		return nil
	}
	q.last++
	q.open = append(q.open, inquiry{q.last, slices.Clone(peers), now.Add(inquiryWait), done})
	return &wire.Outboxes{Question: q.last, About: gateway}
}

// OnAnswer notes that a peer's reports are in the table.
func (q *Inquiries) OnAnswer(peer string, number uint64) {
	if i := slices.IndexFunc(q.open, func(open inquiry) bool { return open.number == number }); i >= 0 {
		q.open[i].awaited = slices.DeleteFunc(q.open[i].awaited, func(name string) bool { return name == peer })
	}
}

// Finish ends the inquiries that have all their answers, or are out of time.
func (q *Inquiries) Finish(now time.Time) {
	q.open = slices.DeleteFunc(q.open, func(open inquiry) bool {
		over := len(open.awaited) == 0 || now.After(open.deadline)
		if over {
			open.done()
		}
		return over
	})
}

// Answer returns the reports that a peer's question asks for.
func (t *Table) Answer(now time.Time, question *wire.Outboxes, registered int) *wire.Outboxes {
	m := &wire.Outboxes{Secondhand: &wire.Outboxes{}, Answers: question.Question}
	if int64(question.About) <= int64(registered) {
		t.appendRows(m, now, question.About)
	}
	return m
}
