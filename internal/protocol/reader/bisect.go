package reader

import (
	"cmp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
)

// bisect passes over records that the index of times lacks, as in a folder that an earlier release
// wrote. It returns the first position from low on that may be in a range, or else high+1.
func (r *Reader) bisect(low, high uint64, within api.Range) (uint64, error) {
	if within.IsZero() || low <= r.state.Disorder().GetThrough() {
		return low, nil
	}
	earliest, latest := within.Milliseconds()
	switch d, err := r.describe(low); {
	case err != nil || !d.Date.Known || earliest <= d.Date.UnixMilli && d.Date.UnixMilli <= latest:
		return low, err
	case d.Date.UnixMilli > latest:
		return high + 1, nil
	}
	for probe, end := high, high; low <= high; probe = low + (high-low)/2 {
		// Only a read that gets as far as a damaged batch need fail for it.
		if d, err := r.describe(probe); err == nil && d.Date.Known && d.Date.UnixMilli < earliest {
			low = min(d.Last(), end) + 1
		} else {
			high = cmp.Or(d.First, probe) - 1
		}
	}
	return low, nil
}

// describe returns the header of the batch that holds a position.
func (r *Reader) describe(position uint64) (d record.Description, err error) {
	err = r.batches.Walk(position, position, func(batch *record.Batch) (uint64, error) {
		d = batch.Description
		return batches.GoOn, nil
	})
	return d, err
}
