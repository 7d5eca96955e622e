package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"
)

// Time is when a record was given its position, which an outage can put long before its commit. It is in UTC, to the millisecond. It goes
// back only where wrong clocks were put right. It is zero, and null in JSON, for a record of
// the first format, and for one that got its position while the validators' clocks disagreed.
type Time struct{ time.Time }

// TimeOf converts milliseconds since 1970, of which zero is no time.
func TimeOf(unixMilli int64) Time {
	if unixMilli == 0 {
		return Time{}
	}
	return Time{time.UnixMilli(unixMilli).UTC()}
}

// Milliseconds is the inverse of TimeOf.
func (t Time) Milliseconds() int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// AppendRFC3339 always writes three decimals, so that times sort as text. The time
// package is several times slower with a layout that asks for them.
func (t Time) AppendRFC3339(dst []byte) []byte {
	dst, ms := t.UTC().AppendFormat(dst, time.RFC3339), t.Nanosecond()/1e6
	return append(dst[:len(dst)-len("Z")], '.', '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10), 'Z')
}

// AppendJSON appends a string or null.
func (t Time) AppendJSON(dst []byte) []byte {
	if t.IsZero() {
		return append(dst, "null"...)
	}
	return append(t.AppendRFC3339(append(dst, '"')), '"')
}

// MarshalJSON implements json.Marshaler.
func (t Time) MarshalJSON() ([]byte, error) { return t.AppendJSON(make([]byte, 0, 32)), nil }

// TimeRule is ParseTime in words, for error messages.
const TimeRule = "a date such as 2030-01-31, or a time such as 2030-01-31T17:00:00+01:00; one with no zone is UTC"

var errTooEarly = errors.New("must not be before 1970")

// ParseTime reads a bound of a Filter. A date stands for its first instant.
func ParseTime(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02 15:04:05Z07:00", time.DateTime, time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil && t.Unix() < 0 {
			return time.Time{}, errTooEarly // and the year 1 must not pass for no bound
		} else if err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New("must be " + TimeRule)
}

// FormatTime is the inverse of ParseTime. It gives "" for no bound.
func FormatTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339Nano)
}

// Range includes Since, and stops just before Until. A bound that is zero leaves nothing out.
type Range struct{ Since, Until time.Time }

// IsZero reports whether the range has no bound.
func (r Range) IsZero() bool { return r.Since.IsZero() && r.Until.IsZero() }

// Holds reports whether a time is in the range.
func (r Range) Holds(t time.Time) bool {
	return !t.Before(r.Since) && (r.Until.IsZero() || t.Before(r.Until))
}

// Milliseconds returns the first and the last millisecond since 1970 that the range holds.
func (r Range) Milliseconds() (first, last int64) {
	roundedUp := func(t time.Time) int64 { return t.Add(time.Millisecond - 1).UnixMilli() }
	if r.Until.IsZero() {
		return roundedUp(r.Since), math.MaxInt64
	}
	return roundedUp(r.Since), roundedUp(r.Until) - 1
}

// Filter is a test of one record. A field that is zero leaves none out.
type Filter struct {
	// Since and Until are a Range for the record's Time, which validators' clocks gave it.
	Since, Until time.Time
	// CreatedSince and CreatedUntil are a Range for the IDTime of its ID, which its gateway signed.
	CreatedSince, CreatedUntil time.Time
	// A record that lacks a time which is tested fails the read with ErrUndated. But IncludeUndated
	// picks it, or else CountUndated leaves it out and counts it in Page.Undated.
	IncludeUndated, CountUndated bool

	Gateway string
	Shard   Shard

	// undecided is set by ParseFilter for a range that does not say what to do with undated records.
	undecided bool
}

// TimeRange is Since and Until.
func (f Filter) TimeRange() Range { return Range{f.Since, f.Until} }

// CreatedRange is CreatedSince and CreatedUntil.
func (f Filter) CreatedRange() Range { return Range{f.CreatedSince, f.CreatedUntil} }

// LikelyCreations is the years 1971 to 2099. An ID that reads as dated outside them has another layout,
// or comes from a clock that was never set. So it counts as undated in a range that does not hold that date.
func LikelyCreations() Range { return Range{time.Unix(31_536_000, 0), time.Unix(4_102_444_800, 0)} }

