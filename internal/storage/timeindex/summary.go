// Package timeindex says which parts of the log a range of times cannot be in, so that
// a read need not visit them, and whose records each holds. All of it derives from the records, and can be made again.
package timeindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A summary that is made record by record has few intervals, since there are many such.
	addedIntervals, mergedIntervals = 8, 32

	summaryVersion = 1
	// straysNoted is that version in two bytes, and says that every stray's gateway is noted. Earlier releases
	// read it as the same number, and write one byte whenever they add to a summary.
	straysNoted = "\x81\x00"
)

var errUnreadable = errors.New("a summary of times is damaged, or of a newer release")

// Summary covers the times of some records, and the times in their IDs. The zero value
// covers no record. A copy shares its memory, so Merge into a zero value to get one that does not.
type Summary struct{ time, created cover }

// Unknown returns the Summary of records of which nothing is known, but that no time is after a given one.
func Unknown(latestUnixMilli int64) Summary {
	return Summary{cover{intervals: []interval{{0, min(latestUnixMilli, allTime.last)}}}, cover{[]interval{allTime}, 1, ^uint64(0), true}}
}

// Within narrows what is Unknown by a summary of more records. If that counts some with no time, it cannot tell how many are here.
func (s *Summary) Within(more *Summary) {
	if more.created.undated == 0 && slices.Contains(s.created.intervals, allTime) {
		s.created = more.created
	}
	if s.PartlyUnknown() && more.time.undated == 0 && len(more.time.intervals) > 0 {
		s.time.intervals[0].first = min(more.time.intervals[0].first, s.time.intervals[0].last)
	}
}

// PartlyUnknown reports whether some records are Unknown, and so are not in the count of those with no time.
// Only they have an interval that starts at zero, which is no record's time.
func (s *Summary) PartlyUnknown() bool {
	return len(s.time.intervals) > 0 && s.time.intervals[0].first == 0
}

// Add takes some records of one batch.
func (s *Summary) Add(heads []record.Head, date record.Date) {
	if date.Known && len(heads) > 0 {
		s.time.add(interval{date.UnixMilli, date.UnixMilli}, addedIntervals, anyPresent)
	}
	held := interval{1, 0} // of the IDs' times, which the cover is known to hold
	for i := range heads {
		if !date.Known {
			s.time.addUndated(heads[i].Gateway)
		}
		created, ok := api.IDTime(heads[i].ID)
		if !ok {
			s.created.addUndated(heads[i].Gateway)
			continue
		}
		at := created.UnixMilli()
		if at < held.first || at > held.last {
			held = s.created.add(interval{at, at}, addedIntervals, date.UnixMilli)
		}
		if at < firstLikely || at > lastLikely {
			s.created.undatedOf |= gatewayBit(heads[i].Gateway)
		}
	}
}

// Merge takes the records of another summary.
func (s *Summary) Merge(other *Summary) {
	s.time.merge(&other.time, anyPresent)
	_, present := s.Ends()
	s.created.merge(&other.created, present)
}

// MayMatch reports whether a filter may pick any of the records.
func (s *Summary) MayMatch(f *api.Filter, gateway uint32) bool {
	may := func(c *cover, r api.Range) bool { return c.mayPass(r) || f.IncludeUndated && c.mayLack(r, gateway) }
	return (may(&s.time, f.TimeRange()) || f.IncludeUndated && s.PartlyUnknown()) && may(&s.created, f.CreatedRange())
}

// Skippable reports whether a read with a filter can do without the records, and if so what
// they add to its count of undated ones. The gateway is the filter's number, or zero if that is not known.
// If they are AllUndated, ask RulesOut first.
func (s *Summary) Skippable(f *api.Filter, gateway uint32) (undated uint64, ok bool) {
	if s.HasStrays(f, 0) {
		return 0, false
	}
	return s.SkippableButForStrays(f, gateway)
}

// HasStrays reports whether a filter may find records undated that the summary has not counted, since their IDs' times are unlikely ones.
func (s *Summary) HasStrays(f *api.Filter, gateway uint32) bool {
	return s.created.mayStray(f.CreatedRange(), gateway) && (s.time.mayPass(f.TimeRange()) || s.time.mayLack(f.TimeRange(), gateway))
}

// SkippableButForStrays is Skippable for records that cannot be read.
func (s *Summary) SkippableButForStrays(f *api.Filter, gateway uint32) (undated uint64, ok bool) {
	byTime, byID := f.TimeRange(), f.CreatedRange()
	noTime, noCreated := s.time.mayLack(byTime, gateway), s.created.mayLack(byID, gateway)
	switch {
	case s.MayMatch(f, gateway):
		return 0, false
	case !noTime && !s.time.mayPass(byTime), !noCreated && !s.created.mayPass(byID):
		return 0, true
	case noTime && !s.AllUndated(): // each counts only if the times around it meet the range
	case f.Gateway != "" || f.Shard.Of > 1: // the counts are of all gateways
	case byID.IsZero():
		return s.time.undated, true
	case byTime.IsZero():
		return s.created.undated, true
	}
	return 0, false
}

// Append encodes the summary, as docs/format-times.md describes.
func (s *Summary) Append(dst []byte) []byte {
	if s.created.hasStrays() && !s.created.straysOfAny {
		dst = append(dst, straysNoted...)
	} else {
		dst = append(dst, summaryVersion)
	}
	for _, c := range [...]*cover{&s.time, &s.created} {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, c.undated), c.undatedOf)
		dst = binary.AppendUvarint(dst, uint64(len(c.intervals)))
		var before int64
		for _, v := range c.intervals {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(v.first-before)), uint64(v.last-v.first))
			before = v.last
		}
	}
	return dst
}

// ParseSummary is the inverse of Append.
func ParseSummary(data []byte) (Summary, error) {
	d := decoder{rest: data}
	s := d.summary()
	return s, d.end()
}

// decoder gives zeros after the first flaw.
type decoder struct {
	rest   []byte
	flawed bool
}

func (d *decoder) number(most uint64) uint64 {
	n, size := binary.Uvarint(d.rest)
	if d.flawed = d.flawed || size <= 0 || n > most; d.flawed {
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) any() uint64 { return d.number(^uint64(0)) }

func (d *decoder) expect(n uint64) { d.flawed = d.any() != n || d.flawed }

func (d *decoder) bytes() (b []byte) {
	size := d.any()
	if d.flawed = d.flawed || size > uint64(len(d.rest)); !d.flawed {
		b, d.rest = d.rest[:size], d.rest[size:]
	}
	return b
}

func (d *decoder) summary() (s Summary) {
	noted := bytes.HasPrefix(d.rest, []byte(straysNoted))
	d.expect(summaryVersion)
	for _, c := range [...]*cover{&s.time, &s.created} {
		c.undated, c.undatedOf = d.any(), d.any()
		c.intervals = make([]interval, d.number(mergedIntervals))
		var at int64
		step := func() int64 { at += int64(d.number(uint64(allTime.last - at))); return at }
		for i := range c.intervals {
			c.intervals[i] = interval{step(), step()}
		}
	}
	s.created.straysOfAny = !noted && s.created.hasStrays()
	return s
}

func (d *decoder) end() error {
	if d.flawed || len(d.rest) > 0 {
		return errUnreadable
	}
	return nil
}
