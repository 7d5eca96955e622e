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

// Backlogs returns, for the gateways of which one outbox lags, a time in Unix milliseconds before which no transfer that waits
// should have been created. It is as of the latest summary, and is never changed afterwards.
func (t *Table) Backlogs() *map[uint32]int64 { return t.summary.backlogs }

// noteBacklog passes over outboxes that keep abreast, as they do in a rush, since sparing those would keep every ID.
func (p *pass) noteBacklog(gateway uint32, rows iter.Seq[*row], now moment) {
	least, most := time.Duration(math.MaxInt64), time.Duration(0)
	for r := range rows {
		if r.source == 0 || r.flags&forgotten != 0 {
			continue
		}
		var waited time.Duration
		if r.waiting > 0 {
			waited = time.Duration(r.ageMS(now)+int64(r.oldestMS)) * time.Millisecond
		}
		if waited <= longestBacklog {
			least, most = min(least, waited), max(most, waited)
		}
	}
	if most-least <= min(max(most/2, time.Second), catchUp) || len(p.backlogs) >= maxBacklogs {
		return
	}
	if p.backlogs == nil {
		p.backlogs = map[uint32]int64{}
	}
	p.backlogs[gateway] = now.unixMicro/1000 - (most + putWithin).Milliseconds()
}
