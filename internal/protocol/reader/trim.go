package reader

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// TrimMark returns where a trim through a position ends, rounded down to the end of a batch. It takes
// the commands that follow that only at the log's end, and if no backup may lack them.
// It may read the disk.
func (r *Reader) TrimMark(position uint64) (*wire.Mark, error) {
	cluster, end := r.state.Cluster(), r.applied.Load().Mark
	mark, err := r.batchEnd(position)
	from := mark.Value()
	if position == cluster.GetTrim().GetPosition() {
		from = cluster.GetTrim().Value()
	}
	if err == nil && state.MayTrimBare(cluster, from, end) {
		return wire.MarkOf(end), nil
	}
	return mark, err
}

func (r *Reader) batchEnd(position uint64) (*wire.Mark, error) {
	last := r.Committed()
	if position > last {
		return nil, api.Errorf(api.Rejected, "the log ends at position %d", last)
	}
	if position < r.First() {
		return &wire.Mark{}, nil
	}
	mark, err := r.log.BatchEnd(position)
	if err != nil {
		return nil, api.Errorf(api.Repairing, "finding position %d: %v", position, err)
	} else if mark.Position < r.First() {
		return &wire.Mark{}, nil
	}
	return wire.MarkOf(mark), nil
}
