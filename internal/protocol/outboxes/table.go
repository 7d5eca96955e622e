// Package outboxes adds up what gateways report of the writes that wait with them.
//
// A report carries the time at which its outbox made it, and every validator keeps each
// outbox's latest. So the order in which reports arrive does not matter, and validators that
// have seen the same ones agree. Only the pace reads any of this. Validators copy each other's tables,
// and every answer says how far back that memory goes. They also save them now and then, for a restart of all.
package outboxes

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	pageRows = 1024
	// A gateway has rows for at most maxOutboxes, and all of them for maxOthers beyond their first.
	maxOutboxes = 256
	maxOthers   = 1 << 20
)

// row is one outbox's latest report.
type row struct {
	// madeUS is the outbox's own time of day, which orders its reports.
	madeUS int64
	// heard is when a validator took it, since the table's origin. It is zero in an unused row.
	heard                     time.Duration
	waiting, oldestMS, source uint32
	flags                     flags
	// These are in a gateway's first row: it is in Table.counted, Table.unsent or Table.unsentIdle.
	counted, queued, queuedIdle bool
}

type flags uint8

const (
	silent     flags = 1 << iota // the outbox has sent nothing for too long since
	forgotten                    // an operator has said that it is gone
	own                          // this validator took the report
	hadBacklog                   // so another validator may have saved a report that this one must outlast
	doubted                      // more may be waiting, since a retired key signed it, or it is from an earlier epoch

	exchanged = silent | forgotten | doubted
)

// compare orders two reports of one outbox. Of two with the same time, the one that hides less wins.
func (r *row) compare(other *row) int {
	return cmp.Or(cmp.Compare(r.madeUS, other.madeUS), cmp.Compare(r.waiting, other.waiting), cmp.Compare(r.oldestMS, other.oldestMS))
}

// Table is driven by the validator's loop. It takes 40 bytes for each gateway that reports.
type Table struct {
	Inquiries Inquiries
	Turns     Turns

	origin    time.Time
	timeOfDay func(now time.Time) time.Time
	pages     []*[pageRows]row // each gateway's first row, by its number
	// others holds the further rows of gateways with several outboxes.
	others     map[uint32][]row
	otherCount int
	// counted holds the gateways that had writes waiting at the last summary, or since.
	counted []uint32
	// dropped is when the latest row that had to make room was heard, or zero.
	dropped time.Duration

	epochs
	gossip
	copying
	senders
	summary  summary
	coverage coverage
}

// New returns an empty table. timeOfDay converts a reading of the validator's monotonic clock.
func New(now time.Time, timeOfDay func(now time.Time) time.Time) *Table {
	// A peer's report may be older than this process.
	origin := now.Add(-math.MaxUint32*time.Millisecond - 1)
	return &Table{origin: origin, timeOfDay: timeOfDay, others: map[uint32][]row{}, copying: copying{since: now}, senders: senders{shared: map[uint32]struct{}{}}}
}

// first makes room for a gateway if there is none.
func (t *Table) first(gateway uint32) *row {
	page := int(gateway / pageRows)
	for len(t.pages) <= page {
		t.pages = append(t.pages, nil)
	}
	if t.pages[page] == nil {
		t.pages[page] = new([pageRows]row)
	}
	return &t.pages[page][gateway%pageRows]
}

func (t *Table) rows(gateway uint32) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		if first := t.first(gateway); first.heard == 0 || !yield(first) {
			return
		}
		others := t.others[gateway]
		for i := range others {
			if !yield(&others[i]) {
				return
			}
		}
	}
}

// walk visits the gateways that have rows, from a number on, until visit returns false or a step
// is over. It returns the number to go on from, or zero at the end.
func (t *Table) walk(from uint32, visit func(gateway uint32) bool) (next uint32) {
	for gateway := from; int(gateway/pageRows) < len(t.pages); gateway++ {
		page := t.pages[gateway/pageRows]
		if page != nil && page[gateway%pageRows].heard != 0 && !visit(gateway) || gateway-from == rowsPerStep {
			return gateway + 1
		}
	}
	return 0
}

// find returns an outbox's row, or nil.
func (t *Table) find(gateway, source uint32) *row {
	for r := range t.rows(gateway) {
		if r.source == source {
			return r
		}
	}
	return nil
}

