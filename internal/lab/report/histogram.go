package report

import (
	"encoding/json"
	"errors"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"
)

// precision gives each power of two 64 buckets, so a bucket spans at most 1.6%.
const precision = 6

// Histogram counts values in log-linear buckets, and holds only the range in
// use: a run keeps several for each second. The zero value is empty.
type Histogram struct {
	First  int
	Counts []uint64
}

func bucketOf(value uint64) int {
	shift := max(bits.Len64(value)-precision-1, 0)
	return shift<<precision + int(value>>shift)
}

// bucketTop is the largest value in a bucket.
func bucketTop(bucket int) uint64 {
	shift := max(bucket>>precision-1, 0)
	return uint64(bucket-shift<<precision+1)<<shift - 1
}

// Add counts one value.
func (h *Histogram) Add(value uint64) { h.add(bucketOf(value), 1) }

// AddWait counts a duration, in microseconds.
func (h *Histogram) AddWait(wait time.Duration) { h.Add(uint64(max(wait.Microseconds(), 0))) }

// blurred returns a copy with so many bits less precision, whose values are rounded up.
func (h *Histogram) blurred(bits int) (copied Histogram) {
	for i, count := range h.Counts {
		copied.add((h.First+i)|(1<<bits-1), count)
	}
	return copied
}

// MarshalJSON gives the first bucket, the step to the next that may be in use, and the counts at those.
func (h Histogram) MarshalJSON() ([]byte, error) {
	offsets := 1 << precision
	for i, count := range h.Counts {
		if count > 0 {
			offsets |= i
		}
	}
	step := offsets & -offsets
	numbers := []uint64{uint64(h.First), uint64(step)}
	for i := 0; i < len(h.Counts); i += step {
		numbers = append(numbers, h.Counts[i])
	}
	return json.Marshal(numbers)
}

// UnmarshalJSON undoes MarshalJSON.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	const buckets = 64 << precision
	var numbers []uint64
	if err := json.Unmarshal(text, &numbers); err != nil {
		return err
	}
	if len(numbers) < 2 || max(numbers[0], numbers[1]) > buckets || numbers[0]+numbers[1]*uint64(len(numbers)-2) > buckets {
		return errors.New("a histogram is out of range")
	}
	for i, count := range numbers[2:] {
		h.add(int(numbers[0])+i*int(numbers[1]), count)
	}
	return nil
}

func (h *Histogram) add(bucket int, count uint64) {
	if i := bucket - h.First; uint(i) < uint(len(h.Counts)) {
		h.Counts[i] += count
		return
	}
	if len(h.Counts) == 0 {
		h.First = bucket
	}
	if bucket < h.First {
		h.Counts = slices.Insert(h.Counts, 0, make([]uint64, h.First-bucket)...)
		h.First = bucket
	}
	if missing := bucket - h.First + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]uint64, missing)...)
	}
	h.Counts[bucket-h.First] += count
}

// Merge adds all of other's values.
func (h *Histogram) Merge(other *Histogram) {
	for i, count := range other.Counts {
		h.add(other.First+i, count)
	}
}

// buckets yields each bucket's largest value and its count, in rising order.
func (h *Histogram) buckets() iter.Seq2[float64, float64] {
	return func(yield func(value, count float64) bool) {
		for i, count := range h.Counts {
			if count > 0 && !yield(float64(bucketTop(h.First+i)), float64(count)) {
				return
			}
		}
	}
}

// below counts the values under a limit.
func (h *Histogram) below(limit float64) (total float64) {
	for value, count := range h.buckets() {
		if value < limit {
			total += count
		}
	}
	return total
}

// Millis returns a quantile of the waits, rounded up to its bucket's top, or
// nil if there are none.
func (h *Histogram) Millis(quantile float64) *float64 {
	rank := math.Ceil(quantile * h.below(math.Inf(1)))
	for value, count := range h.buckets() {
		if rank -= count; rank <= 0 {
			return new(value / 1000)
		}
	}
	return nil
}
