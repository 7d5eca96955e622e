// Package outboxes adds up what gateways report of the writes that wait with them.
//
// A gateway's writes enter by any validator, so each validator passes the reports that
// it takes to all the others, and each holds every gateway's latest. None of this is
// stored, and admission reads none of it. A lost message is made good by the next report.
package outboxes

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// sendEvery and maxSent hold a link's traffic to about 80 KB a second.
	sendEvery = 250 * time.Millisecond
	maxSent   = 2048

	pageRows  = 1024
	maxOthers = 15

	// proxyHolds is how long the shipped nginx waits for a paused validator before it resends a check-in.
	proxyHolds = 6 * time.Second
)

// row is one gateway's latest report, or that of one of its other outboxes.
type row struct {
	at                        time.Duration // since the table's origin; zero if there is none
	waiting, oldestMS, source uint32
	own                       bool // this validator took it
	silent                    bool // the outbox has sent nothing for too long since
	counted, queued           bool // the gateway is in Table.counted, or Table.unsent
}

// Table is driven by the validator's loop. It holds at most one row, and one place in
// each list, for each registered gateway: 32 bytes in all. A gateway with several outboxes may have maxOthers more rows.
type Table struct {
	origin time.Time
	pages  []*[pageRows]row // by gateway number
	// others holds the rows of the outboxes that have not made their gateway's latest report.
	others map[uint32][]row
	// counted holds the gateways that had writes waiting at the last summary, or since.
	counted []uint32
	unsent  []uint32
	sentAt  time.Time

	summary summary
}

// New returns an empty table.
func New(now time.Time) *Table {
	// A peer's report may be older than this process.
	return &Table{origin: now.Add(-math.MaxUint32*time.Millisecond - 1), others: map[uint32][]row{}}
}

// row makes room for a gateway if there is none.
func (t *Table) row(gateway uint32) *row {
	page := int(gateway / pageRows)
	for len(t.pages) <= page {
		t.pages = append(t.pages, nil)
	}
	if t.pages[page] == nil {
		t.pages[page] = new([pageRows]row)
	}
	return &t.pages[page][gateway%pageRows]
}

// rows yields all of a gateway's, with the latest last.
func (t *Table) rows(gateway uint32) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for i := range t.others[gateway] {
			if !yield(&t.others[gateway][i]) {
				return
			}
		}
		yield(t.row(gateway))
	}
}

// Take notes a report that entered here at a given time.
func (t *Table) Take(at time.Time, gateway uint32, report api.OutboxReport) {
	// Most reports say that nothing waits, as the last one did. Those are not news.
	news := t.replacedBy(gateway, report.Source).waiting > 0 || report.Waiting > 0
	next := row{at: at.Sub(t.origin), waiting: report.Waiting, oldestMS: report.OldestMS, source: report.Source, own: true}
	if report.AtLeast && !t.raise(gateway, &next) {
		return
	}
	if t.update(gateway, next) && news {
		t.queue(gateway)
	}
}

// TakeResent is Take for a check-in that a proxy has held up. Its count is out of date, and any
// report that has come meanwhile is newer. But no other may follow one that says that nothing waits.
func (t *Table) TakeResent(at time.Time, gateway uint32, report api.OutboxReport) {
	if report.Waiting == 0 && at.Sub(t.origin)-t.replacedBy(gateway, report.Source).at >= proxyHolds {
		t.Take(at, gateway, report)
	}
}

// raise keeps a report from hiding any other. It reports false if the report would need another's place.
func (t *Table) raise(gateway uint32, next *row) (fits bool) {
	fits = len(t.others[gateway]) < maxOthers/2
	for r := range t.rows(gateway) {
		if fits = fits || r.source == next.source; r.waiting > 0 && (r.source == next.source || r.source == 0) {
			next.waiting, next.oldestMS = max(next.waiting, r.waiting), max(next.oldestMS, r.oldestMS)
		}
	}
	return fits
}

// replacedBy returns the last report of a source, or else any that names none. It is empty if there is neither.
func (t *Table) replacedBy(gateway, source uint32) row {
	if i := slices.IndexFunc(t.others[gateway], func(r row) bool { return r.source == source }); i >= 0 {
		return t.others[gateway][i]
	}
	if r := t.row(gateway); r.source == source || r.source == 0 {
		return *r
	}
	return row{}
}

// update reports false if the table has a later report in its place.
func (t *Table) update(gateway uint32, next row) bool {
	r := t.row(gateway)
	if next.at < t.replacedBy(gateway, next.source).at {
		return false
	}
	if next.waiting > 0 && !r.counted {
		r.counted, t.counted = true, append(t.counted, gateway)
	}
	source, aside := next.source, next
	if next.at >= r.at {
		next.counted, next.queued = r.counted, r.queued
		if aside, *r = *r, next; aside.source == source {
			return true
		}
	}
	others := slices.DeleteFunc(t.others[gateway], func(other row) bool { return other.source == source })
	if aside.source != 0 {
		others = append(others, aside)
	}
	if len(others) > maxOthers { // one that has emptied makes room, or else the first
		i := max(slices.IndexFunc(others, func(other row) bool { return other.waiting == 0 }), 0)
		others = slices.Delete(others, i, i+1)
	}
	if t.others[gateway] = others; len(others) == 0 {
		delete(t.others, gateway)
	}
	return true
}

func (t *Table) queue(gateway uint32) {
	if r := t.row(gateway); !r.queued {
		r.queued, t.unsent = true, append(t.unsent, gateway)
	}
}

// Outgoing returns what to send to every peer now, or nil.
func (t *Table) Outgoing(now time.Time) *wire.Outboxes {
	if len(t.unsent) == 0 || now.Sub(t.sentAt) < sendEvery {
		return nil
	}
	t.sentAt = now
	m := &wire.Outboxes{}
	for ; len(t.unsent) > 0 && len(m.Gateways) < maxSent; t.unsent = t.unsent[1:] {
		gateway := t.unsent[0]
		t.row(gateway).queued = false
		for r := range t.rows(gateway) {
			if r.own { // unless a peer has had a later one
				m.Gateways, m.Waiting = append(m.Gateways, gateway), append(m.Waiting, r.waiting)
				m.OldestMs, m.Sources = append(m.OldestMs, r.oldestMS), append(m.Sources, r.source)
				m.AgeMs = append(m.AgeMs, uint32(min((now.Sub(t.origin)-r.at).Milliseconds(), math.MaxUint32)))
			}
		}
	}
	if len(m.Gateways) == 0 {
		return nil
	}
	return m
}

// OnPeerReports takes a peer's reports. It passes over gateways that are not registered here yet.
func (t *Table) OnPeerReports(now time.Time, m *wire.Outboxes, registered int) {
	for i := range min(len(m.Gateways), len(m.Waiting), len(m.OldestMs), len(m.AgeMs)) {
		gateway := m.Gateways[i]
		if gateway == 0 || int64(gateway) > int64(registered) {
			continue
		}
		next := row{at: now.Sub(t.origin) - time.Duration(m.AgeMs[i])*time.Millisecond, waiting: m.Waiting[i], oldestMS: m.OldestMs[i]}
		if i < len(m.Sources) { // release 0.3.0 sends none
			next.source = m.Sources[i]
		}
		if r := t.replacedBy(gateway, next.source); !t.update(gateway, next) && r.own && r.waiting == 0 && next.waiting > 0 {
			t.queue(gateway) // that the outbox has emptied is news after all
		}
	}
}