// place returns an outbox's row, which it makes if need be. Short of room, it takes that of the
// outbox which has been empty for longest. It returns nil if all matter more than the next report.
func (t *Table) place(gateway uint32, next *row) *row {
	source := next.source
	if r := t.find(gateway, source); r != nil {
		return r
	}
	r, others := t.first(gateway), t.others[gateway]
	switch {
	case r.heard == 0:
	case source == 0 || 1+len(others) < maxOutboxes && t.otherCount < maxOthers:
		t.others[gateway], t.otherCount = append(others, row{}), t.otherCount+1
		r = &t.others[gateway][len(others)]
	default:
		r = slices.MinFunc(slices.Collect(t.rows(gateway)), func(a, b *row) int {
			return cmp.Or(cmp.Compare(a.waiting, b.waiting), cmp.Compare(a.heard, b.heard))
		})
		if r.waiting > 0 || next.waiting == 0 && next.heard < r.heard {
			t.drop(next)
			return nil
		}
		t.drop(r)
	}
	t.set(gateway, r, row{source: source})
	return r
}

func (t *Table) drop(r *row) {
	if r.flags&forgotten == 0 {
		t.dropped = max(t.dropped, r.heard)
	}
}

func (t *Table) set(gateway uint32, r *row, next row) {
	next.counted, next.queued, next.queuedIdle = r.counted, r.queued, r.queuedIdle
	if r.waiting > 0 || r.flags&hadBacklog != 0 {
		next.flags |= hadBacklog
	}
	*r = next
	t.noteSender(gateway, r)
	if first := t.first(gateway); next.waiting > 0 && !first.counted {
		first.counted, t.counted = true, append(t.counted, gateway)
	}
}

// Take notes a report that entered here at a given time.
func (t *Table) Take(at time.Time, gateway uint32, report api.OutboxReport) {
	next := row{
		madeUS: min(report.TimeUS, api.MaxReportTimeUS), heard: at.Sub(t.origin),
		waiting: report.Waiting, oldestMS: report.OldestMS, source: report.Source, flags: own,
	}
	if report.AtLeast {
		next.flags |= doubted
	}
	r := t.place(gateway, &next)
	if r == nil { // it must still show that writes wait
		next.source, report.AtLeast = 0, true
		r = t.place(gateway, &next)
	}
	// Writers that name no source share a row, so one with a fast clock must not shut out the rest.
	if next.madeUS <= 0 || report.Source == 0 || report.AtLeast {
		if present := t.timeOfDay(at).UnixMicro(); next.madeUS <= 0 || next.madeUS > present {
			next.madeUS = present
		}
	}
	if report.AtLeast {
		next.madeUS, next.waiting, next.oldestMS = max(next.madeUS, r.madeUS), max(next.waiting, r.waiting), max(next.oldestMS, r.oldestMS)
	}
	if next.compare(r) <= 0 {
		return
	}
	// Most reports say that nothing waits, as the last one did. Peers get few of those unless they ask.
	if r.waiting > 0 || next.waiting > 0 {
		t.queue(gateway)
	} else if isNew := r.heard == 0 || r.flags&forgotten != 0; isNew || next.source != 0 && period(gateway, r.heard) != period(gateway, next.heard) {
		t.queueIdle(gateway)
		t.anyNew = t.anyNew || isNew
	}
	t.set(gateway, r, next)
}

// LatestUS returns the time of an outbox's latest report, or zero.
func (t *Table) LatestUS(gateway, source uint32) int64 {
	if r := t.find(gateway, source); r != nil {
		return r.madeUS
	}
	return 0
}

// Forget drops an outbox's latest report at every validator, and says whether there was one.
// A later report counts as usual.
func (t *Table) Forget(gateway, source uint32) bool {
	r := t.find(gateway, source)
	if r != nil {
		t.set(gateway, r, row{madeUS: r.madeUS + 1, heard: r.heard, source: source, flags: forgotten})
		t.queue(gateway)
	}
	return r != nil
}

// Withdraw empties an outbox's latest report, unless that was made after a time. The report keeps its age,
// since the caller may be a copy of an outbox that is cut off and has taken more.
func (t *Table) Withdraw(gateway, source uint32, untilUS int64) {
	if r := t.find(gateway, source); r != nil && source != 0 && r.madeUS <= untilUS && r.flags&forgotten == 0 {
		t.set(gateway, r, row{madeUS: min(untilUS, api.MaxReportTimeUS) + 1, heard: r.heard, source: source})
		t.queue(gateway)
	}
}
