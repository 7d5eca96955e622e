package consensus

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/storage/record"
)

// rig is a Writer with its workers, and a disk whose syncs end when syncEnds says.
type rig struct {
	*Writer
	*memdisk.Disk
	host.Host
	now      time.Duration
	syncEnds func(start time.Duration) time.Duration

	syncJobs, done []func()
	// aheadJobs wait for the other worker, if aheadHangs.
	aheadJobs  []func()
	aheadHangs bool
	syncing    func() (struct{}, bool) // resumes the job that is under way
	suspend    func(struct{}) bool
	syncStarts []time.Duration
	// writtenInGaps is the bytes that were written with no sync under way.
	writtenInGaps int
	inSync        bool
	last          uint64
	folderSyncs   int
	renamesFail   bool
}

func newRig(t *testing.T, syncEnds func(start time.Duration) time.Duration) *rig {
	r := &rig{Disk: memdisk.New(), syncEnds: syncEnds}
	log, _, err := logstore.Open(r, logstore.Options{SectorBytes: memdisk.TearBytes})
	must(t, err)
	r.Writer = NewWriter(log, logstore.State{}, new(marker.Marker), r, func() time.Time { return time.Unix(1e9, 0).Add(r.now) }, DefaultAheadBytes)
	return r
}

func (r *rig) Go(worker host.Worker, work, done func()) {
	switch {
	case worker != host.LogAhead:
		r.syncJobs = append(r.syncJobs, func() {
			work()
			r.done = append(r.done, done)
		})
	case r.aheadHangs:
		r.aheadJobs = append(r.aheadJobs, work)
	default:
		work()
	}
}

// workOffLoop runs the LogWriter's jobs until one waits for the disk.
func (r *rig) workOffLoop() {
	for r.syncing != nil || len(r.syncJobs) > 0 {
		if r.syncing == nil {
			job := r.syncJobs[0]
			r.syncJobs = r.syncJobs[1:]
			r.syncing, _ = iter.Pull(func(yield func(struct{}) bool) {
				r.suspend = yield
				job()
			})
		}
		if _, waits := r.syncing(); waits {
			return
		}
		r.syncing = nil
	}
}

func (r *rig) work() {
	r.workOffLoop()
	for _, done := range r.done {
		done()
	}
	r.done = nil
}

func (r *rig) appendEntry(bytes int) {
	r.last++
	r.append(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(r.last), Term: new(uint64(1)), Data: record.CommandData(make([]byte, bytes))}}}, nil)
}

func (r *rig) Create(name string) (disk.File, error) {
	f, err := r.Disk.Create(name)
	return rigFile{f, r}, err
}

type rigFile struct {
	disk.File
	rig *rig
}

func (f rigFile) WriteAt(p []byte, offset int64) (int, error) {
	if !f.rig.inSync {
		f.rig.writtenInGaps += len(p)
	}
	return f.File.WriteAt(p, offset)
}

func (f rigFile) Sync() error {
	r, finish := f.rig, memdisk.BeginSync(f.File)
	if r.syncing != nil {
		r.syncStarts, r.inSync = append(r.syncStarts, r.now), true
		for ends := r.syncEnds(r.now); r.now < ends; {
			r.suspend(struct{}{})
		}
		r.inSync = false
	}
	return finish()
}

func TestTheBacklogOfACatchUpIsNoSyncDelay(t *testing.T) {
	const syncs, syncTime = 6, time.Second
	r := newRig(t, func(start time.Duration) time.Duration { return start + syncTime })
	for range syncs {
		r.appendEntry(maxSyncBytes)
	}
	for !r.Idle() {
		r.Advance(false)
		r.work()
		r.now += syncTime
		r.work()
		if delay := r.Delay(); delay < syncTime || delay > 2*syncTime {
			t.Fatalf("a sync takes %v, and the delay reads %v", syncTime, delay)
		}
	}
	if r.Syncs() != syncs {
		t.Fatalf("%d syncs, want %d", r.Syncs(), syncs)
	}
}

