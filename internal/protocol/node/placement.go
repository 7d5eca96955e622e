package node

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/placement"
	"github.com/weirlog/weir/internal/storage/record"
)

func (n *Node) newPlacer() *placement.Placer {
	if n.holder == nil {
		return nil
	}
	return placement.New(placement.Options{
		Term: n.raft.Term(), Send: n.send, Tuning: n.options.Experiment,
		Voters: func(now time.Time) (names []string, majority int) {
			if n.votes() {
				names = append(names, n.options.Name)
			}
			for _, p := range n.peers.Voters(now) {
				if !n.progress.behind(p.Pulse.Applied.GetIndex()) {
					names = append(names, p.Name)
				}
			}
			return names, n.peers.Roster().Majority()
		},
		Everyone: func(now time.Time) []string { return append(n.otherMembers(now), n.options.Name) },
	})
}

func (n *Node) otherMembers(now time.Time) (names []string) {
	for _, p := range n.peers.Members(now) {
		names = append(names, p.Name)
	}
	return names
}

func (n *Node) onPlacement(now time.Time, from string, m *wire.Message) {
	switch {
	case n.holder == nil || !n.running():
	case m.Body != nil:
		n.holder.OnBody(now, from, m.Body)
	case m.BodyRequest != nil:
		n.holder.OnRequest(from, m.BodyRequest)
	case m.BodyAnswer != nil:
		n.holder.OnAnswer(m.BodyAnswer)
	}
}

// LocalBody returns a body that this validator has. Any goroutine may call it.
func (n *Node) LocalBody(id record.BodyID) ([]byte, error) { return n.holder.Local(id) }

// FetchBody asks one member after another for a body. done gets nil if none has it.
func (n *Node) FetchBody(ref record.BodyRef, done func(data []byte)) {
	names := n.otherMembers(n.options.Now())
	var try func(tried int)
	try = func(tried int) {
		if tried == len(names) {
			done(nil)
			return
		}
		name := names[(int(ref.Serial)+tried)%len(names)]
		if n.peers.Named(name) == nil {
			try(tried + 1)
			return
		}
		n.holder.Fetch(name, ref.BodyID, func(data []byte) {
			if ref.Matches(data) {
				done(data)
			} else {
				try(tried + 1)
			}
		})
	}
	try(0)
}

// loggedBytes is about what a batch adds to one validator's log. Checkpoints and the
// ID index are paced by it, so they must not become rarer because a body is elsewhere.
func (n *Node) loggedBytes(batch *record.Batch) int {
	ref, placed := batch.Body()
	if !placed {
		return batch.StoredBytes
	}
	roster := n.State.Cluster().Roster
	return batch.StoredBytes + ref.Bytes*roster.Majority()/len(roster.Members)
}
