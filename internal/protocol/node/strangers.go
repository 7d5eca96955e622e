package node

import (
	"maps"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/voting"
	"github.com/weirlog/weir/internal/storage/record"
)

// A stranger is a configured peer that the folder does not list. It may have joined in a time that a majority
// of the listed voters have forgotten, so a unanimous election may have to wait for it.

// outsiders is the strangers that the validator has seen, while it was current, to be no members.
// That the configuration lists those is no sign that the folder is older than the configuration.
type outsiders struct {
	configured []string // sorted
	saved      []string
}

// OnConfiguredPeers takes the peers that the configuration lists now, which the next start will find.
func (n *Node) OnConfiguredPeers(peers map[string]string) {
	n.outsiders.configured = slices.Sorted(maps.Keys(peers))
}

func (n *Node) noteOutsiders() {
	if !n.Current() || !n.running() || !n.proved() {
		return
	}
	if names := n.strangers(); !slices.Equal(names, n.outsiders.saved) {
		n.outsiders.saved = names
		n.saveLocal()
	}
}

func (n *Node) strangers() (names []string) {
	for _, name := range n.outsiders.configured {
		if n.isStranger(name) {
			names = append(names, name)
		}
	}
	return names
}

// isStranger is true of a removed name too, since that can return.
func (n *Node) isStranger(name string) bool {
	return name != n.options.Name && n.State.Cluster().GetRoster().Member(name) == nil
}

// silentStrangers names those that have not shown that they know of no later members.
// One that is believed brings its newer roster and state, which stop the election.
func (n *Node) silentStrangers() []string {
	return slices.DeleteFunc(n.strangers(), func(name string) bool { return !n.isSilent(name) })
}

func (n *Node) isSilent(stranger string) bool {
	p := n.peers.Named(stranger)
	if p != nil && readsItsLog(p.Pulse) && n.peers.Roster().Member(stranger) != nil { // it has joined, and has yet to show how far it came
		return true
	}
	return p == nil || p.Pulse == nil && (p.Ignored == nil || p.Ignored.Epoch == n.peers.Epoch() && p.Ignored.RosterIndex > n.peers.Roster().GetIndex())
}

// readsItsLog is false of one that is stuck at that, and so has lost its data. Only a leader can help it.
func readsItsLog(p *wire.Pulse) bool {
	return p.GetPhase() == string(api.PhaseRecovering) && !p.LostData
}

// successors names the configured peers that may have replaced a listed voter, since the configuration lacks that.
func (n *Node) successors() []string {
	roster, configured := n.State.Cluster().GetRoster(), n.outsiders.configured
	if !slices.ContainsFunc(roster.GetMembers(), func(m *wire.Member) bool { return m.Voter != 0 && !slices.Contains(configured, m.Name) }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(configured), func(name string) bool { return roster.Member(name).GetVoter() != 0 })
}

// absentees is the strangers that the members' pulses name, if they are silent here too, and then the absent members with no vote.
func (n *Node) absentees(pulses []*wire.Pulse, voteless []string) (absent []voting.Absentee) {
	var strangers, outsiders, successors []string
	for _, p := range pulses {
		strangers, outsiders, successors = append(strangers, p.GetStrangers()...), append(outsiders, p.GetOutsiders()...), append(successors, p.GetSuccessors()...)
	}
	slices.Sort(strangers)
	strangers = slices.DeleteFunc(slices.Compact(strangers), func(name string) bool { return !n.isStranger(name) || !n.isSilent(name) })
	for _, name := range append(strangers, voteless...) {
		absent = append(absent, voting.Absentee{
			Name: name, Stranger: n.isStranger(name), Removed: n.isStranger(name) && slices.Contains(n.State.Cluster().Removed, name),
			// Below level 5 the folders may be of a release that noted no outsiders.
			Outsider: slices.Contains(outsiders, name) || n.State.Level() < record.Level5, Successor: slices.Contains(successors, name),
		})
	}
	return absent
}