func TestTheNextSyncWaitsForNeitherTheLoopNorItsBytes(t *testing.T) {
	r := newRig(t, func(start time.Duration) time.Duration { return start + 10*ms })
	r.appendEntry(100)
	r.Advance(false)
	r.work()
	r.writtenInGaps = 0
	for range 4 {
		r.now += 2 * ms
		r.appendEntry(DefaultAheadBytes)
		r.Advance(false)
	}
	r.now = 10 * ms
	r.workOffLoop()
	if len(r.syncStarts) != 2 || r.writtenInGaps > 0 {
		t.Fatalf("syncs began at %v, and %d bytes were written between them", r.syncStarts, r.writtenInGaps)
	}
}

// A rename can wait for the folder's lock or the file system's journal while syncs go on.
// A server's loop blocks once a worker's queue is full.
func TestJobsDoNotPileUpBehindASlowRename(t *testing.T) {
	r := newRig(t, func(start time.Duration) time.Duration { return start + ms })
	r.aheadHangs = true
	for range 100 {
		r.appendEntry(DefaultAheadBytes)
		r.Advance(false)
		r.now += ms
		r.work()
	}
	if r.Syncs() < 50 || len(r.aheadJobs) > 2 {
		t.Fatalf("%d jobs wait after %d syncs", len(r.aheadJobs), r.Syncs())
	}
	for _, job := range r.aheadJobs {
		job()
	}
	names, err := r.List()
	must(t, err)
	if !slices.Contains(names, fmt.Sprintf("log-counter-%016x", r.marker.Counter())) {
		t.Fatalf("the counter is %d, and the folder holds %v", r.marker.Counter(), names)
	}
}

func TestAPowerLossTakesNothingThatWasCalledDurable(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, func(start time.Duration) time.Duration { return start + time.Duration(1+rng.IntN(6))*ms })
		var durable uint64
		r.onDurable = func(entries []*raftpb.Entry, _ []*raftpb.Message) { durable = entries[len(entries)-1].GetIndex() }
		for range 1 + rng.IntN(20) {
			r.appendEntry(rng.IntN(DefaultAheadBytes))
			r.Advance(false)
			r.now += ms
			r.work()
		}
		r.PowerLoss(rng)
		log, found, err := logstore.Open(r.Disk, logstore.Options{SectorBytes: memdisk.TearBytes})
		must(t, err)
		if log.Last().Index < durable || found.State.Counter < r.marker.Counter() || found.Suspect != "" || found.TailCut {
			t.Fatalf("seed %d: entry %d and counter %d were durable, and the log opens at %d with %+v", seed, durable, r.marker.Counter(), log.Last().Index, found)
		}
	}
}

func (r *rig) SyncDir() error {
	r.folderSyncs++
	return r.Disk.SyncDir()
}

func (r *rig) Rename(from, to string) error {
	if r.renamesFail {
		return syscall.ENOSPC
	}
	return r.Disk.Rename(from, to)
}

func TestAnEntryOfZerosTakesOneSync(t *testing.T) {
	r := newRig(t, func(start time.Duration) time.Duration { return start })
	before := r.folderSyncs
	r.appendEntry(2 * logstore.DefaultSectorBytes)
	r.Advance(false)
	if r.work(); !r.Idle() || r.Syncs() != 1 || r.folderSyncs != before {
		t.Errorf("it took %d syncs of the log, and %d of the folder", r.Syncs(), r.folderSyncs-before)
	}
}

// On a file system that copies on write, even a rename needs room.
func TestASoleVoterWaitsForRoomToProveASync(t *testing.T) {
	r := newRig(t, func(start time.Duration) time.Duration { return start })
	r.handoff.proves.Store(true)
	step := func() {
		r.now += fullDiskWait
		r.Advance(false)
		r.work()
	}
	r.appendEntry(100)
	step()
	r.renamesFail = true
	for range 3 {
		r.appendEntry(100)
		if step(); r.marker.Counter() != 1 || r.Err() != nil {
			t.Fatalf("with no room the counter is %d: %v", r.marker.Counter(), r.Err())
		}
	}
	r.renamesFail = false
	step()
	r.Restart()
	r.ForgetUnsyncedNames()
	names, err := r.List()
	must(t, err)
	if !r.Idle() || !slices.Contains(names, fmt.Sprintf("log-counter-%016x", 4)) {
		t.Errorf("the counter is %d, and a power cut leaves %v", r.marker.Counter(), names)
	}
}
