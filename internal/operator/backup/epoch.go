package backup

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// mayFollow reports whether a backup that ends at a mark in an epoch may go on in a cluster's. Every epoch since must have
// begun inside the log, and after the mark's term. The cluster's entry there is then the same if its term is, which each run checks.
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
