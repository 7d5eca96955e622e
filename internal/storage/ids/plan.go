package ids

// Plan says what the index may forget, and how it prepares for trims. The zero value
// forgets nothing and prepares nothing.
type Plan struct {
	// Horizon is the position through which IDs may be forgotten. Those had all committed
	// by HorizonMilli. No record up to there may be readable.
	Horizon      uint64
	HorizonMilli int64
	// Backlogs, unless nil, has a time for some gateways, in Unix milliseconds. Their IDs
	// from then on are kept whole, so that no limit passes a write that still waits.
	Backlogs *map[uint32]int64
	// Lagging has those of them that are spared even ahead of the horizon. The others are likely to have moved on by then.
	Lagging *map[uint32]int64
	// AwaitsBacklogs says that some backlogs may be missing. No further ID is forgotten meanwhile.
	AwaitsBacklogs bool
	// RunBytes, unless zero, has Work make a primary run of about every so many bytes of
	// records before Seal asks for it. The log must hold all that the index covers.
	RunBytes int
	// Tombstones makes those runs tombstones, for a horizon that moves with the trims.
	Tombstones bool
	// Patient says that the horizon will soon move on. So a run that reaches past it is
	// waited for, and Sealed may stay that far short of what Seal has asked for.
	Patient bool
	// Hold keeps derived runs in memory, as far as there is room.
	Hold bool
	// Rate is how many records are being added in a second.
	Rate uint64
}

func (p *Plan) kindAhead() kind {
	if p.Tombstones {
		return tombstone
	}
	return sealed
}

// forgetsThrough is the last position whose ID this index may forget now.
func (p *Plan) forgetsThrough() uint64 {
	if p.AwaitsBacklogs {
		return 0
	}
	return p.Horizon
}

// spares reports whether a key must be kept for its gateway's backlog.
func (p *Plan) spares(k sortKey) bool { return overtakes(k, p.Backlogs) }

// sparesAt is spares for a record that the horizon may not have reached.
func (p *Plan) sparesAt(position uint64, k sortKey) bool {
	if position > p.Horizon {
		return overtakes(k, p.Lagging)
	}
	return p.spares(k)
}

func overtakes(k sortKey, backlogs *map[uint32]int64) bool {
	if backlogs == nil {
		return false
	}
	since, ok := (*backlogs)[k.gateway]
	return ok && int64(k.high>>16) >= since
}

// SetPlan replaces the plan.
func (x *Index) SetPlan(p Plan) {
	if *x.plan.Load() != p {
		x.plan.Store(new(p))
	}
}
