package node

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// census is a consensus.Census, and the ID of the start that took it.
type census struct {
	consensus.Census
	start uint64
}

func (m machine) Census() *consensus.Census {
	if c := &m.identity.census; c.start == m.peers.Self.Start.Id {
		return &c.Census
	}
	return nil
}

// takeCensus needs all that a unanimous election does.
func (n *Node) takeCensus(now time.Time) {
	if !n.running() || n.proved() || n.State.Level() >= record.Level4 || (machine{n}).Census() != nil {
		return
	}
	a, members := n.takeAttendance(now), n.peers.Members(now)
	switch {
	case len(a.missing) > 0 || !a.enoughPresent() || a.mostHaveLost():
	case n.peers.Roster().Index > n.State.Index(): // there may be more voters to ask
	case slices.ContainsFunc(members, func(p *peers.Peer) bool { return p.In(api.PhaseLeader) }):
	case n.peers.SpokeTogether(members): // or one could have passed an entry to another that had spoken, and then lost it
		n.identity.census = census{a.census, n.peers.Self.Start.Id}
	}
}
