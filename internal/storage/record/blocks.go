package record

import "math"

const (
	// blockBits is about what a block's header and its Huffman table take.
	blockBits = 200
	// A shorter part is taken with the next, which bounds the work for each byte.
	leastPartBytes = 16
)

// blockEnds says where to end the blocks of a frame, each of which gets its own table.
// It joins neighbouring parts whose bytes are too alike, or too few, to pay for one each.
func blockEnds(data []byte, partEnds []int) (ends []int) {
	var block [256]int32
	blockStart, start := 0, 0
	for _, end := range partEnds {
		if end-start < leastPartBytes && end < len(data) {
			continue
		}
		var part [256]int32
		for _, c := range data[start:end] {
			part[c]++
		}
		// This is the entropy of the two together, less that of each.
		lostBits := growth(int32(start-blockStart), int32(end-start))
		for c, count := range &part {
			if count > 0 {
				lostBits -= growth(block[c], count)
				block[c] += count
			}
		}
		if lostBits > blockBits {
			ends, block, blockStart = append(ends, start), part, start
		}
		start = end
	}
	return append(ends, start)
}

func growth(a, b int32) float32 { return timesLog(a+b) - timesLog(a) - timesLog(b) }

// timesLog is n × log₂ n.
func timesLog(n int32) float32 {
	if int(n) < len(smallTimesLog) {
		return smallTimesLog[n]
	}
	return float32(float64(n) * math.Log2(float64(n)))
}

var smallTimesLog = func() (table [2048]float32) {
	for n := 1; n < len(table); n++ {
		table[n] = float32(float64(n) * math.Log2(float64(n)))
	}
	return table
}()
