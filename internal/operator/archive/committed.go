package archive

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
)

const lastCommittedWait = 10 * time.Second

// LastCommitted is the last entry that the archive shows a cluster to have committed in its present epoch, or in one that
// a vouch began from that. It is zero if there is none. A restore does not count, since the cluster that it left may be meant to go on.
func LastCommitted(ctx context.Context, cluster *wire.Cluster) (record.Mark, error) {
	ctx, cancel := context.WithTimeout(ctx, lastCommittedWait)
	defer cancel()
	b, err := bucket.Open(cluster.Archive.Location)
	if err != nil {
		return record.Mark{}, err
	}
	names, err := Manifests(ctx, b, 1)
	if err != nil {
		return record.Mark{}, err
	}
	read := func(name string) (*Manifest, error) {
		m, err := Describe(ctx, b, name)
		if err != nil {
			return nil, err
		}
		return m, m.authenticate(cluster.IndexKey)
	}
	m, err := read(names[0])
	var next *Manifest
	for err == nil && m.Epoch != cluster.Epoch {
		if !slices.ContainsFunc(m.Earlier, func(e EarlierEpoch) bool { return e.Epoch == cluster.Epoch }) {
			return record.Mark{}, nil
		}
		next = m
		m, err = read(m.Earlier[len(m.Earlier)-1].Manifest)
	}
	switch {
	case err != nil:
		return record.Mark{}, err
	case next != nil && next.End.Term > m.End.Term+state.EpochTerms/2:
		return record.Mark(next.End), nil
	}
	return record.Mark(m.End), nil
}
