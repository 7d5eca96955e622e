package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	agreement = time.Minute // clocks that are this close count as agreeing
	timeSlack = time.Second // "a moment before the write was acknowledged"
)

// checkTimesRise needs every reader to give a position the same time, and the times to rise along the log.
// Those that wrong clocks gave must rise among themselves.
func checkTimesRise(f *facts, v *verdict) {
	for s := range f.readings() {
		if first := f.times[s.Position]; first.Time != s.Time {
			v.expect(false, func() string {
				return fmt.Sprintf("position %d has the time %d (%v) and %d (%v)", s.Position, first.Time, first.by, s.Time, s.by)
			})
		}
	}
	latest := map[bool]entry{}
	for _, position := range slices.Sorted(maps.Keys(f.times)) {
		if e := f.times[position].entry; e.Time != 0 {
			_, wrong := f.trueTime(e.Time)
			previous := latest[wrong]
			v.expect(e.Time >= previous.Time, func() string {
				return fmt.Sprintf("position %d is dated %s, and %d %s", previous.Position, clock(previous.Time.instant()), position, clock(e.Time.instant()))
			})
			latest[wrong] = e
		}
	}
}

// checkTimesTrue puts each time between the write's first sending and the first word of its position.
// Only a skew that is small enough to be agreed on, or that has lasted a minute, may move it,
// and before the faults every record has one.
func checkTimesTrue(f *facts, v *verdict) {
	ahead := timeSlack
	for _, fault := range f.Faults {
		if fault.Skew < agreement {
			ahead = max(ahead, timeSlack+fault.Skew)
		}
	}
	undated := 0
	for k, s := range f.placed {
		reading, ok := f.times[s.Position]
		if !ok {
			continue
		}
		corrected, _ := f.trueTime(reading.Time)
		sent, at := f.byKey[k][0].req.Start, corrected.instant()
		if at == 0 && s.by.End > f.at(stageFaults) {
			undated++
			continue
		}
		v.expect(at != 0 && sent-timeSlack <= at && at <= s.by.End+ahead, func() string {
			return fmt.Sprintf("position %d has the time %d, but was sent at %d and seen at %d", s.Position, reading.Time, sent.Milliseconds(), s.by.End.Milliseconds())
		})
	}
	v.figures = append(v.figures, fmt.Sprintf("%d of %d records have no time", undated, len(f.times)))
}

// checkAge takes the runs whose only retention is an age that no record reached, and counts the clocks that said otherwise.
func checkAge(f *facts, v *verdict) {
	initial := f.Header.Initial
	age := time.Duration(initial.Retention.Seconds) * time.Second
	if initial.Retention.Bytes > 0 || initial.Last > 0 || age < f.at(stageDone)-f.at(stageSteady)+warmUp {
		return
	}
	first := f.trimmed.before(f.at(stageDone))
	for _, fault := range f.Faults {
		if fault.Skew.Abs() > age {
			v.expect(first <= 1, func() string { return fmt.Sprintf("the log starts at %d after %q", first, fault.Name) })
		}
	}
}
