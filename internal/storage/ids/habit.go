package ids

import "math/bits"

// One hash in 10,000 reads as a UUIDv7 of some past date. If that raised its gateway's limit,
// later ones would be too old. So a limit is raised only on evidence that a gateway's IDs
// are dated on purpose. Without it they are kept, which is always safe.

const (
	// timelyMillis is how close before its commit a single ID is evidence. One hash in 2×10^11 is so dated.
	timelyMillis = 60_000
	// nearCells, about a day, is how close two IDs are evidence whatever their age. One pair of hashes in 10^12 is so dated.
	nearCells = 84_375
)

// A habit is what some of a gateway's IDs show of how it makes them.
type habit struct {
	// previous is one more than the cell of the last that read as dated, or zero.
	previous uint32
	dates    bool
	// hashes is set by an ID that looks like one, and overrules dates.
	hashes bool
}

// habits are by gateway.
type habits []habit

// note takes in a key that had committed by a date.
func (h *habits) note(k sortKey, unixMilli int64) {
	switch {
	case k.gateway >= watermarkedGateways:
	case looksHashed(k):
		h.of(k.gateway).hashes = true
	case forgettable(k, unixMilli):
		of, at := h.of(k.gateway), uint32(cellOf(k))+1
		near := of.previous != 0 && max(at, of.previous)-min(at, of.previous) <= nearCells
		of.previous, of.dates = at, of.dates || near || int64(k.high>>16) >= unixMilli-timelyMillis
	}
}

// looksHashed holds for seven hashes in eight: those without a UUID's version and variant.
// It leaves out counters, which are mostly zeros and never read as dated.
func looksHashed(k sortKey) bool {
	const leastOnes = 32 // a hash has about 64
	version, variant := k.high>>12&0xf, k.low>>62
	return (variant != 2 || version < 1 || version > 8) && bits.OnesCount64(k.high)+bits.OnesCount64(k.low) >= leastOnes
}

// noteLimit takes in a limit, which was raised on such evidence.
func (h *habits) noteLimit(gateway uint32) { h.of(gateway).dates = true }

func (h *habits) of(gateway uint32) *habit {
	if lacking := int(gateway) + 1 - len(*h); lacking > 0 {
		*h = append(*h, make(habits, lacking)...)
	}
	return &(*h)[gateway]
}

func (h habits) datesIDs(gateway uint32) bool {
	return int(gateway) < len(h) && h[gateway].dates && !h[gateway].hashes
}

// settled returns only the verdicts that gateways date their IDs. A job that is repeated
// could pair an ID with itself, and a single odd ID should not keep all later ones.
func (h habits) settled() habits {
	verdicts := make(habits, len(h))
	for gateway := range h {
		verdicts[gateway].dates = h.datesIDs(uint32(gateway))
	}
	return verdicts
}
