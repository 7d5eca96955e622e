package node

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
)

var testSigner = api.NewSigner(api.Ed25519, [api.KeyBytes]byte{1})

func (r *rig) addGateway() {
	key := testSigner.PublicKey()
	r.admin(&api.Command{AddGateways: []api.NewGateway{{Name: "g", PublicKey: key[:]}}})
	r.await("the gateway is known", func() bool { return r.State.Gateways.Count() == 1 })
}

// signed is a write of that gateway's.
func (r *rig) signed(id api.ID, payload []byte) api.Write {
	signature := testSigner.Sign(api.AppendSigned(nil, r.Info().LogID, "g", id, payload))
	return api.Write{Gateway: "g", ID: id, Payload: payload, Signature: signature[:]}
}

// write commits one.
func (r *rig) write(id api.ID, payload []byte) api.Result {
	writes, results := []api.Write{r.signed(id, payload)}, make([]api.Result, 1)
	answered := false
	r.Ingress.Submit(writes, results, func() { answered = true })
	r.await("the write is answered", func() bool { return answered })
	if results[0].Outcome != api.Committed {
		r.t.Fatalf("a write got %+v", results[0])
	}
	return results[0]
}

func TestALookupDoesNotWaitForCatchUpReads(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.write(api.ID{1}, nil)
	r.write(api.ID{2}, nil)
	r.readersStuck = true
	if retry := r.write(api.ID{1}, nil); !retry.Duplicate || retry.Position != 1 {
		t.Fatalf("the retry got %+v", retry)
	}
}

// On a busy disk one sync of a trim or a checkpoint can take seconds.
func TestAFullDiskIsNoticedWhileUpkeepWaitsForIt(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.upkeepStuck = true
	r.await("upkeep is waiting", func() bool { return len(r.stuckUpkeep) > 0 })
	r.free = 1 << 20
	for until := r.now.Add(time.Second / 2); r.now.Before(until); {
		r.turn()
	}
	results := make([]api.Result, 1)
	r.Ingress.Submit([]api.Write{r.signed(api.ID{1}, nil)}, results, func() {})
	if results[0].Reason != api.NoSpace {
		t.Fatalf("a write got %+v", results[0])
	}
}

// These writes are far too few to fill a table of the ID index.
func TestARestartReadsLittleOfTheLog(t *testing.T) {
	const writes, payloadBytes = 300, 16 << 10
	settings := Options{SegmentBytes: 16 * payloadBytes, ReplayBytes: 16 * payloadBytes, SpareBytes: 1 << 20}
	r := newRigWith(t, settings)
	r.addGateway()
	idAt := func(position int) api.ID { return api.ID{1, byte(position >> 8), byte(position)} }
	payload := make([]byte, payloadBytes)
	for position := 1; position <= writes; position++ {
		r.write(idAt(position), payload)
	}

	r.PowerLoss(rand.New(rand.NewPCG(1, 2)))
	r.bytesRead, r.jobs = 0, nil
	r.start(settings)
	r.upkeepStuck = true // What is scrubbed is no part of starting.
	r.await("it takes writes", r.Ingress.Ready)
	if limit := 4 * settings.ReplayBytes; r.bytesRead > limit {
		t.Errorf("a restart read %d bytes, over the limit of %d", r.bytesRead, limit)
	}
	for position := 1; position <= writes; position += 7 {
		if retry := r.write(idAt(position), payload); !retry.Duplicate || retry.Position != uint64(position) {
			t.Fatalf("the retry of write %d got %+v", position, retry)
		}
	}
}

func TestNothingElseIsReadWhileTheReplayWaitsForTheDisk(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.must(r.Close())
	r.readersStuck = true
	r.start(Options{})
	r.await("the replay has begun", func() bool { return r.replay.reading })
	before, since := r.bytesRead, r.now
	r.await("inspections have been due", func() bool { return r.now.Sub(since) > time.Second })
	if r.bytesRead != before {
		t.Fatalf("%d bytes were read", r.bytesRead-before)
	}
}

func TestANewerIdentityOrCheckpointIsRefused(t *testing.T) {
	encode := func(m proto.Message) []byte {
		data, err := proto.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	for what, store := range map[string]func(*rig) error{
		"identity": func(r *rig) error {
			stored := r.writer.Durable()
			stored.Local = encode(&wire.Local{Format: 9})
			return r.log.Append(nil, stored)
		},
		"checkpoint": func(r *rig) error {
			return disk.WriteChecked(r, "state-checkpoint", encode(&wire.Checkpoint{Format: 9}))
		},
	} {
		r := newRig(t)
		r.must(errors.Join(store(r), r.Close()))
		if _, err := Open(r.options); err == nil || !strings.Contains(err.Error(), "has format 9, and this release reads format") {
			t.Errorf("a newer %s gave %v", what, err)
		}
	}
}

func (r *rig) awaitFailure(want error) {
	r.t.Helper()
	for deadline := r.now.Add(time.Minute); r.Err() == nil && r.now.Before(deadline); {
		r.turn()
	}
	if !errors.Is(r.Err(), want) {
		r.t.Fatalf("the validator's failure is %v, want %v", r.Err(), want)
	}
}

func TestAnOutageDuringTheReplayCostsNoVote(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	for until := r.now.Add(10 * time.Second); r.now.Before(until); {
		r.turn()
	}
	r.write(api.ID{1}, nil)
	raftID := r.peers.Self.RaftID
	r.PowerLoss(rand.New(rand.NewPCG(1, 2)))
	r.jobs = nil
	r.start(Options{IndexSpan: 32})
	r.readsToFail = math.MaxInt
	r.awaitFailure(disk.ErrOutage)

	r.readsToFail, r.jobs = 0, nil
	r.start(Options{IndexSpan: 32})
	r.await("it takes writes", r.Ingress.Ready)
	if retry := r.write(api.ID{1}, nil); !retry.Duplicate || r.peers.Self.RaftID != raftID {
		t.Fatalf("the retry got %+v, and the Raft ID went from %x to %x", retry, raftID, r.peers.Self.RaftID)
	}
}

func TestOneFailedReadOfACheckedFileIsNoDamage(t *testing.T) {
	r := newRig(t)
	r.must(disk.WriteChecked(r, "note", []byte("kept")))
	r.readsToFail = 1
	if data, err := disk.ReadChecked(r, "note"); err != nil || string(data) != "kept" {
		t.Fatalf("read %q, %v", data, err)
	}
	r.readsToFail = math.MaxInt
	if _, err := disk.ReadChecked(r, "note"); !errors.Is(err, disk.ErrOutage) || errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("with no file readable: %v", err)
	}
}

// Only a restart can sync the folder again, and until then nothing could be trimmed.
func TestAFailedSyncOfTheFolderStopsTheValidator(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.folderErr = disk.ErrFolderSync
	r.awaitFailure(disk.ErrFolderSync)
}
