package report

// Growth is what the leader's log gained. It leaves out the moments of a trim.
type Growth struct {
	Bytes   int64 `json:"bytes"`
	Records int64 `json:"records"`
}

// Add counts further growth.
func (g *Growth) Add(more Growth) { g.Bytes, g.Records = g.Bytes+more.Bytes, g.Records+more.Records }

// Stored says what records cost on disk, which depends on how well they compress.
type Stored struct {
	// BytesPerRecord includes the log's framing, but not the ID index.
	BytesPerRecord *float64 `json:"stored_bytes_per_record"`
	// StoredLimit is the writes a second that the disk's rate allows at that size.
	StoredLimit *float64 `json:"stored_disk_limit"`
}

func (h *Header) stored(g Growth) (s Stored) {
	if g.Records <= 0 || g.Bytes <= 0 {
		return s
	}
	each := float64(g.Bytes) / float64(g.Records)
	s.BytesPerRecord = new(round(each, 10))
	if h.DiskRate > 0 {
		s.StoredLimit = new(round(h.DiskRate/each, 1))
	}
	return s
}

// addStored gives each second to the phase in which it starts.
func (r *Report) addStored() {
	var whole Growth
	phases := map[string]Growth{}
	for i := range r.Seconds {
		s := &r.Seconds[i]
		s.Stored = r.stored(s.Growth)
		whole.Add(s.Growth)
		growth := phases[s.Phase]
		growth.Add(s.Growth)
		phases[s.Phase] = growth
	}
	r.Stored = r.stored(whole)
	for name, phase := range r.Phases {
		if phase.Stored = r.stored(phases[name]); phase.StoredLimit != nil {
			phase.OfDisk = fraction(phase.Goodput, *phase.StoredLimit)
		}
		r.Phases[name] = phase
	}
}
