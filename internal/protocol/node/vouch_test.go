package node

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// The log itself cannot show that once it has been trimmed, or while it is the shorter.
func TestAnEpochShowsWhichPeersHoldWhatItUndid(t *testing.T) {
	for _, beyond := range []uint64{0, 1} {
		r := newRig(t)
		r.addGateway()
		r.write(api.ID{1}, []byte("kept"))
		r.await("it is applied", func() bool { return r.applied.Position == 1 })
		theirs := r.applied
		r.marker.Clear()
		r.restartBeforeACheckpoint()
		r.await("it goes on", func() bool { return r.Vouch(&wire.Vouch{Rights: &wire.Rights{}}).Done })

		theirs.Index, theirs.Position = theirs.Index+beyond, theirs.Position+beyond
		r.OnLinkUp("b")
		r.OnMessage("b", wire.Bulk, &wire.Message{})
		r.OnMessage("b", wire.Control, &wire.Message{Pulse: &wire.Pulse{RaftId: 7, LogId: r.State.Cluster().LogId, Epoch: 1, Applied: wire.MarkOf(theirs)}})
		if forked := r.ForkedFrom(); uint64(len(forked)) != beyond {
			t.Errorf("with a peer %d records beyond what was kept, it has forked from %v", beyond, forked)
		}
	}
}

func TestASoleVoterOnACopiedFolderSaysToStopItAndVouch(t *testing.T) {
	r := newRig(t)
	r.restartBeforeACheckpoint()
	r.await("it takes writes", r.Ingress.Ready)
	r.must(r.Close())
	r.Disk = r.Copy()
	r.start(Options{IndexSpan: 32, Random: rand.New(rand.NewPCG(3, 4))}) // for another Raft ID
	r.await("it runs", r.running)
	answer := r.Vouch(&wire.Vouch{})
	for _, said := range []string{answer.Refusal, answer.Waiting} {
		if !strings.Contains(said, "stop it and run `weir vouch`") {
			t.Errorf("it says %q", said)
		}
	}
}

func TestAnEpochShowsWhichPeersHaveIndexedWhatItUndid(t *testing.T) {
	for name, c := range map[string]struct {
		entries, positions uint64
		forked             int
	}{"what was kept": {}, "its own later entry": {1, 0, 1}, "IDs from a peer": {0, 1, 1}} {
		r := newRig(t)
		r.addGateway()
		r.write(api.ID{1}, []byte("kept"))
		r.await("it is applied", func() bool { return r.applied.Position == 1 })
		theirs := r.applied
		r.marker.Clear()
		r.restartBeforeACheckpoint()
		r.await("it goes on", func() bool { return r.Vouch(&wire.Vouch{Rights: &wire.Rights{}}).Done })

		theirs.Index, theirs.Position = theirs.Index+c.entries, theirs.Position+c.positions
		r.OnLinkUp("b")
		r.OnMessage("b", wire.Bulk, &wire.Message{Pulse: &wire.Pulse{RaftId: 7, LogId: r.State.Cluster().LogId, Epoch: 1, Epochs: []uint64{1}, Indexed: wire.MarkOf(theirs)}})
		if forked := r.ForkedFrom(); len(forked) != c.forked {
			t.Errorf("with a peer that has indexed %s, it has forked from %v", name, forked)
		}
	}
}
