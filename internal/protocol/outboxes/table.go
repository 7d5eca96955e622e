// Package outboxes adds up what gateways report of the writes that wait with them.
//
// A gateway's writes enter by any validator, so each validator passes the reports that
// it takes to all the others, and each holds every gateway's latest. None of this is
// stored, and admission reads none of it. A lost message is made good by the next report.
package outboxes

import (
	"math"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// sendEvery and maxSent hold a link's traffic to about 80 KB a second.
	sendEvery = 250 * time.Millisecond
	maxSent   = 2048

	pageRows = 1024
)

// row is one gateway's latest report.
type row struct {
	at                time.Duration // since the table's origin; zero if there is none
	waiting, oldestMS uint32
	own               bool // this validator took it
	silent            bool // the gateway has sent nothing for too long since
	counted, queued   bool // the gateway is in Table.counted, or Table.unsent
}

// Table is driven by the validator's loop. It holds at most one row, and one place in
// each list, for each registered gateway: 32 bytes in all.
type Table struct {
	origin time.Time
	pages  []*[pageRows]row // by gateway number
	// counted holds the gateways that had writes waiting at the last summary, or since.
	counted []uint32
	unsent  []uint32
	sentAt  time.Time

	summary summary
}

// New returns an empty table.
func New(now time.Time) *Table {
	// A peer's report may be older than this process.
	return &Table{origin: now.Add(-math.MaxUint32*time.Millisecond - 1)}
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

// Take notes a report that came with a write which entered here at a given time.
func (t *Table) Take(at time.Time, gateway uint32, report api.OutboxReport) {
	r := t.row(gateway)
	// Most reports say that nothing waits, as the last one did. Those are not news.
	news := r.waiting > 0 || report.Waiting > 0
	if t.update(at, gateway, report.Waiting, report.OldestMS) {
		if r.own = true; news {
			t.queue(gateway)
		}
	}
}

// update reports false if the row has a later report.
func (t *Table) update(at time.Time, gateway, waiting, oldestMS uint32) bool {
	r := t.row(gateway)
	if at.Sub(t.origin) < r.at {
		return false
	}
	r.at, r.waiting, r.oldestMS, r.silent = at.Sub(t.origin), waiting, oldestMS, false
	if waiting > 0 && !r.counted {
		r.counted, t.counted = true, append(t.counted, gateway)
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
		r := t.row(t.unsent[0])
		if r.queued = false; !r.own {
			continue // a peer has had a later one
		}
		m.Gateways, m.Waiting = append(m.Gateways, t.unsent[0]), append(m.Waiting, r.waiting)
		m.OldestMs = append(m.OldestMs, r.oldestMS)
		m.AgeMs = append(m.AgeMs, uint32(min((now.Sub(t.origin)-r.at).Milliseconds(), math.MaxUint32)))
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
		r := t.row(gateway)
		if t.update(now.Add(-time.Duration(m.AgeMs[i])*time.Millisecond), gateway, m.Waiting[i], m.OldestMs[i]) {
			r.own = false
		} else if r.own && r.waiting == 0 && m.Waiting[i] > 0 {
			t.queue(gateway) // that the outbox has emptied is news after all
		}
	}
}
