package node

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/marker"
)

// rig is a cluster of one, with its host and its disk. It is for the faults
// that the simulation does not make.
type rig struct {
	*Node
	*memdisk.Disk
	t      *testing.T
	now    time.Time
	jobs   []func()
	marker marker.Marker

	onFree       func() error
	writeErr     error
	folderErr    error
	readsToFail  int // with EIO
	readersStuck bool
	applierStuck bool
	upkeepStuck  bool
	stuckUpkeep  []func()
	free         int64
	bytesRead    int
	fetched      *wire.Fetched // the last that it sent
}

func (r *rig) Send(_ string, _ wire.Lane, m *wire.Message) { r.fetched = cmp.Or(m.Fetched, r.fetched) }
func (r *rig) Drop(string)                                 {}
func (r *rig) SetPeers(map[string]string)                  {}

func (r *rig) Go(worker host.Worker, work, done func()) {
	switch {
	case worker == host.Upkeep && r.upkeepStuck:
		r.stuckUpkeep = append(r.stuckUpkeep, work, done)
	case worker == host.Applier && r.applierStuck:
	case worker != host.Readers || !r.readersStuck:
		r.jobs = append(r.jobs, work, done)
	}
}

func (r *rig) Free() (int64, error) { return r.free, r.onFree() }

func (r *rig) SyncDir() error { return cmp.Or(r.folderErr, r.Disk.SyncDir()) }

func (r *rig) Create(name string) (disk.File, error) {
	f, err := r.Disk.Create(name)
	return rigFile{f, r}, err
}

type rigFile struct {
	disk.File
	rig *rig
}

func (f rigFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.rig.writeErr != nil {
		return 0, f.rig.writeErr
	}
	return f.File.WriteAt(p, offset)
}

func (r *rig) Open(name string) (disk.File, error) {
	f, err := r.Disk.Open(name)
	return rigFile{f, r}, err
}

func (r *rig) OpenUncached(name string) (disk.File, error) {
	f, err := r.Disk.OpenUncached(name)
	return rigFile{f, r}, err
}

func (f rigFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.rig.readsToFail > 0 {
		f.rig.readsToFail--
		return 0, syscall.EIO
	}
	f.rig.bytesRead += len(p)
	return f.File.ReadAt(p, offset)
}

// start opens the node, with some of its settings.
func (r *rig) start(o Options) {
	o.Name, o.Seeds, o.Disk, o.Host, o.Wake = "a", map[string]string{"a": "a:1"}, r, r, func() {}
	o.Now, o.Random, o.Log = func() time.Time { return r.now }, cmp.Or(o.Random, rand.New(rand.NewPCG(1, 2))), slog.New(slog.DiscardHandler)
	o.Marker, o.WakeIngress = &r.marker, func() {}
	o.FoundingTokenSHA256 = make([]byte, sha256.Size)
	o.RunChecks = func(verifications []*signature.Verification, _ bool) {
		signature.Check(verifications)
	}
	var err error
	r.Node, err = Open(o)
	r.must(err)
}

func newRig(t *testing.T) *rig { return newRigWith(t, Options{IndexSpan: 32}) }

