package ids

import "errors"

// Verify reads and checks every run, and flags those that fail for repair.
func (x *Index) Verify() error {
	x.working.Lock() // no run may be removed meanwhile
	defer x.working.Unlock()
	c := x.view.Load().tiling
	var failures []error
	for _, r := range c.runs() {
		if err := x.verifyRun(r); err != nil {
			x.noteDamage(err)
			failures = append(failures, err)
		}
	}
	names, err := x.fs.List()
	for _, name := range names {
		// Open leaves out a run whose footer is bad; say so unless it was replaced.
		if s, ok := parseRunName(name); ok && s.kind.primary() && !c.hasFile(name) && !c.seals(s.extent) {
			_, err := x.readRun(s)
			failures = append(failures, err)
		}
	}
	return errors.Join(append(failures, err)...)
}

// checkEnd reads what follows a run's pages.
func (s *store) checkEnd(r *run) (watermarks, error) {
	if _, err := s.readRun(r.shape); errors.Is(err, ErrDamaged) {
		return nil, &damageError{r, "is missing, or has a bad footer"}
	} else if err != nil {
		return nil, err
	}
	return s.readWatermarks(r)
}

func (s *store) verifyRun(r *run) error {
	watermarks, err := s.checkEnd(r)
	if err != nil {
		return err
	}
	if r.lacksEntries() {
		return nil
	}
	c := s.newCursor(piece{r.extent, r}, readAheadPages)
	defer c.release()
	var previous entry
	var count uint64
	for ; c.next(); count++ {
		e := *c.entry()
		if e.compare(previous) < 0 || !c.inPiece() {
			return &damageError{r, "has an entry out of place"}
		}
		at := cellOf(e.highest())
		if r.kind.primary() && (!r.cover.holds(at) || !watermarks.mayHold(e.gateway, at)) {
			return &damageError{r, "has an entry that its summary leaves out"}
		}
		previous = e
	}
	if c.err == nil && count != r.count() && r.kind != tombstone {
		return &damageError{r, "has the wrong number of entries"}
	}
	return c.err
}
