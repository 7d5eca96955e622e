package ids

// Plan says what the index may forget, and how it prepares for trims. The zero value
// forgets nothing and prepares nothing.
type Plan struct {
	// Horizon is the position through which IDs may be forgotten. Those had all committed
	// by HorizonMilli. No record up to there may be readable.
	Horizon      uint64
	HorizonMilli int64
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
	// FreeBytes is the disk's free space, and ShortOfSpace is set if that is too little for new writes.
	FreeBytes    int64
	ShortOfSpace bool
}

func (p *Plan) kindAhead() kind {
	if p.Tombstones {
		return tombstone
	}
	return sealed
}

// SetPlan replaces the plan.
func (x *Index) SetPlan(p Plan) {
	if *x.plan.Load() != p {
		x.plan.Store(new(p))
	}
}
