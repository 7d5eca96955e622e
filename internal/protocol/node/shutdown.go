package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

const (
	// hungDisk is a delay at which no write can be answered in time.
	hungDisk = ingress.WriteTimeout
	// longestSyncWait keeps a shutdown within the 30 s that the systemd unit gives it.
	longestSyncWait = 3 * time.Second
)

// Shutdown begins a graceful stop: the validator takes no new writes, and hands
// over if it leads.
func (n *Node) Shutdown() {
	if n.stopping.IsZero() {
		n.stopping, n.scope = n.options.Now(), api.ScopeValidator
	}
}

// Drained reports whether a Shutdown has done all that it can.
func (n *Node) Drained() bool {
	if n.stopping.IsZero() {
		return false
	}
	now := n.options.Now()
	alone := len(n.peers.Voters(now)) == 0
	var roundTrip, sync time.Duration
	for _, p := range n.peers.Voters(now) {
		roundTrip, sync = max(roundTrip, p.RoundTrip), max(sync, p.SyncDelay())
	}
	// The successor may need this vote, and a closed link may lose the last receipts on their way.
	succeeded := n.leading == nil && n.leader.Name != n.options.Name && now.Sub(n.ledUntil) >= roundTrip
	// A handover to any voter takes several round trips and syncs in a row.
	longest := 5*n.peers.Timeout() + 4*roundTrip + 6*min(sync, longestSyncWait)
	return n.ingressView().Drained && (succeeded || alone) || now.Sub(n.stopping) > longest
}