// TestTimes says whether a record of the right gateway is picked, and if not, whether only for lack of a time.
func (f Filter) TestTimes(committed Time, id ID) (picked, undated bool) {
	if r := f.TimeRange(); !r.IsZero() {
		if undated = committed.IsZero(); !undated && !r.Holds(committed.Time) {
			return false, false
		}
	}
	if r := f.CreatedRange(); !r.IsZero() {
		if created, dated := IDTime(id); !dated || !r.Holds(created) {
			if dated && LikelyCreations().Holds(created) {
				return false, false
			}
			undated = true
		}
	}
	undated = undated && !f.IncludeUndated
	return !undated, undated
}

// The values of a filter's parameter "undated".
const UndatedCount, UndatedInclude = "count", "include"

// FilterParams names the parameters that ParseFilter reads.
var FilterParams = []string{"since", "until", "created_since", "created_until", "undated", "gateway", "shard"}

// ParseFilter reads and checks a filter's parameters, of which "" is absent.
func ParseFilter(param func(name string) string) (f Filter, failure *Error) {
	fail := func(field, message string) {
		failure = cmp.Or(failure, &Error{Reason: Malformed, Field: field, Message: message})
	}
	bound := func(field string) time.Time {
		t, err := ParseTime(param(field))
		if err != nil && param(field) != "" {
			fail(field, err.Error())
		}
		return t
	}
	bounds := func(prefix string) (since, until time.Time) {
		if since, until = bound(prefix+"since"), bound(prefix+"until"); !until.IsZero() && !until.After(since) {
			fail(prefix+"until", fmt.Sprintf("must be later than the range's start: the range ends just before %s, and so is empty", FormatTime(until)))
		}
		return since, until
	}
	f.Since, f.Until = bounds("")
	f.CreatedSince, f.CreatedUntil = bounds("created_")
	if f.Gateway = param("gateway"); f.Gateway != "" && !ValidName(f.Gateway) {
		fail("gateway", "must be "+NameRule)
	}
	var ok bool
	if f.Shard, ok = parseShard(param("shard")); !ok {
		fail("shard", fmt.Sprintf("must be a shard's number and how many there are, such as 0/8, with at most %d", MaxShards))
	}
	switch undated := param("undated"); {
	case undated != "" && !f.HasRange():
		fail("undated", "goes only with a range of times")
	case undated == UndatedInclude:
		f.IncludeUndated = true
	case undated == "":
		f.undecided = f.HasRange()
	case undated == UndatedCount:
		f.CountUndated = true
	default:
		fail("undated", "must be count or include")
	}
	return f, failure
}

// Params is the inverse of ParseFilter. A parameter that is absent is "".
func (f Filter) Params() map[string]string {
	params := map[string]string{
		"since": FormatTime(f.Since), "until": FormatTime(f.Until), "gateway": f.Gateway, "shard": f.Shard.String(),
		"created_since": FormatTime(f.CreatedSince), "created_until": FormatTime(f.CreatedUntil),
	}
	// A client always asks for a count at least, and then uses CheckCount.
	if f.HasRange() && f.IncludeUndated {
		params["undated"] = UndatedInclude
	} else if f.HasRange() {
		params["undated"] = UndatedCount
	}
	return params
}

// Check returns the error that a validator would give for a malformed filter.
func (f Filter) Check() error {
	params := f.Params()
	if _, failure := ParseFilter(func(name string) string { return params[name] }); failure != nil {
		return failure
	}
	return nil
}

// MayCount fails for the request of a program that may never look at Page.Undated.
func (f Filter) MayCount() error {
	if f.undecided {
		return &Error{Reason: Malformed, Field: "undated", Message: "is needed, since the log has records that lack the time which this range tests; " +
			"give include to get them too, or count to have each page count them"}
	}
	return nil
}

// ErrUndated ends a client's read of a range that would leave records out unasked.
var ErrUndated = &Error{Reason: Malformed, Field: "undated", Message: "the log has records that lack the time which this range tests; " +
	"set IncludeUndated to get them too, or CountUndated to have each page count them"}

// CheckCount fails if a page has left out undated records, and the filter does not allow that.
func (f Filter) CheckCount(page *Page) error {
	if (page.Undated > 0 || page.UndatedUnknown) && !f.CountUndated && !f.IncludeUndated {
		return ErrUndated
	}
	return nil
}

// HasRange reports whether the filter looks at times.
func (f Filter) HasRange() bool { return !f.TimeRange().IsZero() || !f.CreatedRange().IsZero() }

// IsZero reports whether the filter picks every record.
func (f Filter) IsZero() bool { return !f.HasRange() && f.Gateway == "" && f.Shard == Shard{} }
