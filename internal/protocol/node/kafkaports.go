package node

import "github.com/weirlog/weir/api"

// KafkaPort is where a validator serves Kafka's clients.
type KafkaPort struct {
	Address string
	// LacksKey is set if the log has an archive that the validator cannot decrypt.
	LacksKey bool
}

// KafkaPorts has those of the members in reach that can serve readers, by name.
func (n *Node) KafkaPorts() map[string]KafkaPort {
	found, encrypted := map[string]KafkaPort{}, len(n.State.Cluster().GetArchive().GetRecipients()) > 0
	for _, m := range n.peers.Roster().GetMembers() {
		ports, phase, applied := n.options.ClientPorts, n.reportedPhase(), n.applied.Index
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, phase, applied = p.ClientPorts, api.Phase(p.Pulse.Phase), p.Pulse.Applied.GetIndex()
		} else if m.Name != n.options.Name {
			continue
		}
		serves := phase == api.PhaseLeader || phase == api.PhaseFollower || phase == api.PhaseReplica
		if address := dialAddress(ports.GetKafka(), m.Address); address != "" && serves && !m.Leaving && !n.progress.behind(applied) {
			found[m.Name] = KafkaPort{address, encrypted && !ports.GetArchiveKey()}
		}
	}
	return found
}
