package node

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestASoleVoterStopsAtAPeerThatHasCommittedWhatItHasNot(t *testing.T) {
	for name, theirs := range map[string]func(own *wire.Mark){
		"a later entry": func(m *wire.Mark) { m.Index++ },
		"another entry": func(m *wire.Mark) { m.Term++ },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.addGateway()
			r.OnLinkUp("b")
			r.OnMessage("b", wire.Bulk, &wire.Message{})
			pulse := &wire.Pulse{RaftId: 7, LogId: r.State.Cluster().LogId, Epoch: 1, Applied: wire.MarkOf(r.applied)}
			r.OnMessage("b", wire.Control, &wire.Message{Pulse: pulse})
			r.await("it goes on beside a peer with the same log", r.command())

			pulse.Applied = wire.MarkOf(r.raft.Last())
			theirs(pulse.Applied)
			r.OnMessage("b", wire.Control, &wire.Message{Pulse: pulse})
			r.awaitFailure(ErrForked)
			r.PowerLoss(rand.New(rand.NewPCG(1, 2)))
			if _, err := Open(r.options); !errors.Is(err, ErrForked) {
				t.Fatalf("starting again gave %v", err)
			}
		})
	}
}
