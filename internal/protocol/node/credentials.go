package node

import (
	"crypto/hmac"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Credential is what a link shows of the process at its other end, besides a name.
type Credential struct {
	// Dated is the second from which its certificate is valid.
	Dated int64
	// Listed reports whether it is the process that answers at the name's address.
	Listed func() bool

	// newest is the latest date that the name is known to have had. A renewal makes no new links.
	newest int64
}

// OnCredential comes before OnLinkUp.
func (n *Node) OnCredential(peer string, c Credential) {
	c.newest = max(c.Dated, n.credentials[peer].newest)
	n.credentials[peer] = c
}

// OnCertificate takes the date of the certificate that the validator's own files hold now.
func (n *Node) OnCertificate(dated int64) { n.credentials[n.options.Name] = Credential{newest: dated} }

// hearOfRenewal believes no date in the future, or the holder of a key could bar its name for ever.
func (n *Node) hearOfRenewal(from *peers.Peer) {
	if c, dated := n.credentials[from.Name], from.Pulse.Certified; dated > c.newest && dated <= n.options.TimeOfDay().Unix() {
		c.newest = dated
		n.credentials[from.Name] = c
	}
}

func (n *Node) certified(peer string) (linked, newest int64) {
	return n.credentials[peer].Dated, n.credentials[peer].newest
}

// wasRemoved goes by the applied state, since until then this validator may need the peer's word that
// the removal has committed. A member that knows of a later addition under that name makes it good again.
func (n *Node) wasRemoved(peer string) bool {
	return n.peers.Roster().Member(peer) == nil && slices.Contains(n.State.Cluster().GetRemoved(), peer)
}

// isVoid reports whether nothing that comes over a link may be believed.
func (n *Node) isVoid(peer string) bool { return n.wasRemoved(peer) || n.mayBeFormer(peer) != "" }

// mayBeFormer says why the process under a member's name may be the one that was removed under it, if it may.
func (n *Node) mayBeFormer(peer string) (why string) {
	switch m := n.peers.Roster().Member(peer); {
	case m.GetCertifiedFrom() != 0 && n.credentials[peer].Dated < m.CertifiedFrom:
		return "its name was once removed, and its certificate is from before it came back; if it is the true one, run `weir certs renew`"
	case n.returning(peer) && !n.credentials[peer].Listed():
		return "its name was once removed, and it has yet to answer at its listed address"
	}
	return ""
}

// passFor answers a member that takes this validator for removed.
func (n *Node) passFor(p *peers.Peer) []byte {
	if p.Pulse.GetPassWanted() == 0 || n.peers.Roster().Member(p.Name) == nil {
		return nil
	}
	return state.ShowPass(n.State.Cluster(), p.Pulse.PassWanted, n.options.Name, p.Name)
}

// showsReturn reports whether a pulse under a removed name comes from a validator that has been a member since.
func (n *Node) showsReturn(peer string, pulse *wire.Pulse) bool {
	cluster := n.State.Cluster()
	return len(pulse.GetPass()) > 0 && pulse.Epoch == cluster.BaseEpoch() && pulse.Roster.GetIndex() > n.peers.Roster().GetIndex() &&
		hmac.Equal(pulse.Pass, state.ShowPass(cluster, state.NewestPass(cluster), peer, n.options.Name))
}
