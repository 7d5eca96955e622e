package node

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/spread"
)

// OnLinkUp sends the pulse that a link must begin with.
func (n *Node) OnLinkUp(peer string) {
	now := n.options.Now()
	n.sendPulse(now, n.peers.OnLinkUp(now, peer))
}

// OnLinkDown ends all that ran over a link.
func (n *Node) OnLinkDown(peer string) {
	if p := n.peers.Named(peer); p != nil && n.running() {
		n.raft.OnLinkDown(p.Pulse.GetRaftId())
	}
	n.peers.OnLinkDown(peer)
	n.tellIngress(func() { n.Ingress.OnLinkDown(peer) })
	if n.leading != nil {
		n.leading.OnLinkDown(peer)
	}
	n.transfers.OnLinkDown(peer)
}

// OnMessage takes a message from a peer.
func (n *Node) OnMessage(peer string, lane wire.Lane, m *wire.Message) {
	now := n.options.Now()
	if n.Recalling() || n.isVoid(peer) && !n.showsReturn(peer, m.Pulse) {
		n.peers.Ignore(now, peer, lane, m)
		return
	}
	from := n.peers.OnMessage(now, peer, lane, m)
	if from != nil && n.checkFork(from) {
		return
	}
	switch {
	case from == nil || n.Err() != nil:
	case n.running() && (m.Raft != nil || spread.Carries(m)):
		if n.raft.Receive(now, from, m); n.raft.Forgot() {
			n.onForgot()
		}
	case m.NamedStart != 0:
		n.voteWhileStuck(peer, m)
	case m.Pulse != nil:
		n.hearOfRenewal(from)
		n.hearOfStart(from)
	case m.Outboxes != nil:
		n.onOutboxes(now, peer, m.Outboxes)
	case m.Sequences != nil:
		n.inherited = m.Sequences
	case m.ManifestSearch != nil:
		n.onManifestSearch(peer, m.ManifestSearch)
	case m.Fetch != nil:
		n.serveFetch(peer, m.Fetch)
	case m.Fetched != nil:
		n.transfers.OnFetched(peer, m.Fetched)
	case m.Open != nil && !n.State.Cluster().GetRoster().Member(peer).Has(from.Pulse.RaftId):
		// Only a member has a ceiling, so only a member gets a session.
	default:
		n.dispatch(now, peer, m)
	}
}

// dispatch takes the messages that a validator may also send to itself.
func (n *Node) dispatch(now time.Time, from string, m *wire.Message) {
	switch {
	case (len(m.Grant.GetReceipts()) > 0 || m.CommandAnswer != nil) && !n.mayAcknowledge():
		return
	case m.Grant != nil:
		n.tellIngress(func() { n.Ingress.OnGrant(n.options.Now(), from, m.Grant) })
	case m.Close != nil:
		n.tellIngress(func() { n.Ingress.OnClose(m.Close.Session) })
	case m.CommandRequest != nil && n.leading == nil:
		n.send(from, wire.Control, leader.NotLeading(m.CommandRequest))
	case m.CommandAnswer != nil:
		n.commands.OnAnswer(m.CommandAnswer)
	}
	if n.leading != nil {
		if m.Forward != nil {
			n.raft.Spread().OnForward(now, from, m.Forward)
		}
		n.leading.OnMessage(now, from, m)
	}
}

// mayAcknowledge stops a validator whose folder has lost a file. Its syncs would too, but
// a retry needs none, and nor does a write that the others have committed.
func (n *Node) mayAcknowledge() bool {
	if n.options.Lost == nil {
		return true
	}
	err := n.options.Lost()
	n.Fail(err)
	return err == nil
}

func (n *Node) send(peer string, lane wire.Lane, m *wire.Message) {
	if peer == n.options.Name {
		n.loopback = append(n.loopback, m)
	} else {
		n.peers.Send(peer, lane, m)
	}
}
