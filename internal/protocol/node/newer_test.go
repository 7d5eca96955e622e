package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAnEmptyValidatorExitsAtACheckpointOfANewerRelease(t *testing.T) {
	founder := newRig(t)
	founder.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1", Replica: new(true)}})
	founder.await("b is listed", func() bool { return founder.State.Cluster().Roster.Member("b") != nil })
	newer := proto.CloneOf(founder.State.Snapshot().Checkpoint)
	newer.Format = uint32(record.NewestLevel) + 1
	pulse := founder.pulse()
	pulse.RaftId, pulse.LogId, pulse.Epoch, pulse.Roster = 7, newer.Cluster.LogId, newer.Cluster.Epoch, newer.Cluster.Roster

	r := &rig{Disk: memdisk.New(), t: t, now: time.Unix(1e9, 0), free: 1 << 40, onFree: func() error { return nil }}
	r.start(Options{})
	r.transfers.Send = func(peer string, lane wire.Lane, m *wire.Message) {
		answer := &wire.Message{Fetched: &wire.Fetched{Request: m.Fetch.Request, Checkpoint: newer}}
		r.jobs = append(r.jobs, func() { r.OnMessage(peer, lane, answer) })
	}
	r.OnLinkUp("b")
	r.OnMessage("b", wire.Bulk, &wire.Message{})
	for deadline := r.now.Add(time.Minute); r.Err() == nil && r.now.Before(deadline); r.turn() {
		r.OnMessage("b", wire.Control, &wire.Message{Pulse: pulse})
	}
	if !errors.Is(r.Err(), state.ErrNewerFormat) {
		t.Fatalf("it ended with %v, and says: %v", r.Err(), r.transfers.Trouble())
	}
}

func TestTheListSaysThatAValidatorsReleaseIsTooOld(t *testing.T) {
	r := newRig(t)
	r.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1", Replica: new(true)}})
	r.await("b is listed", func() bool { return r.State.Cluster().Roster.Member("b") != nil })
	r.OnLinkUp("b")
	r.OnMessage("b", wire.Bulk, &wire.Message{})
	for reads, want := range map[record.Level]string{record.Level4: "older than 0.6.0", record.Level5: "older release", record.NewestLevel: "it is empty"} {
		r.OnMessage("b", wire.Control, &wire.Message{Pulse: &wire.Pulse{RaftId: 7, Phase: string(api.PhaseEmpty), ReadsLevel: uint32(reads)}})
		if why := r.peerStatus(r.now, r.peers.Roster().Member("b")).Why; !strings.Contains(why, want) {
			t.Errorf("of one that reads level %d, it says %q", reads, why)
		}
	}
}
