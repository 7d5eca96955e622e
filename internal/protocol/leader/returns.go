package leader

import (
	"encoding/binary"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// checkReturn lets a removed name be used again only while every voter can hear of that.
// One that missed it would go on ignoring the name, even if it needed that vote.
func (v *View) checkReturn(name string) error {
	if !slices.Contains(v.Cluster.Removed, name) || state.Returning(v.Cluster, name) {
		return nil
	}
	for _, m := range v.Cluster.Roster.Members {
		if p := v.peer(m.Name); m.Voter != 0 && m.Name != v.Name && (p == nil || !p.Current) {
			return api.Errorf(api.Rejected, "%s was once removed, and %s is not current, so it would go on ignoring that name: bring it back first, or use a new name", name, m.Name)
		}
	}
	return nil
}

// returns holds, for each removed name that is listed again, the members that have been seen to store that.
// A voter can die between checkReturn and the commit, so the name does not join until every voter has.
type returns map[string]map[string]bool

func (r returns) note(v *View) {
	for _, m := range v.Cluster.Roster.Members {
		if !state.Returning(v.Cluster, m.Name) {
			continue
		}
		if r[m.Name] == nil {
			r[m.Name] = map[string]bool{}
		}
		r[m.Name][v.Name] = r[m.Name][v.Name] || !v.MembersUnsaved
		for _, p := range v.Peers {
			if p.Applied.GetIndex() >= v.Cluster.Roster.Index && !p.MembersUnsaved {
				r[m.Name][p.Name] = true
			}
		}
	}
}

// mayBeIgnored reports whether some voter may still take a member's name for removed.
func (r returns) mayBeIgnored(v *View, name string) bool {
	return state.Returning(v.Cluster, name) &&
		slices.ContainsFunc(v.Cluster.Roster.Members, func(m *wire.Member) bool { return m.Voter != 0 && !r[name][m.Name] })
}

// certifiedFrom voids the certificate with which a name leaves, and those from before the one with which it returns.
func (v *View) certifiedFrom(step wire.MemberChange_Step, m *wire.Member) int64 {
	switch linked, newest := v.Certified(m.Name); {
	case step == wire.MemberChange_REMOVE && newest != 0:
		return newest + 1
	case step == wire.MemberChange_ADD_LEARNER && state.Returning(v.Cluster, m.Name):
		return linked
	}
	return 0
}

func (l *Leader) proposePass() (index uint64) {
	secret := binary.LittleEndian.AppendUint64(nil, l.options.Random.Uint64())
	index, _ = l.propose(&wire.Command{NewPass: binary.LittleEndian.AppendUint64(secret, l.options.Random.Uint64())})
	return index
}
