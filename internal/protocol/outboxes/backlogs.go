package outboxes

import "time"

// Where a gateway has several outboxes, one may pay later transfers while earlier ones wait in another.
// Those would be too old if the validators forgot the later IDs.

const (
	// longestBacklog outlasts a month's end. It ends the cost of an outbox that is gone for good.
	longestBacklog = 6 * time.Hour
	maxBacklogs    = 1 << 16
)

// Backlogs returns, for such gateways, a time in Unix milliseconds before which no transfer that waits
// should have been created. It is as of the latest summary, and is never changed afterwards.
func (t *Table) Backlogs() *map[uint32]int64 { return t.summary.backlogs }

func (p *pass) noteBacklog(gateway uint32, r *row, now moment) {
	waited := r.ageMS(now) + int64(r.oldestMS)
	if r.waiting == 0 || r.source == 0 || waited > longestBacklog.Milliseconds() || len(p.backlogs) >= maxBacklogs {
		return
	}
	since := now.unixMicro/1000 - waited - reportMargin.Milliseconds()
	if p.backlogs == nil {
		p.backlogs = map[uint32]int64{}
	}
	if other, ok := p.backlogs[gateway]; !ok || since < other {
		p.backlogs[gateway] = since
	}
}
