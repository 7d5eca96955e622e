package state

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Forcing is what a forced recovery changes.
type Forcing struct {
	// Index is the entry with which the new epoch begins.
	Index, Epoch uint64
	// End is the last position before that entry, and KeptThrough the last that is surely unchanged.
	End, KeptThrough uint64
	// EndTerm is the term of the last entry before it, or zero if the log is not kept whole.
	EndTerm uint64
	// Members has one voter, the validator that is being recovered.
	Members []*wire.Member
}

// Force returns the state with which a new epoch begins.
func (s Snapshot) Force(f Forcing) (Snapshot, error) {
	cluster := proto.CloneOf(s.Checkpoint.Cluster)
	child := &wire.Recovery{Epoch: f.Epoch, KeptThrough: f.KeptThrough, Cut: f.End == f.KeptThrough}
	if f.EndTerm != 0 {
		child.LastTerm, child.LastPosition = f.EndTerm, f.End
	}
	descend(cluster, child)
	cluster.PastCommands = nil // the members and tokens that their answers speak of are replaced
	cluster.Roster = &wire.Roster{Index: f.Index, Members: slices.SortedFunc(slices.Values(f.Members), byName), Preferred: cluster.Roster.Preferred}
	noteRemoved(cluster, s.Checkpoint.Cluster.Roster.Members)
	noteDropped(cluster, s.Checkpoint.Cluster)
	cluster.Conf = &raftpb.ConfState{}
	for _, m := range f.Members {
		m.CertifiedFrom = 0 // another site has certificates of its own, which may be older
		if was := s.Checkpoint.Cluster.Roster.Member(m.Name); was.GetAddress() == m.Address {
			m.CertifiedFrom = was.GetCertifiedFrom()
		}
		if m.Recovered = !m.Replica; m.Voter != 0 {
			cluster.Conf.Voters = append(cluster.Conf.Voters, m.Voter)
		}
	}
	cluster.Regrowing = !regrown(cluster.Roster)

	// The state may be ahead of the log. Nothing in it may name an index that
	// the new epoch will give to another entry, and readers must be able to go back to KeptThrough.
	if cluster.Trim.GetIndex() >= f.Index || cluster.Trim.GetPosition() > f.KeptThrough {
		MoveTrimBack(cluster, nil, 0)
	}
	forced := Snapshot{Checkpoint: checkpointOf(f.Index, cluster)}
	forced.Checkpoint.Consumers = Consumers(s.Checkpoint.Consumers).stopped(cluster.Level(), f.KeptThrough)
	forced.Checkpoint.Deadlines = withoutFloors(s.Checkpoint.Deadlines)
	cutDates(forced.Checkpoint, s.Checkpoint, f.End)
	for _, page := range s.Pages {
		page = new(*page)
		page.Version, page.limitsOnlySince = min(page.Version, f.Index), 0
		forced.Pages = append(forced.Pages, page)
		forced.Checkpoint.PageVersions = append(forced.Checkpoint.PageVersions, page.Version)
	}
	return forced, checkBound(cluster)
}

// noteDropped keeps the names that an earlier recovery left out, if no majority has ever joined that one.
func noteDropped(draft, was *wire.Cluster) {
	draft.Dropped = slices.DeleteFunc(slices.Clone(draft.Removed), func(name string) bool {
		if m := was.Roster.Member(name); m != nil {
			return m.Leaving
		}
		return !AwaitsRejoins(was) || !slices.Contains(was.Dropped, name)
	})
}

// WithRevokedGateway registers a gateway that can never write, and returns its number.
// The result shares no Cluster with s, and is good only for a Force.
func (s Snapshot) WithRevokedGateway(name string, publicKey []byte) (Snapshot, uint32, error) {
	var next State
	next.Restore(s)
	next.cluster.Store(next.draft())
	if _, err := next.register([]api.NewGateway{{Name: name, PublicKey: publicKey}}, math.MaxInt); err != nil {
		return Snapshot{}, 0, err
	}
	_, err := next.changeGateway(name, (*Gateway).revoke)
	return next.Snapshot(), next.Gateways.ByName(name).Number, err
}
