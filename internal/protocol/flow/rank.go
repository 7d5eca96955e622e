package flow

import "math"

// A write's rank says how much its gateway has written lately, that write included. It is a
// logarithm, with four ranks for each doubling, read off the bits of a floating-point number.
// It is negative only for gateways of great weight, and goes down to -lowRanks.
const (
	ranks         = 112
	lowRanks      = 80
	ranksToDouble = 4
	rankBits      = 21             // those below the exponent and the two that follow it
	lowestFloat   = (127 + 6) << 2 // the rank of 64 bytes is 0
)

func rankOf(use float64) float64 {
	return clamp(float64(math.Float32bits(float32(use)))/(1<<rankBits)-lowestFloat, -lowRanks, ranks)
}

func wholeRank(use float64) int8 {
	return int8(max(-lowRanks, min(int(math.Float32bits(float32(use))>>rankBits)-lowestFloat, ranks-1)))
}

func useAt(rank float64) float64 {
	return float64(math.Float32frombits(uint32((rank + lowestFloat) * (1 << rankBits))))
}

// histogram holds bytes by rank, from the lowest.
type histogram [lowRanks + ranks]float64

// add takes a Forward's ranks. Those below 0 are also counted at 0, where release 0.3.0 looks for them.
func (h *histogram) add(byRank, below []uint32) {
	for rank, bytes := range byRank[:min(len(byRank), ranks)] {
		h[lowRanks+rank] += float64(bytes)
	}
	for i, bytes := range below[:min(len(below), lowRanks)] {
		h[lowRanks-1-i] += float64(bytes)
		h[lowRanks] = max(h[lowRanks]-float64(bytes), 0)
	}
}

func (h *histogram) fade(part float64) {
	for rank := range h {
		h[rank] *= part
	}
}

func (h *histogram) total() (sum float64) {
	for _, bytes := range h {
		sum += bytes
	}
	return sum
}

// cut returns the rank below which lies a part of the bytes. For all of them, it is above every rank.
func (h *histogram) cut(part float64) float64 {
	left := part * h.total()
	for rank, bytes := range h {
		if part < 1 && left < bytes {
			return float64(rank-lowRanks) + left/bytes
		}
		left -= bytes
	}
	return ranks
}
