package state

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// Floors is the times, in Unix milliseconds, with which a gateway's payments can no longer commit. It has the first
// and the last of each span, in rising order, and is never changed.
//
// One limit would do if clocks never went back. But a gateway whose clock is as wrong as the validators' may
// expire an ID of next year, and all below that must stay open. So only times that are near each other are joined.
type Floors []int64

// These are part of the format, since every validator must join the same spans.
const (
	floorGap = int64(time.Minute / time.Millisecond)
	// Beyond maxSpans, the shortest of the oldest so many gaps is closed. The present is most likely in a later one.
	maxSpans, closableGaps = 6, 3
)

// Cover reports whether a time is in one of the spans.
func (f Floors) Cover(at int64) bool {
	for i := len(f) - 2; i >= 0 && at <= f[i+1]; i -= 2 {
		if at >= f[i] {
			return true
		}
	}
	return false
}

// With returns floors that cover all that either does. It ignores a span that is incomplete or ends before it begins.
func (f Floors) With(more Floors) Floors {
	for ; len(more) >= 2; more = more[2:] {
		if more[0] <= more[1] {
			f = f.withSpan(more[0], more[1])
		}
	}
	return f
}

func (f Floors) withSpan(first, last int64) Floors {
	from := 0
	for from < len(f) && f[from+1] < first-floorGap {
		from += 2
	}
	to := from
	for ; to < len(f) && f[to] <= last+floorGap; to += 2 {
		first, last = min(first, f[to]), max(last, f[to+1])
	}
	joined := slices.Concat(f[:from], Floors{first, last}, f[to:])
	if len(joined) <= 2*maxSpans {
		return joined
	}
	shortest := 1
	for end := 3; end < 2*closableGaps; end += 2 {
		if joined[end+1]-joined[end] < joined[shortest+1]-joined[shortest] {
			shortest = end
		}
	}
	return slices.Delete(joined, shortest, shortest+2)
}

// PackFloors sorts some gateways, and gives three small numbers for each of their spans: how far its gateway's number
// and its first time are from those of the span before, and its length. In a rush, they take the disk from payments.
func PackFloors(gateways []*wire.GatewayDeadline) (spans []int64) {
	slices.SortFunc(gateways, func(a, b *wire.GatewayDeadline) int { return cmp.Compare(a.Gateway, b.Gateway) })
	var gateway, first int64
	for _, g := range gateways {
		for span := range slices.Chunk(g.Floors, 2) {
			spans = append(spans, int64(g.Gateway)-gateway, span[0]-first, span[1]-span[0])
			gateway, first = int64(g.Gateway), span[0]
		}
	}
	return spans
}

func unpackFloors(spans []int64) iter.Seq2[uint32, Floors] {
	return func(yield func(uint32, Floors) bool) {
		var gateway, first int64
		for ; len(spans) >= 3; spans = spans[3:] {
			if gateway, first = gateway+spans[0], first+spans[1]; !yield(uint32(gateway), Floors{first, first + spans[2]}) {
				return
			}
		}
	}
}
