package node

import (
	"maps"
	"slices"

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

// isStranger excuses those that were removed below level 5, when nobody was told to take them out of the configurations.
func (n *Node) isStranger(name string) bool {
	cluster := n.State.Cluster()
	return name != n.options.Name && cluster.GetRoster().Member(name) == nil &&
		(!slices.Contains(cluster.GetRemoved(), name) || slices.Contains(cluster.GetRemovedLately(), name))
}

// silentStrangers names those that have not shown that they know of no later members.
// One that is believed brings its newer roster, which stops the election.
func (n *Node) silentStrangers() []string {
	return slices.DeleteFunc(n.strangers(), func(name string) bool { return !n.isSilent(name) })
}

func (n *Node) isSilent(stranger string) bool {
	p := n.peers.Named(stranger)
	return p == nil || p.Pulse == nil && (p.Ignored == nil || p.Ignored.Epoch == n.peers.Epoch() && p.Ignored.RosterIndex > n.peers.Roster().GetIndex())
}

// awaitedAmong is all of the silent strangers, or none if nothing suggests that they have joined and no promise could be broken
// if they had. A majority of the listed voters would have forgotten that, which is within the promise
// only if those are a minority beside the strangers and the absent replicas.
func (n *Node) awaitedAmong(silent, outsiders []string, absentReplicas int) []string {
	voters := n.State.Cluster().Roster.Voters()
	// Below level 5 the folders may be of a release that noted no outsiders.
	unexplained := n.State.Level() >= record.Level5 && slices.ContainsFunc(silent, func(name string) bool { return !slices.Contains(outsiders, name) })
	if unexplained || 2*(voters/2+1) < voters+len(silent)+absentReplicas {
		return silent
	}
	return nil
}
