package ids

// One hash in 10,000 reads as a UUIDv7 of some past date. If that raised its gateway's limit,
// later ones would be too old. So a limit is raised only on evidence that a gateway's IDs
// are dated on purpose. Without it they are kept, which is always safe.

const (
	// timelyMillis is how close before its commit a single ID is evidence. One hash in 2×10^11 is so dated.
	timelyMillis = 60_000
	// enoughDated IDs are evidence whatever their dates, unless one that is no UUID is among them.
	enoughDated = 3
)

// A habit is what some of a gateway's IDs show of how it makes them.
type habit struct {
	dated uint8 // up to enoughDated
	// shapeless is set by an ID without a UUID's version and variant, as seven hashes in eight are.
	shapeless bool
}

// habits are by gateway.
type habits []habit

// note takes in a key that had committed by a date.
func (h *habits) note(k sortKey, unixMilli int64) {
	switch version, variant := k.high>>12&0xf, k.low>>62; {
	case k.gateway >= watermarkedGateways:
	case variant != 2 || version < 1 || version > 8:
		h.of(k.gateway).shapeless = true
	case !forgettable(k, unixMilli):
	case int64(k.high>>16) >= unixMilli-timelyMillis:
		h.of(k.gateway).dated = enoughDated
	default:
		of := h.of(k.gateway)
		of.dated = min(of.dated+1, enoughDated)
	}
}

// noteLimit takes in a limit, which was raised on such evidence.
func (h *habits) noteLimit(gateway uint32) { h.of(gateway).dated = enoughDated }

func (h *habits) of(gateway uint32) *habit {
	if lacking := int(gateway) + 1 - len(*h); lacking > 0 {
		*h = append(*h, make(habits, lacking)...)
	}
	return &(*h)[gateway]
}

func (h habits) datesIDs(gateway uint32) bool {
	return int(gateway) < len(h) && h[gateway] == habit{dated: enoughDated}
}

// settled returns only the verdicts that gateways date their IDs. A count could take one ID twice,
// and a single odd ID should not keep all later ones.
func (h habits) settled() habits {
	verdicts := make(habits, len(h))
	for gateway := range h {
		if h.datesIDs(uint32(gateway)) {
			verdicts[gateway] = h[gateway]
		}
	}
	return verdicts
}
