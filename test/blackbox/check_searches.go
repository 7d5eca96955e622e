package main

import (
	"fmt"
	"net/http"
	"slices"
)

func (s search) String() string { return fmt.Sprintf("%+v: %v, done %t", s.Filter, s.read, s.Done) }

// row is what a filter can ask of one position. The gateway is empty if nobody read the record.
type row struct {
	gateway string
	// The record may belong anywhere from earliest to latest. They are its own time if it has one, and
	// otherwise those of its nearest dated neighbours, or 0 where there is none.
	earliest, latest unixMS
	// misdated is set if wrong clocks gave it its time. The two above are then when it was written.
	misdated bool
}

// rows is the log, indexed by position.
func (f *facts) rows() []row {
	var last uint64
	for position := range f.times {
		last = max(last, position)
	}
	rows := make([]row, last+1)
	// A record that nobody read may have any time, so it leaves its undated neighbours unjudged.
	const unread = -1
	var nearest unixMS
	step := func(position int) unixMS {
		if s, ok := f.times[uint64(position)]; !ok {
			nearest = unread
		} else if s.Time != 0 {
			nearest, rows[position].misdated = f.trueTime(s.Time)
		}
		return nearest
	}
	for p := 1; p < len(rows); p++ {
		rows[p].earliest = step(p)
	}
	nearest = 0
	for p := len(rows) - 1; p > 0; p-- {
		if rows[p].latest = step(p); rows[p].earliest != unread && rows[p].latest != unread {
			k, _ := f.keyOf(f.times[uint64(p)].Digest)
			rows[p].gateway = k.Gateway
		}
	}
	return rows
}

// wants is the rule in docs/searching.md.
func (f filter) wants(r row) bool {
	return r.gateway != "" && (f.Gateway == "" || f.Gateway == r.gateway) &&
		(r.latest == 0 || r.latest >= f.Since) && (f.Until == 0 || r.earliest < f.Until)
}

// checkSearchesWhole needs every match, trimmed or not, in the stretch that an answer claims to cover.
// With done, that stretch is the rest of the log.
func checkSearchesWhole(f *facts, v *verdict) { f.expectMatches(v, false) }

// checkMisdatedFound does the same for the records that wrong clocks dated, once those are put right.
func checkMisdatedFound(f *facts, v *verdict) { f.expectMatches(v, true) }

func (f *facts) expectMatches(v *verdict, misdated bool) {
	rows := f.rows()
	var own []uint64 // the background load's records are many, and are not judged
	for p, r := range rows {
		if r.gateway != "" && r.misdated == misdated {
			own = append(own, uint64(p))
		}
	}
	firstMisdated := slices.IndexFunc(rows, func(r row) bool { return r.misdated })
	for _, s := range f.Searches {
		if s.HTTP != http.StatusOK {
			continue
		}
		end := uint64(len(rows))
		if !s.Done {
			end = min(end, s.Next)
		}
		if firstMisdated >= 0 && f.underWrongClocks(s.call) {
			end = min(end, uint64(firstMisdated))
		}
		given := map[uint64]bool{}
		for _, e := range s.Entries {
			given[e.Position] = true
		}
		from, _ := slices.BinarySearch(own, s.From)
		to, _ := slices.BinarySearch(own, max(end, s.From))
		for _, p := range own[from:to] {
			if s.Filter.wants(rows[p]) {
				v.expect(given[p], func() string { return fmt.Sprintf("%v, without position %d, which is %+v", s, p, rows[p]) })
			}
		}
	}
}

// checkSearchesExact needs matches only, in order, and a cause for any claim of a trim. A record
// with no time may be given for any range, since its later neighbour may not have existed yet.
// So may one with a wrong time.
func checkSearchesExact(f *facts, v *verdict) {
	first := f.trimmed.before(f.at(stageDone))
	for _, s := range f.Searches {
		next := s.From
		for _, e := range s.Entries {
			k, sent := f.keyOf(e.Digest)
			r := row{gateway: k.Gateway}
			if _, wrong := f.trueTime(e.Time); !wrong {
				r.earliest, r.latest = e.Time, e.Time
			}
			matches := !sent || s.Filter.wants(r) // another check finds what was never sent
			v.expect(matches && next <= e.Position && e.Position < s.Next, func() string { return fmt.Sprintf("%v, with %+v of %v", s, e, k) })
			next = e.Position + 1
		}
		if s.Reason == "trimmed" {
			oldest := f.times[s.First].Time
			v.expect(max(s.From, 1) < s.First && s.First <= first && (oldest == 0 || oldest >= s.Filter.Since), func() string {
				return fmt.Sprintf("%v, and the oldest record has the time %d", s, oldest)
			})
		}
	}
}
