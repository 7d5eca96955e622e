package node

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// archiveWait is short, since a bucket that is away must not stop the cluster.
const archiveWait = 2 * time.Second

// archiveEnd is what the archive has shown since the validator last had a leader.
// It is outside every snapshot, so it can contradict disks that have all gone back together.
type archiveEnd struct {
	askedAt  time.Time
	answered bool
	mark     record.Mark
}

// awaitsArchive asks the archive at its first call.
func (n *Node) awaitsArchive(now time.Time) bool {
	end, cluster := &n.archiveEnd, n.State.Cluster()
	if cluster.Archive == nil || n.options.AskArchive == nil {
		return false
	}
	if end.askedAt.IsZero() {
		end.askedAt = now
		n.options.AskArchive(cluster)
	}
	return !end.answered && now.Sub(end.askedAt) < archiveWait
}

// OnArchiveEnd takes the answer to Options.AskArchive.
func (n *Node) OnArchiveEnd(mark record.Mark) {
	n.archiveEnd.answered, n.archiveEnd.mark = true, mark
}

// lostCommit is an entry that the marker or the archive shows to have committed, if the folder lacks it.
func (n *Node) lostCommit() *wire.Mark {
	known := n.archiveEnd.mark
	if was := n.options.Marker.Place(); wire.CompareEnds(was.Commit, known) > 0 && was.History == historyOf(n.State.Cluster()) {
		known = was.Commit
	}
	if wire.CompareEnds(known, n.log.Last()) <= 0 {
		return nil
	}
	return wire.MarkOf(known)
}
