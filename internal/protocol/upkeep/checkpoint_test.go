package upkeep

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// At this rate the log takes five seconds to reach Options.ReplayBytes.
func TestARestartOnASlowDiskReplaysAboutTwoSecondsOfLog(t *testing.T) {
	wantReplayWithin(t, newRig(t, referenceDisk, 0), 2*time.Second)
}

// Here it takes 80 seconds, and 20 to reach a quarter of it.
func TestARestartOnAVerySlowDiskReplaysAboutFiveSecondsOfLog(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.options.ReplayBytes *= 16
	wantReplayWithin(t, r, 5*time.Second)
}

func TestSyncsOfASecondAreLeftToTheLog(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.options.ReplayBytes *= 16
	r.writesPerTick, r.situation.EmptySync = 5, time.Second
	r.run(10 * time.Second) // the founding is saved
	saved := r.Checkpointed()
	if r.run(30 * time.Second); r.Checkpointed() != saved {
		t.Errorf("a checkpoint at %d came within 40 s of the one at %d", r.Checkpointed(), saved)
	}
	if r.run(40 * time.Second); r.Checkpointed() == saved {
		t.Error("no checkpoint came in 80 s")
	}
}

// In a catch-up, each sync waits behind the log's. A checkpoint then takes so long that the next is due at once.
func TestCheckpointsOnABusyDiskLeaveTheIndexItsTurn(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.behindLog, r.situation.Rush, r.writesPerTick = time.Second, true, 8
	r.run(20 * time.Second)
	wantReplayWithin(t, r, 10*time.Second)
}

func wantReplayWithin(t *testing.T, r *rig, most time.Duration) {
	t.Helper()
	r.writesPerTick = 8
	for range 30 {
		r.run(time.Second / 3)
		index, err := ids.Open(r.Disk, r.reader.Source(), ids.Options{Span: span})
		r.must(err)
		applied := r.situation.Applied
		unsaved := time.Duration(applied.Index-r.Checkpointed()) * tick
		unindexed := time.Duration(applied.Position-index.Covered()) / time.Duration(r.writesPerTick) * tick
		if max(unsaved, unindexed) > most {
			t.Fatalf("the checkpoint is %v behind, and the index %v", unsaved, unindexed)
		}
	}
}

func TestValidatorsWithTheSameWritesSaveAtDifferentMoments(t *testing.T) {
	savedBy := map[uint64]float64{}
	for _, stagger := range []float64{0, 1.0 / 3, 2.0 / 3} {
		r := newRig(t, referenceDisk, 0)
		r.writesPerTick, r.situation.Stagger = 8, stagger
		r.run(5 * time.Second)
		if other, same := savedBy[r.Checkpointed()]; same {
			t.Errorf("staggers %.2f and %.2f both saved at entry %d", other, stagger, r.Checkpointed())
		}
		savedBy[r.Checkpointed()] = stagger
	}
}

// The trim's answer waits for it.
func TestATrimEndsThePacingOfALargeCheckpoint(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.writesPerTick = 1
	r.run(time.Second)
	through := r.situation.Applied
	r.situation.Rush = true
	r.addManyGateways()
	r.run(1500 * time.Millisecond)
	if r.checkpoints.saving == nil {
		t.Fatal("no checkpoint is under way")
	}
	r.command(&wire.Command{Trim: wire.MarkOf(through)})
	if r.run(time.Second); r.SavedTrim() != through.Index {
		t.Fatalf("a second after a trim through entry %d, the checkpoint has one through %d", through.Index, r.SavedTrim())
	}
}

func TestManyNewGatewaysAreSoonSavedUnderALightLoad(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.writesPerTick = 1
	r.addManyGateways()
	added := r.situation.Applied.Index
	if r.run(4 * time.Second); r.Checkpointed() < added {
		t.Fatalf("the checkpoint is at entry %d, and the last gateway came at %d", r.Checkpointed(), added)
	}
}

func (r *rig) addManyGateways() {
	for part := range 35 {
		gateways := make([]api.NewGateway, 1000)
		for i := range gateways {
			gateways[i] = api.NewGateway{Name: fmt.Sprint("shop-", part, "-", i), PublicKey: fmt.Appendf(nil, "%016d%016d", part, i)}
		}
		command, err := state.Encode(&api.Command{AddGateways: gateways})
		r.must(err)
		r.command(command)
	}
}

func (r *rig) command(command *wire.Command) {
	data, err := proto.Marshal(command)
	r.must(err)
	at := &r.situation.Applied
	at.Index++
	e := &raftpb.Entry{Index: new(at.Index), Term: new(at.Term), Data: record.CommandData(data)}
	r.must(r.log.Append([]*raftpb.Entry{e}, logstore.State{Term: 1, Commit: at.Index}))
	applied, err := r.options.State.Apply(e)
	r.must(err)
	r.must(applied.Err)
}
