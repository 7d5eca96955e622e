package state

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	maxMembers = 32
	// maxRemoved bounds the names that are remembered as removed. The oldest go first.
	maxRemoved = 1024
)

// Founding is what a new log is made from.
type Founding struct {
	api.Found
	LogID       api.LogID
	IndexKey    [32]byte
	Members     []*wire.Member // each with its voter's ID
	TokenSHA256 []byte
	Level       record.Level // zero means the newest
}

// Found returns the state of a log that has no entries.
func Found(f Founding) (Snapshot, error) {
	cluster := &wire.Cluster{
		LogId: f.LogID[:], Epoch: 1, Lab: f.Lab, IndexKey: f.IndexKey[:],
		Signatures:      string(cmp.Or(f.Signatures, api.Ed25519)),
		Roster:          &wire.Roster{Members: slices.SortedFunc(slices.Values(f.Members), byName)},
		RaisedLevel:     uint32(cmp.Or(f.Level, record.NewestLevel)),
		Conf:            &raftpb.ConfState{},
		Tokens:          []*wire.Token{{Name: "founder", Role: string(api.RoleAdmin), Sha256: f.TokenSHA256}},
		MaxBacklog:      cmp.Or(f.Bound.MaxBacklog, api.DefaultMaxBacklog),
		MaxBacklogBytes: cmp.Or(f.Bound.MaxBacklogBytes, api.DefaultMaxBacklogBytes),
	}
	cluster.ForgetsIds = cluster.Level() >= record.Level3
	if cluster.Level() >= record.Level4 {
		rememberByDefault(cluster)
	}
	for _, m := range cluster.Roster.Members {
		cluster.Conf.Voters = append(cluster.Conf.Voters, m.Voter)
	}
	return Snapshot{Checkpoint: checkpointOf(0, cluster)}, checkBound(cluster)
}

func byName(a, b *wire.Member) int { return cmp.Compare(a.Name, b.Name) }

// Ceiling is each member's fixed part of the bound.
func Ceiling(c *wire.Cluster) record.Amount {
	members := int64(len(c.Roster.Members))
	return record.Amount{Writes: c.MaxBacklog / members, Bytes: c.MaxBacklogBytes / members}
}

func checkBound(c *wire.Cluster) error {
	members := len(c.Roster.Members)
	if ceiling := Ceiling(c); ceiling.Writes < 1 || ceiling.Bytes < int64(record.MaxBytes) {
		return api.Errorf(api.Rejected,
			"the bound must hold one largest write for each of %d validators: max_backlog at least %d, and max_backlog_bytes at least %d",
			members, members, members*record.MaxBytes)
	}
	return nil
}

func addMember(draft *wire.Cluster, r *api.AddValidator) (api.CommandResult, error) {
	noteSize(draft)
	roster, replica := draft.Roster, valueOr(r.Replica, false)
	if m := roster.Member(r.Name); m != nil {
		if r.Replica == nil && draft.Level() >= record.Level2 {
			replica = m.Replica
		}
		if m.Voter != 0 && replica {
			return reject("%s votes; remove it before adding it as a replica", r.Name)
		}
		m.Address, m.Region, m.Replica, m.Leaving = r.Address, cmp.Or(r.Region, m.Region), replica, false
		return done("%s is listed at %s", r.Name, r.Address)
	}
	if len(roster.Members) == maxMembers {
		return reject("there are %d validators and replicas, which is the limit", maxMembers)
	}
	added := &wire.Member{Name: r.Name, Address: r.Address, Region: r.Region, Replica: replica}
	if i := slices.IndexFunc(draft.Former, func(m *wire.Member) bool { return m.Name == r.Name }); i >= 0 {
		added.CertifiedFrom = draft.Former[i].CertifiedFrom
	}
	roster.Members = append(roster.Members, added)
	slices.SortFunc(roster.Members, byName)
	if err := checkBound(draft); err != nil {
		return api.CommandResult{}, err
	}
	if !replica && NeedsEpochToGrow(draft) {
		return done("%s is listed at %s. So many can vote only in a new epoch, or old snapshots could pass for the cluster. "+
			"List every newcomer, and then run `weir validator grow`", r.Name, r.Address)
	}
	return done("%s is listed at %s, and joins once it runs with an empty folder", r.Name, r.Address)
}

// noteRemoved brings the removed names up to date with the roster, which held earlier before it changed.
// A name that is listed again stays among them until it has joined.
func noteRemoved(draft *wire.Cluster, earlier []*wire.Member) {
	if draft.Level() < record.Level2 {
		return
	}
	for _, m := range earlier {
		if draft.Roster.Member(m.Name) == nil {
			draft.Removed = append(slices.DeleteFunc(draft.Removed, func(name string) bool { return name == m.Name }), m.Name)
			draft.PassIsNew = false
		}
	}
	draft.Removed = slices.DeleteFunc(draft.Removed, func(name string) bool {
		m := draft.Roster.Member(name)
		return m.GetVoter() != 0 || m.GetLearner() != 0
	})
	draft.Removed = draft.Removed[max(0, len(draft.Removed)-maxRemoved):]
}

// noteFormer keeps a removed name's certificates void if it returns, and forgets the names that are no longer removed.
func noteFormer(draft *wire.Cluster, name string, certifiedFrom int64) {
	draft.Former = slices.DeleteFunc(draft.Former, func(m *wire.Member) bool { return m.Name == name || !slices.Contains(draft.Removed, m.Name) })
	if certifiedFrom != 0 {
		draft.Former = append(draft.Former, &wire.Member{Name: name, CertifiedFrom: certifiedFrom})
	}
}

// Returning reports whether a member's name was once removed, and has not joined since.
func Returning(c *wire.Cluster, name string) bool {
	return c.GetRoster().Member(name) != nil && slices.Contains(c.Removed, name)
}

