package archive

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
)

const lastCommittedWait = 10 * time.Second

// LastCommitted is the last entry that the archive shows a cluster to have committed in its present epoch, or in one that
// a vouch or a growth began from that. It is zero if there is none. A restore does not count, since the cluster that it left may be meant to go on.
//
// A new epoch would take the archive over, so it must also reckon with the records of such a restore. For that there is furthest.
func LastCommitted(ctx context.Context, open bucket.Opener, cluster *wire.Cluster) (committed, furthest record.Mark, err error) {
	ctx, cancel := context.WithTimeout(ctx, lastCommittedWait)
	defer cancel()
	b, err := open(cluster.Archive.Location)
	if err != nil {
		return committed, furthest, err
	}
	names, err := Manifests(ctx, b, 1)
	if err != nil {
		return committed, furthest, err
	}
	// next is the last manifest of the epoch after m's, and other the end of the newest epoch that has records of its own.
	var next *Manifest
	var other Mark
	for name := names[0]; ; name = next.Earlier[len(next.Earlier)-1].Manifest {
		m, err := Describe(ctx, b, name)
		if err == nil {
			err = m.authenticate(cluster.IndexKey)
		}
		switch {
		case err != nil && other == Mark{}:
			return committed, furthest, err
		case err != nil || m.precedes(cluster):
			return committed, beyondAll(other), nil
		case m.Epoch == cluster.Epoch:
			if committed = record.Mark(m.End); next != nil && leaps(m.End, next.End) {
				committed = record.Mark(next.End)
			}
			if leaps(m.End, other) { // a folder may hold those entries, and not know yet that they have committed
				return committed, record.Mark(other), nil
			}
			return committed, cmp.Or(beyondAll(other), committed), nil
		case len(m.Earlier) == 0:
			return committed, beyondAll(cmp.Or(other, m.End)), nil
		case m.End.Position > m.Earlier[len(m.Earlier)-1].KeptThrough:
			other = cmp.Or(other, m.End)
		}
		next = m
	}
}

// precedes reports whether a cluster descends from the manifest's epoch, and had archived nothing by then. Whatever it lacks of that was given up.
func (m *Manifest) precedes(cluster *wire.Cluster) bool {
	return m.Epoch != cluster.Epoch && !slices.ContainsFunc(m.Earlier, func(e EarlierEpoch) bool { return e.Epoch == cluster.Epoch }) &&
		slices.ContainsFunc(cluster.Recoveries, func(r *wire.Recovery) bool { return r.FromEpoch == m.Epoch })
}

// leaps reports whether a vouch or a growth lies between two entries.
func leaps(from, to Mark) bool { return to.Term > from.Term+state.EpochTerms/2 }

// beyondAll puts an entry of another branch, if there is one, after the end of any log. Their terms say nothing of each other.
func beyondAll(end Mark) record.Mark {
	if end.Position == 0 {
		return record.Mark{}
	}
	return record.Mark{Index: end.Index, Term: math.MaxUint64, Position: end.Position}
}
