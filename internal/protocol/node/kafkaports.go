package node

import "github.com/weirlog/weir/api"

// KafkaPorts maps the names of the members in reach that can serve readers to their Kafka ports.
// A Kafka client cannot ask another, so if only some of them can decrypt the archive, it lists only those.
func (n *Node) KafkaPorts() map[string]string {
	found, withKey := map[string]string{}, map[string]string{}
	for _, m := range n.peers.Roster().GetMembers() {
		ports, phase, applied := n.options.ClientPorts, n.reportedPhase(), n.applied.Index
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, phase, applied = p.ClientPorts, api.Phase(p.Pulse.Phase), p.Pulse.Applied.GetIndex()
		} else if m.Name != n.options.Name {
			continue
		}
		serves := phase == api.PhaseLeader || phase == api.PhaseFollower || phase == api.PhaseReplica
		if address := dialAddress(ports.GetKafka(), m.Address); address != "" && serves && !m.Leaving && !n.progress.behind(applied) {
			if found[m.Name] = address; ports.GetArchiveKey() {
				withKey[m.Name] = address
			}
		}
	}
	if len(withKey) > 0 && len(n.State.Cluster().GetArchive().GetRecipients()) > 0 {
		return withKey
	}
	return found
}
