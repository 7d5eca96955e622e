package outboxes

import "time"

const (
	countEvery = 100 * time.Millisecond
	// An outbox is sending for so long after a report of waiting writes.
	sendingFor = 2 * time.Second
	// maxShared bounds the work of a count. Gateways beyond it are counted once others fall silent.
	maxShared = 256
)

// senders follows the gateways that have several outboxes with writes waiting.
type senders struct {
	shared    map[uint32]struct{}
	counts    *map[uint32]int
	countedAt time.Time
}

func (t *Table) noteSender(gateway uint32, r *row) {
	if r.waiting > 0 && r.source != 0 && len(t.shared) < maxShared && len(t.others[gateway]) > 0 {
		t.shared[gateway] = struct{}{}
	}
}

// Senders returns, by gateway, how many outboxes are working through a backlog and so must divide
// its pace. It leaves out gateways with only one. The map is never changed afterwards.
func (t *Table) Senders(now time.Time) *map[uint32]int {
	if len(t.shared) == 0 || now.Sub(t.countedAt) < countEvery {
		return t.counts
	}
	counts := map[uint32]int{}
	t.counts, t.countedAt = &counts, now
	for gateway := range t.shared {
		count := 0
		for r := range t.rows(gateway) {
			if r.waiting > 0 && now.Sub(t.origin)-r.heard < sendingFor {
				count++
			}
		}
		if count > 1 {
			counts[gateway] = count
		} else {
			delete(t.shared, gateway)
		}
	}
	return t.counts
}
