package reader

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// TrimMark returns where a trim through a position ends, rounded down to the end of a batch. It takes
// no command that follows that, since a backup through the batch may lack it.
// It may read the disk.
func (r *Reader) TrimMark(position uint64) (*wire.Mark, error) {
	last := r.Committed()
	if position > last {
		return nil, api.Errorf(api.Rejected, "the log ends at position %d", last)
	}
	if position < r.First() {
		return &wire.Mark{}, nil
	}
	index, err := r.log.IndexOf(position)
	var mark record.Mark
	if err == nil {
		mark, err = r.log.MarkAt(index)
	}
	if err == nil && mark.Position > position {
		if mark, err = r.log.MarkAt(index - 1); err == nil {
			return r.TrimMark(mark.Position)
		}
	}
	if err != nil {
		return nil, api.Errorf(api.Repairing, "finding position %d: %v", position, err)
	}
	return wire.MarkOf(mark), nil
}
