package ids

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
)

// A cell is the first 38 bits of an ID, which for a UUIDv7 count steps of
// 1,024 ms. Any other ID, or a date past 2109, is set apart by the bit untimed,
// so that it cannot blur what is known of the time-ordered ones.
type cell uint64

const (
	untimed   cell = 1 << 40
	cellShift      = 64 - 38
)

func cellOf(k sortKey) cell {
	c := cell(k.high >> cellShift)
	if version, variant := k.high>>12&0xf, k.low>>62; version != 7 || variant != 2 || c >= math.MaxUint32 {
		return c | untimed
	}
	return c
}

type interval struct{ low, high cell }

// A cover is sorted, disjoint intervals that include the cell of every ID in
// some set. The IDs of one stretch of time make one interval, and an odd ID or
// a wrong clock makes another, which leaves the time between them free.
type cover []interval

// The most intervals that a cover keeps of timed cells, and again of untimed.
const (
	runIntervals   = 16
	groupIntervals = 256
)

// everything is the cover of a run that cannot be read.
var everything = cover{{0, untimed - 1}, {untimed, 2*untimed - 1}}

// search returns the first interval that does not end before at.
func (c cover) search(at cell) int {
	low, high := 0, len(c)
	for low < high {
		if middle := (low + high) / 2; c[middle].high < at {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (c cover) holds(at cell) bool {
	i := c.search(at)
	return i < len(c) && c[i].low <= at
}

func (c cover) holdsUntimed() bool { return c.search(untimed) < len(c) }

// with adds a cell, in place.
func (c cover) with(at cell) cover {
	i := c.search(at)
	if i < len(c) && c[i].low <= at {
		return c
	}
	return slices.Insert(c, i, interval{at, at}).shrink(runIntervals)
}

func (c cover) union(other cover, limit int) cover {
	all := slices.Concat(c, other)
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.low, b.low) })
	joined := all[:0]
	for _, next := range all {
		if n := len(joined); n > 0 && next.low <= joined[n-1].high {
			joined[n-1].high = max(joined[n-1].high, next.high)
		} else {
			joined = append(joined, next)
		}
	}
	return joined.shrink(limit)
}

// shrink closes the narrowest gaps, in place, until both halves are in the limit.
func (c cover) shrink(limit int) cover {
	for {
		from, to := 0, c.search(untimed)
		if to <= limit {
			from, to = to, len(c)
		}
		if to-from <= limit {
			return c
		}
		narrowest := from
		for i := from + 1; i < to-1; i++ {
			if c[i+1].low-c[i].high < c[narrowest+1].low-c[narrowest].high {
				narrowest = i
			}
		}
		c[narrowest].high = c[narrowest+1].high
		c = slices.Delete(c, narrowest+1, narrowest+2)
	}
}

// watermarks holds, by gateway number, a cell above all of that gateway's timed
// IDs in some set. They keep a gateway fast while it works through an outbox
// of IDs that are hours behind everyone else's.
type watermarks []uint32

// watermarkedGateways bounds the memory of watermarks. Higher numbers go without.
const watermarkedGateways = 1 << 21

// MaxGateways is the highest number whose IDs can be forgotten, or barred once they are lost.
const MaxGateways = watermarkedGateways - 1

func watermarked(gateway uint32, at cell) bool { return at < untimed && gateway < watermarkedGateways }

func (f watermarks) mayHold(gateway uint32, at cell) bool {
	return !watermarked(gateway, at) || int(gateway) < len(f) && uint32(at) < atomic.LoadUint32(&f[gateway])
}

// with raises a watermark, in place.
func (f watermarks) with(gateway uint32, at cell) watermarks {
	if !watermarked(gateway, at) {
		return f
	}
	f = f.reaching(int(gateway) + 1)
	f[gateway] = max(f[gateway], uint32(at)+1)
	return f
}

func (f watermarks) reaching(length int) watermarks {
	if length <= len(f) {
		return f
	}
	return extended(f, length)
}

// extended adds zeros up to a length. It doubles the capacity, where append would copy a large slice five times over.
func extended[T any](s []T, length int) []T {
	if length > cap(s) {
		s = append(make([]T, 0, 1<<bits.Len(uint(length-1))), s...)
	}
	clear(s[len(s):length])
	return s[:length]
}

// withShared is with for watermarks that other goroutines are reading.
func (f watermarks) withShared(gateway uint32, at cell) watermarks {
	if !f.mayHold(gateway, at) {
		f = f.reaching(int(gateway) + 1)
		atomic.StoreUint32(&f[gateway], uint32(at)+1)
	}
	return f
}

// touch starts the fetch of some watermarks, so that their cache misses overlap.
func (f watermarks) touch(keySketches []keySketch) {
	for _, m := range keySketches {
		if int(m.gateway()) < len(f) {
			atomic.LoadUint32(&f[m.gateway()])
		}
	}
}

// raisedTo raises every watermark to other's, in place.
func (f watermarks) raisedTo(other watermarks) watermarks {
	f = f.reaching(len(other))
	for gateway, watermark := range other {
		f[gateway] = max(f[gateway], watermark)
	}
	return f
}

// encode gives each watermark that is set as two differences from the one before.
func (f watermarks) encode() []byte {
	var data []byte
	var lastGateway, lastWatermark int64
	for gateway, watermark := range f {
		if watermark != 0 {
			data = binary.AppendUvarint(data, uint64(int64(gateway)-lastGateway))
			data = binary.AppendVarint(data, int64(watermark)-lastWatermark)
			lastGateway, lastWatermark = int64(gateway), int64(watermark)
		}
	}
	return data
}

func decodeWatermarks(data []byte) (f watermarks, ok bool) {
	d := decoder{data: data}
	var gateway uint64
	var watermark int64
	for len(d.data) > 0 {
		gateway += d.uvarint()
		watermark += d.varint()
		if d.failed || gateway >= watermarkedGateways {
			return nil, false
		}
		f = f.reaching(int(gateway) + 1)
		f[gateway] = uint32(watermark)
	}
	return f, true
}

// summary is what is known of a set of keys without holding them.
type summary struct {
	cover      cover
	watermarks watermarks
	// These are not stored. unbounded is set if some key is under no watermark, and gateways counts those that noteAll has set.
	unbounded bool
	gateways  int
}

func (s *summary) note(gateway uint32, at cell) {
	s.unbounded = s.unbounded || !watermarked(gateway, at)
	s.cover = s.cover.with(at)
	s.watermarks = s.watermarks.with(gateway, at)
}

func (s *summary) noteAll(keySketches []keySketch) {
	previous := ^keySketch(0)
	for some := range slices.Chunk(keySketches, batchKeys) {
		s.watermarks.touch(some)
		for _, m := range some {
			if m |= sketchInOrder; m == previous {
				continue
			}
			if previous = m; m.cell() < untimed && !s.watermarks.mayHold(m.gateway(), 0) {
				s.gateways++
			}
			s.note(m.gateway(), m.cell())
		}
	}
}

// noteAllThrough notes every timed cell up to one.
func (s *summary) noteAllThrough(gateway uint32, at cell) {
	if len(s.cover) == 0 || s.cover[0].low > 0 || s.cover[0].high < at {
		s.cover = s.cover.union(cover{{0, at}}, runIntervals)
	}
	s.watermarks = s.watermarks.with(gateway, at)
}
