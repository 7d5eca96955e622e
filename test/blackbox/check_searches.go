package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"slices"
)

func (s search) String() string {
	return fmt.Sprintf("%+v: %v, %d undated", s.Filter, s.read, s.Undated)
}

// row is what a filter can ask of one record. A time that it lacks is 0.
type row struct {
	position      uint64
	gateway       string
	time, created unixMS
}

// rowOf reports false for a record that this check did not send.
func (f *facts) rowOf(e entry) (r row, sent bool) {
	k, sent := f.keyOf(e.Digest)
	r = row{position: e.Position, gateway: k.Gateway, time: e.Time}
	if id := k.uuid(); id[6]>>4 == 7 && id[8]>>6 == 2 {
		r.created = unixMS(binary.BigEndian.Uint64(id[:]) >> 16)
	}
	return r, sent
}

// test is the rule in docs/searching.md. A record is picked, or counted as undated, or neither.
func (f filter) test(r row) (picked, undated bool) {
	t := r.time
	if f.ByID {
		t = r.created
	}
	switch {
	case f.Gateway != "" && f.Gateway != r.gateway:
		return false, false
	case t == 0 && (f.Since != 0 || f.Until != 0):
		return f.IncludeUndated, !f.IncludeUndated
	}
	return t >= f.Since && (f.Until == 0 || t < f.Until), false
}

// mayBelong reports whether the times on either side of an undated record leave room for a range.
func (f *facts) mayBelong(r row, filter filter) bool {
	nearest := func(step int64) unixMS {
		for position := int64(r.position); ; position += step {
			if seen, ok := f.times[uint64(position)]; !ok || seen.Time != 0 {
				return seen.Time
			}
		}
	}
	if filter.ByID {
		return true
	}
	previous, next := nearest(-1), nearest(1)
	// Where no reader saw a neighbour, only the other one's time is surely within the bounds.
	previous, next = cmp.Or(previous, next), cmp.Or(next, previous)
	return next < previous || next >= filter.Since && (filter.Until == 0 || previous < filter.Until)
}

// checkSearchesWhole needs every match, trimmed or not, in the stretch that an answer covers.
// A page must also count the undated records that it has passed over.
func checkSearchesWhole(f *facts, v *verdict) { f.expectMatches(v, false) }

// checkMisdatedFound does the same for the records that wrong clocks dated, also while those are wrong.
func checkMisdatedFound(f *facts, v *verdict) { f.expectMatches(v, true) }

func (f *facts) expectMatches(v *verdict, misdated bool) {
	var own []row // the background load's records are many, and are not judged
	for _, position := range slices.Sorted(maps.Keys(f.times)) {
		r, sent := f.rowOf(f.times[position].entry)
		if _, wrong := f.trueTime(r.time); sent && wrong == misdated {
			own = append(own, r)
		}
	}
	at := func(position uint64) int {
		i, _ := slices.BinarySearchFunc(own, position, func(r row, position uint64) int { return cmp.Compare(r.position, position) })
		return i
	}
	first := f.trimmed.before(f.at(stageDone))
	for _, s := range f.Searches {
		if s.HTTP != http.StatusOK {
			continue
		}
		given, passed := map[uint64]bool{}, uint64(0)
		for _, e := range s.Entries {
			given[e.Position] = true
		}
		for _, r := range own[at(s.From):at(max(s.Next, s.From))] {
			if picked, undated := s.Filter.test(r); picked {
				v.expect(given[r.position], func() string { return fmt.Sprintf("%v, without %+v", s, r) })
			} else if undated && r.position >= first && f.mayBelong(r, s.Filter) {
				passed++
			}
		}
		if passed > 0 && s.Kind == readPage {
			v.expect(s.Undated >= passed, func() string { return fmt.Sprintf("%v, though it passed over at least %d", s, passed) })
		}
	}
}

// checkSearchesExact needs matches only, in order, and a cause for any claim of a trim.
func checkSearchesExact(f *facts, v *verdict) {
	first := f.trimmed.before(f.at(stageDone))
	positions := slices.Sorted(maps.Keys(f.times))
	latest, highest := map[uint64]unixMS{}, unixMS(0) // of the records through each position that has a time
	for _, position := range positions {
		if t := f.times[position].Time; t != 0 {
			highest = max(highest, t)
			latest[position] = highest
		}
	}
	for _, s := range f.Searches {
		next := s.From
		for _, e := range s.Entries {
			r, sent := f.rowOf(e)
			picked, _ := s.Filter.test(r)
			// Another check finds what was never sent.
			v.expect((picked || !sent) && next <= e.Position && e.Position < s.Next, func() string { return fmt.Sprintf("%v, with %+v", s, r) })
			next = e.Position + 1
		}
		if s.Reason == "trimmed" {
			mayMatch := s.Filter.ByID || s.Filter.IncludeUndated || latest[s.First] == 0 || latest[s.First] >= s.Filter.Since
			v.expect(max(s.From, 1) < s.First && s.First <= first && mayMatch, func() string {
				return fmt.Sprintf("%v, and no record through the oldest has a time after %d", s, latest[s.First])
			})
		}
	}
}
