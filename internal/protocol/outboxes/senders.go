package outboxes

import (
	"maps"
	"slices"
	"time"
)

const (
	countEvery = 100 * time.Millisecond
	// An outbox is sending for so long after a report of waiting writes.
	sendingFor = 2 * time.Second
	// maxShared bounds the work of a count. Gateways beyond it are counted once others fall silent.
	maxShared = 256
	// An outbox is paced faster by a hundredth for each hundredth of catchUp that it is behind the others, up to mostFavour.
	// Otherwise they would drift apart, and the log would have to check ever older IDs among newer ones.
	catchUp    = 20 * time.Second
	mostFavour = 0.15
)

// senders follows the gateways that have several outboxes with writes waiting.
type senders struct {
	shared    map[uint32]struct{}
	parts     *map[uint32]map[uint32]float64
	countedAt time.Time
}

func (t *Table) noteSender(gateway uint32, r *row) {
	if r.waiting > 0 && r.source != 0 && len(t.shared) < maxShared && len(t.others[gateway]) > 0 {
		t.shared[gateway] = struct{}{}
	}
}

// Senders returns, by gateway and source, the outboxes that are working through a backlog and so must divide a pace.
// Each has its part over an even one. It leaves out gateways with only one. The maps are never changed afterwards.
func (t *Table) Senders(now time.Time) *map[uint32]map[uint32]float64 {
	if len(t.shared) == 0 || now.Sub(t.countedAt) < countEvery {
		return t.parts
	}
	parts := map[uint32]map[uint32]float64{}
	t.parts, t.countedAt = &parts, now
	for gateway := range t.shared {
		ages := map[uint32]float64{}
		for r := range t.rows(gateway) {
			if since := now.Sub(t.origin) - r.heard; r.waiting > 0 && since < sendingFor {
				ages[r.source] = since.Seconds() + float64(r.oldestMS)/1000
			}
		}
		if len(ages) > 1 {
			parts[gateway] = favourOlder(ages)
		} else {
			delete(t.shared, gateway)
		}
	}
	return t.parts
}

// favourOlder turns the ages of backlogs, in seconds, into parts whose mean is 1.
func favourOlder(ages map[uint32]float64) map[uint32]float64 {
	sorted, parts, total := slices.Sorted(maps.Values(ages)), make(map[uint32]float64, len(ages)), 0.0
	favour := func(age float64) float64 {
		return 1 + max(-mostFavour, min((age-sorted[len(sorted)/2])/catchUp.Seconds(), mostFavour))
	}
	for _, age := range sorted {
		total += favour(age)
	}
	for source, age := range ages {
		parts[source] = favour(age) * float64(len(ages)) / total
	}
	return parts
}
