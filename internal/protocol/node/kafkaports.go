package node

import "github.com/weirlog/weir/api"

// KafkaPorts maps the names of the members in reach that can serve readers to their Kafka ports.
func (n *Node) KafkaPorts() map[string]string {
	found := map[string]string{}
	for _, m := range n.peers.Roster().GetMembers() {
		ports, phase, applied := n.options.ClientPorts, n.reportedPhase(), n.applied.Index
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, phase, applied = p.ClientPorts, api.Phase(p.Pulse.Phase), p.Pulse.Applied.GetIndex()
		} else if m.Name != n.options.Name {
			continue
		}
		serves := phase == api.PhaseLeader || phase == api.PhaseFollower || phase == api.PhaseReplica
		if address := dialAddress(ports.GetKafka(), m.Address); address != "" && serves && !m.Leaving && !n.progress.behind(applied) {
			found[m.Name] = address
		}
	}
	return found
}