func markLeaving(draft *wire.Cluster, name string) (api.CommandResult, error) {
	m := draft.Roster.Member(name)
	if m == nil {
		return reject("no validator is named %q", name)
	}
	noteSize(draft)
	m.Leaving = true
	if !slices.ContainsFunc(draft.Roster.Members, func(m *wire.Member) bool { return m.Voter != 0 && !m.Leaving }) {
		return reject("%s is the last voter", name)
	}
	if AwaitsEpochToLeave(draft, m, 0) {
		return done("%s can leave only in a new epoch, or old snapshots could pass for the cluster. Run `weir validator grow`", name)
	}
	return done("%s leaves as soon as the others have a healthy majority without it", name)
}

// ConfChange returns the Raft proposal for one step of a member's life.
func ConfChange(step wire.MemberChange_Step, m *wire.Member, learner uint64, certifiedFrom int64, lagging uint32) (*raftpb.ConfChangeV2, error) {
	change := &raftpb.ConfChangeV2{}
	add := func(kind raftpb.ConfChangeType, id uint64) {
		if id != 0 {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)})
		}
	}
	switch step {
	case wire.MemberChange_ADD_LEARNER:
		add(raftpb.ConfChangeAddLearnerNode, learner)
	case wire.MemberChange_DROP_LEARNER:
		add(raftpb.ConfChangeRemoveNode, learner)
	case wire.MemberChange_PROMOTE:
		add(raftpb.ConfChangeAddNode, learner)
		add(raftpb.ConfChangeRemoveNode, m.Voter)
	case wire.MemberChange_REMOVE:
		add(raftpb.ConfChangeRemoveNode, m.Voter)
	}
	if len(change.Changes) == 0 {
		// To Raft an empty change ends a joint configuration, and node 0 is a no-op.
		change.Changes = []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeRemoveNode.Enum()}}
	}
	var err error
	change.Context, err = proto.Marshal(&wire.MemberChange{Step: step, Name: m.Name, RaftId: learner, Replaces: m.Voter, CertifiedFrom: certifiedFrom, Lagging: lagging})
	return change, err
}

// applyConfChange keeps the roster and Raft's configuration in step. It works
// the latter out itself, since replay runs before there is a Raft node.
func (s *State) applyConfChange(data []byte) (Applied, error) {
	var change raftpb.ConfChangeV2
	var member wire.MemberChange
	if err := cmp.Or(proto.Unmarshal(data, &change), unmarshalWhole(change.Context, &member)); err != nil {
		return Applied{}, fmt.Errorf("entry %d: %w; a newer release may have written it", s.index, err)
	}
	if _, known := wire.MemberChange_Step_name[int32(member.Step)]; !known {
		return Applied{}, fmt.Errorf("entry %d changes a member in an unknown way; a newer release may have written it", s.index)
	}
	draft := s.draft()
	noteSize(draft)
	if !change.LeaveJoint() && !changeRoster(draft.Roster, &member) {
		return Applied{}, nil
	}
	var err error
	if draft.Conf, err = nextConf(draft.Conf, &change); err != nil {
		return Applied{Err: err}, nil //nolint:nilerr // it fails on every validator alike, and changes nothing
	}
	if member.Step == wire.MemberChange_REMOVE && !s.Cluster().Roster.Member(member.Name).Replica {
		noteRemoval(draft, &member)
	}
	draft.Roster.Index = s.index
	noteRemoved(draft, s.Cluster().Roster.Members)
	if member.Step == wire.MemberChange_REMOVE && draft.Level() >= record.Level6 {
		noteFormer(draft, member.Name, max(member.CertifiedFrom, s.Cluster().Roster.Member(member.Name).CertifiedFrom))
	}
	draft.Regrowing = draft.Regrowing && !regrown(draft.Roster)
	s.cluster.Store(draft)
	return Applied{ConfChange: &change}, nil
}

// changeRoster reports false if the member is no longer as the proposer saw it.
func changeRoster(roster *wire.Roster, c *wire.MemberChange) bool {
	m := roster.Member(c.Name)
	if m == nil || m.Voter != c.Replaces {
		return false
	}
	switch {
	case c.Step == wire.MemberChange_ADD_LEARNER && m.Learner == 0:
		m.Learner, m.CertifiedFrom = c.RaftId, max(m.CertifiedFrom, c.CertifiedFrom)
	case c.Step == wire.MemberChange_DROP_LEARNER && m.Learner == c.RaftId:
		m.Learner = 0
	case c.Step == wire.MemberChange_PROMOTE && m.Learner == c.RaftId && !m.Replica:
		m.Voter, m.Learner = m.Learner, 0
	case c.Step == wire.MemberChange_REMOVE && m.Learner == 0 && m.Leaving:
		roster.Members = slices.DeleteFunc(roster.Members, func(other *wire.Member) bool { return other == m })
	default:
		return false
	}
	return true
}

func regrown(roster *wire.Roster) bool { return roster.Voters() > roster.Validators()/2 }

func nextConf(conf *raftpb.ConfState, change *raftpb.ConfChangeV2) (*raftpb.ConfState, error) {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	next := &changer.Tracker
	var err error
	if next.Config, next.Progress, err = confchange.Restore(changer, conf); err != nil {
		return nil, err
	}
	if autoLeave, joint := change.EnterJoint(); joint {
		next.Config, next.Progress, err = changer.EnterJoint(autoLeave, change.Changes...)
	} else if change.LeaveJoint() {
		next.Config, next.Progress, err = changer.LeaveJoint()
	} else {
		next.Config, next.Progress, err = changer.Simple(change.Changes...)
	}
	return next.ConfState(), err
}
