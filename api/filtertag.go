package api

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// FilterTag is a hash of the Filter under which a Cursor was read. It is zero if that passed no record over.
type FilterTag uint32

const (
	tagBits = 28
	// widerMonths is how far a cursor's range may reach past a read's, on either side, and still be recognized.
	widerMonths = 12
	// A Since with no Until has a tag below startTags. From monthTags on, that counts the months since firstTagYear.
	monthTags, startTags = 1 << 10, 2 << 10
	firstTagYear         = 2000
)

// ErrOtherFilter refuses a cursor that may have passed over records which the reader wants.
var ErrOtherFilter = &Error{Reason: Malformed, Field: ParamCursor, Message: "was read under another filter or shard, and may have passed over records of this one; " +
	"give the same filter again, or read with no cursor"}

// Tag is the same for filters that differ only in what they do with undated records.
func (f Filter) Tag() FilterTag {
	return f.sinceTag() ^ boundTag("until", f.Until) ^ boundTag("created_since", f.CreatedSince) ^
		boundTag("created_until", f.CreatedUntil) ^ partTag("gateway", f.Gateway) ^ partTag("shard", f.Shard.String())
}

func (f Filter) sinceTag() FilterTag {
	if f.Until.IsZero() {
		return startTag(f.Since)
	}
	return boundTag("since", f.Since)
}

// startTag is that of a Since with no Until. It is small, so that it can be recognized whatever its time.
// The beginning of a month shares its tag with no other time, so that a later range can take it safely.
func startTag(since time.Time) FilterTag {
	if since.IsZero() {
		return 0
	}
	year, month, _ := since.UTC().Date()
	months := (year-firstTagYear)*12 + int(month-time.January)
	if since.Equal(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)) && 0 <= months && months < startTags-monthTags {
		return FilterTag(monthTags + months)
	}
	return 1 + boundTag("since", since)%(monthTags-1)
}

// Under returns the cursor as a read under a filter gives it.
func (c Cursor) Under(f Filter) Cursor {
	c.Tag = f.Tag()
	return c
}

// CheckFilter fails unless the cursor was read under a filter that is known to pick all that this one does. That is one
// with the same parts or fewer, of which a shard may be a larger one, and a bound may be the beginning of a further month.
// Like a first position, a Since with no Until only says where the reader began. So it may change while the read has no end, and its other bound stays.
func (c Cursor) CheckFilter(f Filter) error {
	if c.Tag == 0 || c.Tag == f.Tag() {
		return nil
	}
	gateways, shards := slices.Compact([]FilterTag{0, partTag("gateway", f.Gateway)}), widerShards(f.Shard)
	if f.Until.IsZero() && f.CreatedUntil.IsZero() && tagIsMadeOf(c.Tag^boundTag("created_since", f.CreatedSince), startTags, gateways, shards) {
		return nil
	}
	createdSinces, createdUntils := widerBounds(f.CreatedSince, -1, boundTagOf("created_since")), widerBounds(f.CreatedUntil, 1, boundTagOf("created_until"))
	if tagIsMadeOf(c.Tag, 1, widerRanges(f), createdSinces, createdUntils, gateways, shards) {
		return nil
	}
	return ErrOtherFilter
}

// tagIsMadeOf reports whether one choice from each part gives the tag, but for a rest that is below a limit.
func tagIsMadeOf(tag, limit FilterTag, parts ...[]FilterTag) bool {
	if len(parts) == 0 {
		return tag < limit
	}
	return slices.ContainsFunc(parts[0], func(choice FilterTag) bool { return tagIsMadeOf(tag^choice, limit, parts[1:]...) })
}

// widerRanges has a tag for each pair of Since and Until that is known to hold a filter's.
func widerRanges(f Filter) []FilterTag {
	tags := widerBounds(f.Since, -1, startTag)
	for _, until := range widerBounds(f.Until, 1, boundTagOf("until"))[1:] {
		for _, since := range widerBounds(f.Since, -1, boundTagOf("since")) {
			tags = append(tags, since^until)
		}
	}
	return tags
}

// widerBounds begins with no bound. It then goes outward from the bound, which is back in time if the direction is negative.
func widerBounds(bound time.Time, direction int, tagOf func(time.Time) FilterTag) []FilterTag {
	if bound.IsZero() {
		return []FilterTag{0}
	}
	tags := []FilterTag{0, tagOf(bound)}
	year, month, _ := bound.UTC().Date()
	for i := range widerMonths {
		further := month + time.Month(max(direction, 0)+direction*i)
		tags = append(tags, tagOf(time.Date(year, further, 1, 0, 0, 0, 0, time.UTC)))
	}
	return tags
}

func boundTagOf(name string) func(time.Time) FilterTag {
	return func(bound time.Time) FilterTag { return boundTag(name, bound) }
}

func widerShards(s Shard) []FilterTag {
	tags := []FilterTag{0}
	for of := uint32(1); of <= max(s.Of, 1); of++ {
		if s.Of%of == 0 {
			tags = append(tags, partTag("shard", Shard{s.Index % of, of}.String()))
		}
	}
	return tags
}

func boundTag(name string, bound time.Time) FilterTag {
	if bound.IsZero() {
		return 0
	}
	first, _ := Range{Since: bound}.Milliseconds() // records have no finer times
	return partTag(name, fmt.Sprint(first))
}

// partTag must never change, since readers have stored its results.
func partTag(name, value string) FilterTag {
	if value == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(name + "=" + value))
	return max(FilterTag(binary.BigEndian.Uint32(sum[:])>>(32-tagBits)), 1)
}
