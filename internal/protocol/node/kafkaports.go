package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// kafkaFailureLasts is long enough for a client that was turned away to get new metadata, even with its longest backoff.
const kafkaFailureLasts = 15 * time.Second

// KafkaPort is where a validator serves Kafka's clients.
type KafkaPort struct {
	Address string
	// LacksKey is set if the log has an archive that the validator cannot decrypt.
	LacksKey bool
	// Failing is set for a while after NoteKafkaReadFailed.
	Failing bool
}

// NoteKafkaReadFailed is for a read that another validator might serve. The client asks another only if the metadata changes.
func (n *Node) NoteKafkaReadFailed() { n.failsKafkaUntil = n.options.Now().Add(kafkaFailureLasts) }

func (n *Node) failsKafkaReads() bool { return n.options.Now().Before(n.failsKafkaUntil) }

// KafkaPorts has those of the members that can serve readers, by name. It is the leader's list, so
// that validators agree on each group's coordinator whichever links are cut.
func (n *Node) KafkaPorts() map[string]KafkaPort {
	listed, found := n.kafkaPortsInReach(), map[string]KafkaPort{}
	if p := n.peers.Named(n.knownLeader().Name); n.peers.Reachable(n.options.Now(), p) && len(p.Pulse.KafkaPorts) > 0 {
		listed = p.Pulse.KafkaPorts
	}
	for _, port := range listed {
		found[port.Name] = KafkaPort{port.Address, port.LacksKey, port.Failing}
	}
	return found
}

func (n *Node) kafkaPortsInReach() (found []*wire.KafkaPort) {
	encrypted := len(n.State.Cluster().GetArchive().GetRecipients()) > 0
	for _, m := range n.peers.Roster().GetMembers() {
		ports, phase, applied, failing := n.options.ClientPorts, n.reportedPhase(), n.applied.Index, n.failsKafkaReads()
		if p := n.peers.Named(m.Name); n.peers.Reachable(n.options.Now(), p) {
			ports, phase, applied, failing = p.ClientPorts, api.Phase(p.Pulse.Phase), p.Pulse.Applied.GetIndex(), p.Pulse.FailsKafkaReads
		} else if m.Name != n.options.Name {
			continue
		}
		serves := phase == api.PhaseLeader || phase == api.PhaseFollower || phase == api.PhaseReplica
		if ports.GetKafka() == "" || !serves || m.Leaving || n.progress.behind(applied) {
			continue
		}
		if address := dialAddress(ports.Kafka, m.Address); address != "" {
			found = append(found, &wire.KafkaPort{Name: m.Name, Address: address, LacksKey: encrypted && !ports.ArchiveKey, Failing: failing})
		}
	}
	return found
}
