package outboxes

import (
	"iter"
	"math"
	"time"
)

// Where a gateway has several outboxes, one may pay later transfers while earlier ones wait in another.
// Those would be too old if the validators forgot the later IDs.

const (
	// longestBacklog outlasts a month's end. It ends the cost of an outbox that is gone for good.
	longestBacklog = 6 * time.Hour
	// A transfer is taken to be put so soon after its creation.
	putWithin   = 5 * time.Second
	maxBacklogs = 1 << 16
)

// Backlogs returns, for such gateways, a time in Unix milliseconds before which no transfer that waits should have been created.
// In those that are lagging, one outbox is far behind another. Both are as of the latest summary, and are never changed afterwards.
func (t *Table) Backlogs() (all, lagging *map[uint32]int64) {
	return t.summary.backlogs, t.summary.lagging
}

// KnowsBacklogs reports whether that summary had all the reports, which it has not just after a start.
func (t *Table) KnowsBacklogs() bool { return t.summary.knowsBacklogs }

// noteBacklog leaves no margin for outboxes that keep abreast, as they do in a rush, since that could keep every ID.
func (p *pass) noteBacklog(gateway uint32, rows iter.Seq[*row], now moment) {
	outboxes, least, most := 0, time.Duration(math.MaxInt64), time.Duration(0)
	for r := range rows {
		if r.source == 0 || r.flags&forgotten != 0 {
			continue
		}
		var waited time.Duration
		if r.waiting > 0 {
			waited = time.Duration(r.ageMS(now)+int64(r.oldestMS)) * time.Millisecond
		}
		if waited <= longestBacklog {
			outboxes, least, most = outboxes+1, min(least, waited), max(most, waited)
		}
	}
	if outboxes < 2 || most == 0 || len(p.backlogs) >= maxBacklogs {
		return
	}
	if p.backlogs == nil {
		p.backlogs, p.lagging = map[uint32]int64{}, map[uint32]int64{}
	}
	since := now.unixMicro/1000 - most.Milliseconds()
	if most-least > min(max(most/2, time.Second), catchUp) {
		since -= putWithin.Milliseconds()
		p.lagging[gateway] = since
	}
	p.backlogs[gateway] = since
}