func newRigWith(t *testing.T, o Options) *rig {
	r := &rig{Disk: memdisk.New(), t: t, now: time.Unix(1e9, 0), free: 1 << 40, onFree: func() error { return nil }}
	r.start(o)
	r.await("it has a Raft ID", func() bool { return r.peers.Self.RaftID != 0 })
	r.Found(api.Found{}, func(_ api.CommandResult, err error) { r.must(err) })
	r.await("it takes writes", r.Ingress.Ready)
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// turn advances the node by a tick, and runs the jobs that it asks for.
func (r *rig) turn() {
	r.now = r.now.Add(tick)
	r.AdvanceIngress()
	r.Advance()
	r.AdvanceIngress()
	for len(r.jobs) > 0 {
		job := r.jobs[0]
		if r.jobs = r.jobs[1:]; job != nil {
			job()
		}
	}
}

func (r *rig) await(what string, happened func() bool) {
	r.t.Helper()
	for deadline := r.now.Add(time.Minute); !happened(); r.turn() {
		if r.must(r.Err()); r.now.After(deadline) {
			r.t.Fatalf("waited a minute in vain until %s", what)
		}
	}
}

// command sends a command, and returns whether it has been carried out yet.
func (r *rig) command() (carriedOut func() bool) {
	return r.admin(&api.Command{SetBound: &api.Bound{}})
}

func (r *rig) admin(c *api.Command) (carriedOut func() bool) { return r.adminTrimming(c, nil) }

func (r *rig) adminTrimming(c *api.Command, trim *wire.Mark) (carriedOut func() bool) {
	answered := false
	var send func(ticket string)
	send = func(ticket string) {
		guard := &wire.Guard{By: "founder", TokenSha256: r.options.FoundingTokenSHA256}
		stored, err := state.Guarded(c, trim, ticket, guard)
		r.must(err)
		r.Command(stored, func(_ api.CommandResult, err error) {
			if answered = err == nil; api.TicketIn(err) != "" {
				r.jobs = append(r.jobs, func() { send(api.TicketIn(err)) })
			} else {
				r.must(err)
			}
		})
	}
	send(api.NewTicket)
	return func() bool { return answered }
}

// A validator with an empty folder trusts the holders of any log, and passes on
// the trims that it hears of.
func TestATrimIsTakenOnlyFromAHolderOfThisLog(t *testing.T) {
	r := newRig(t)
	hear := func(logID []byte) uint64 {
		r.OnLinkUp("b")
		r.OnMessage("b", wire.Bulk, &wire.Message{})
		r.OnMessage("b", wire.Control, &wire.Message{Pulse: &wire.Pulse{RaftId: 7, LogId: logID, Epoch: 1, Trim: &wire.Mark{Index: 99}}})
		trim, _ := r.retention.TrimPoint()
		return trim.Index
	}
	if index := hear(nil); index != 0 {
		t.Fatalf("a peer with no log moved the trim point to %d", index)
	}
	if index := hear(r.State.Cluster().LogId); index != 99 {
		t.Fatalf("a peer with this log moved the trim point to %d, want 99", index)
	}
}

func TestInspectionsStarveNoOtherUpkeep(t *testing.T) {
	for name, inspection := range map[string]func(*rig) error{
		"slow":    func(r *rig) error { r.now = r.now.Add(time.Second); return nil },
		"failing": func(*rig) error { return syscall.EIO },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.onFree = func() error { return inspection(r) }
			r.await("the command is carried out", r.command())
			r.await("a checkpoint holds it", func() bool { return r.upkeep.Checkpointed() >= r.State.Changed() })
		})
	}
}

func TestTheStatusForgetsATroubleThatHasPassed(t *testing.T) {
	r := newRig(t)
	r.onFree = func() error { return errors.New("a hiccup") }
	r.await("the status shows it", func() bool { return r.Status().Waiting != "" })
	r.onFree = func() error { return nil }
	r.await("the status is clear", func() bool { return r.Status().Waiting == "" })
}

func TestAFullDiskOrQuotaIsWaitedOut(t *testing.T) {
	for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		r := newRig(t)
		r.writeErr = full
		carriedOut := r.command()
		r.await("its write has waited", func() bool { return r.writer.Stalled() > time.Second })
		r.writeErr = nil
		r.await("the command is carried out", carriedOut)
	}
}

type resting struct{ consensus.Machine }

func (resting) CanApply(uint64) bool { return false }

func TestNoReadPassesAnEntryThatCannotBeApplied(t *testing.T) {
	r := newRig(t)
	const kindOfANewerRelease = 99
	r.raft.Propose([]byte{kindOfANewerRelease})
	r.raft.Machine = resting{r.raft.Machine}
	r.turn() // it commits
	released := false
	r.Barrier(time.Second, func(ok bool) { released = ok })
	r.turn() // the read gets its index
	r.raft.Machine = machine{r.Node}
	if r.turn(); r.Err() == nil || released {
		t.Fatalf("the node's error is %v, and the read was released: %v", r.Err(), released)
	}
}
