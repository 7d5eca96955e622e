package node

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// archiveWait is short, since a bucket that is away must not stop the cluster. An operator can wait longer.
	archiveWait, vouchArchiveWait = 2 * time.Second, 12 * time.Second
	// archiveEndLasts is how long an answer speaks for a new vouch.
	archiveEndLasts = 3 * time.Second
)

// archiveEnd is what the archive has shown since the validator last had a leader.
// It is outside every snapshot, so it can contradict disks that have all gone back together.
type archiveEnd struct {
	askedAt, usedAt time.Time
	answered        bool
	trouble         error
	// These are as archive.LastCommitted returns them.
	committed, furthest record.Mark
}

// awaitsArchive asks the archive at its first call.
func (n *Node) awaitsArchive(now time.Time, wait time.Duration) bool {
	end, cluster := &n.archiveEnd, n.State.Cluster()
	if cluster.Archive == nil || n.options.AskArchive == nil {
		return false
	}
	if end.askedAt.IsZero() {
		end.askedAt, end.answered, end.trouble = now, false, errors.New("it did not answer")
		n.options.AskArchive(cluster)
	}
	return !end.answered && now.Sub(end.askedAt) < wait
}

// OnArchiveEnd takes the answer to Options.AskArchive.
func (n *Node) OnArchiveEnd(committed, furthest record.Mark, err error) {
	if n.archiveEnd.answered, n.archiveEnd.trouble = true, err; err == nil {
		n.archiveEnd.committed, n.archiveEnd.furthest = committed, furthest
	}
}

// vouchAwaitsArchive asks anew for each command, which repeats its request until it ends.
func (n *Node) vouchAwaitsArchive(now time.Time) bool {
	end := &n.archiveEnd
	if now.Sub(end.usedAt) > archiveEndLasts {
		end.askedAt = time.Time{}
	}
	end.usedAt = now
	return n.awaitsArchive(now, vouchArchiveWait)
}

func (n *Node) archiveTag() uint64 {
	archive := n.State.Cluster().GetArchive()
	if archive == nil {
		return 0
	}
	sum := sha256.Sum256([]byte(archive.Location))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// knowsOfLaterArchive names the member that has applied the most, if that has an archive which this validator cannot ask.
func (n *Node) knowsOfLaterArchive(now time.Time) (name string) {
	furthest := n.applied
	for _, p := range n.peers.Members(now) {
		if applied := p.Pulse.Applied.Value(); wire.CompareEnds(applied, furthest) > 0 {
			if furthest, name = applied, ""; p.Pulse.ArchiveTag != 0 && p.Pulse.ArchiveTag != n.archiveTag() {
				name = p.Name
			}
		}
	}
	return name
}

// lostCommit is an entry that the marker or the archive shows to have committed, if the folder lacks it.
func (n *Node) lostCommit() *wire.Mark {
	if n.votes() && n.outlivedByRestore(n.State.Cluster()) { // one that is still joining has its state from the others
		return &wire.Mark{Term: math.MaxUint64} // no log of this epoch holds that one's commits
	}
	known := n.archiveEnd.committed
	if was := n.options.Marker.Place(); wire.CompareEnds(was.Commit, known) > 0 && was.History == historyOf(n.State.Cluster()) {
		known = was.Commit
	}
	if wire.CompareEnds(known, n.log.Last()) <= 0 {
		return nil
	}
	return wire.MarkOf(known)
}
