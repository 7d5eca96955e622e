package backup

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// mayFollow reports whether a backup that ends at a mark in an epoch may go on in a cluster's. Every epoch since must have
// begun inside the log, and after the mark's term. The cluster's entry there is then the same if its term is, which checkJoin sees to.
func mayFollow(cluster *wire.Cluster, epoch uint64, end record.Mark) bool {
	for _, r := range slices.Backward(cluster.Recoveries) {
		if !r.InLog || end.Term > r.LastTerm || end.Position > r.LastPosition {
			return false
		}
		if r.FromEpoch == epoch {
			return true
		}
	}
	return false
}

// trimmedAtOtherEntry reports whether a log that starts just after a mark had another entry there.
func trimmedAtOtherEntry(err error, end record.Mark) bool {
	gap, ok := errors.AsType[*gapError](err)
	return ok && gap.Oldest.Index == end.Index && gap.Oldest.Value() != end
}
