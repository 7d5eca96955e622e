// Package payload makes the payloads of a scenario's writes: random bytes, the
// lines of a file, or realistic transfers in three encodings.
package payload

import (
	"encoding/binary"
	"time"
)

// Write is all that a payload follows from, so that a retry can make it again.
type Write struct {
	// Gateway is random, and the same for all of one gateway's writes.
	Gateway uint64
	// Noise is random for each write.
	Noise uint64
	// Seq counts the gateway's writes, and Turn those of its whole group.
	Seq, Turn uint32
	// At counts from the start of the load.
	At time.Duration
}

// Source makes payloads. It is safe for concurrent use.
type Source interface {
	Append(dst []byte, w Write) []byte
	// Sizes gives the mean size of a payload, and a size that none exceeds.
	Sizes() (mean float64, most int)
}

// Random is bytes that do not compress, with sizes spread evenly from Min to Max.
type Random struct{ Min, Max int }

// Append implements Source.
func (r Random) Append(dst []byte, w Write) []byte {
	end := len(dst) + r.Min + int(w.Noise%uint64(r.Max-r.Min+1))
	for d := dice(w.Noise); len(dst) < end; {
		dst = binary.LittleEndian.AppendUint64(dst, d.next())
	}
	return dst[:end]
}

// Sizes implements Source.
func (r Random) Sizes() (mean float64, most int) { return float64(r.Min+r.Max) / 2, r.Max }

// Golden is the step of SplitMix64.
const Golden = 0x9e3779b97f4a7c15

// Mix is the finalizer of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// dice is SplitMix64, which unlike the standard generators costs nothing to seed.
type dice uint64

func (d *dice) next() uint64 {
	*d += Golden
	return Mix(uint64(*d))
}

func (d *dice) below(n int) int { return int(d.next() % uint64(n)) }

// skewed draws below n, with the first tenth as likely as about half of all.
func (d *dice) skewed(n int) int {
	x := float64(d.next()>>11) / (1 << 53)
	return int(x * x * x * float64(n))
}

func pick[T any](d *dice, among []T) T { return among[d.skewed(len(among))] }
