package upkeep

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	tick         = 10 * time.Millisecond
	syncDelay    = 2 * time.Millisecond
	payloadBytes = 160
	segmentBytes = 1 << 20
	span         = 1 << 16
)

// rig is upkeep over a real log and index, on a disk that counts what upkeep
// costs it and has no page cache. The rig plays the validator, and retention.
type rig struct {
	*Upkeep
	*memdisk.Disk
	t         *testing.T
	now       time.Time
	situation Situation
	log       *logstore.Log
	reader    *reader.Reader

	bytesPerSecond float64
	behindLog      time.Duration // how long each sync waits for the log's
	writesPerTick  int
	retainBytes    int64
	level          record.Level // at Level2 the records compress to a third

	step     func() // the end of the step under way
	stepEnds time.Time
	inStep   bool
	cost     cost
}

// cost is what upkeep has taken from the disk.
type cost struct {
	busy                                time.Duration
	logRead, indexWritten, largestWrite int
	// largestStep is the most bytes that one step read and wrote.
	largestStep int
}

type rigFile struct {
	disk.File
	rig  *rig
	name string
}

func (r *rig) Create(name string) (disk.File, error) {
	f, err := r.Disk.Create(name)
	return rigFile{f, r, name}, err
}

func (r *rig) Open(name string) (disk.File, error) {
	f, err := r.Disk.Open(name)
	return rigFile{f, r, name}, err
}

func (f rigFile) charge(bytes int, prefix string, counter *int) {
	if r := f.rig; r.inStep {
		r.cost.busy += time.Duration(float64(bytes) / r.bytesPerSecond * float64(time.Second))
		if strings.HasPrefix(f.name, prefix) {
			*counter += bytes
		}
	}
}

func (f rigFile) ReadAt(p []byte, offset int64) (int, error) {
	f.charge(len(p), "log-", &f.rig.cost.logRead)
	return f.File.ReadAt(p, offset)
}

func (f rigFile) WriteAt(p []byte, offset int64) (int, error) {
	f.charge(len(p), "ids-", &f.rig.cost.indexWritten)
	if f.rig.inStep {
		f.rig.cost.largestWrite = max(f.rig.cost.largestWrite, len(p))
	}
	return f.File.WriteAt(p, offset)
}

func (f rigFile) Sync() error {
	if f.rig.inStep {
		f.rig.cost.busy += syncDelay + f.rig.behindLog
	}
	return f.File.Sync()
}

func (r *rig) SyncDir() error {
	if r.inStep {
		r.cost.busy += r.behindLog
	}
	return r.Disk.SyncDir()
}

func newRig(t *testing.T, bytesPerSecond float64, retainBytes int64) *rig {
	r := &rig{Disk: memdisk.New(), t: t, now: noon, bytesPerSecond: bytesPerSecond, retainBytes: retainBytes}
	r.situation = Situation{Running: true, SyncDelay: 2 * syncDelay}
	snapshot, err := state.Found(state.Founding{Members: []*wire.Member{{Name: "a", Voter: 1}}})
	r.must(err)
	snapshot.Checkpoint.Cluster.RetainBytes, snapshot.Checkpoint.Cluster.ForgetsIds = retainBytes, false
	snapshot.Checkpoint.Cluster.RememberSeconds, snapshot.Checkpoint.Cluster.Lab = 0, true
	s := &state.State{}
	s.Restore(snapshot)
	reserved, err := reserve.Open(r, 0)
	r.must(err)
	r.log, _, err = logstore.Open(r, logstore.Options{SegmentBytes: segmentBytes, Now: func() time.Time { return r.now }})
	r.must(err)
	r.reader = reader.New(r.log, s, batches.DefaultCacheBytes)
	index, err := ids.Open(r, r.reader.Source(), ids.Options{Span: span})
	r.must(err)
	r.Upkeep = New(Options{
		Disk: r, Reserve: reserved, Log: r.log, State: s, ReplayBytes: segmentBytes,
		Go: r.start, Now: func() time.Time { return r.now }, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
		Fail: r.must, Trimmed: func() {}, Rotate: func() { r.must(r.log.Rotate()) },
	})
	r.Install(snapshot, index)
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) start(_ host.Worker, work, done func()) {
	before, moved := r.cost.busy, r.cost.logRead+r.cost.indexWritten
	r.inStep = true
	work()
	r.inStep = false
	took := r.cost.busy - before
	r.cost.largestStep = max(r.cost.largestStep, r.cost.logRead+r.cost.indexWritten-moved)
	r.step, r.stepEnds = done, r.now.Add(took)
}

// run passes time, and returns what upkeep cost meanwhile.
func (r *rig) run(length time.Duration) cost {
	r.cost = cost{}
	for end := r.now.Add(length); r.now.Before(end); {
		next := r.now.Add(tick)
		if done := r.step; done != nil && !r.stepEnds.After(next) {
			r.now, r.step = r.stepEnds, nil
			done()
		}
		r.now = next
		if r.writesPerTick > 0 && !r.index.Full() {
			r.commit()
		}
		r.Advance(r.now, r.situation)
		r.must(r.Trouble())
	}
	return r.cost
}

func (r *rig) commit() {
	s := &r.situation
	first, records := s.Applied.Position+1, make([][]byte, r.writesPerTick)
	for i := range records {
		s.Applied.Position++
		write := record.Record{Key: keyAt(s.Applied.Position), KeyVersion: 1, Payload: make([]byte, payloadBytes), Signature: make([]byte, api.SignatureBytes)}
		records[i] = write.Append(nil)
		r.index.Add(s.Applied.Position, []record.Head{{Key: write.Key}})
	}
	draft, err := record.Pack(r.level, records, record.Quick)
	r.must(err)
	data := draft.Place(first, record.Date{UnixMilli: r.now.UnixMilli(), Known: true})
	s.Applied.Index, s.Applied.Term = s.Applied.Index+1, 1
	e := &raftpb.Entry{Index: new(s.Applied.Index), Term: new(s.Applied.Term), Data: data}
	r.must(r.log.Append([]*raftpb.Entry{e}, logstore.State{Term: 1, Commit: s.Applied.Index}))
	r.must(r.log.Sync())
	_, err = r.options.State.Apply(e)
	r.must(err)
	batch, err := r.reader.OpenNext(e)
	r.must(err)
	r.index.BoundReplay(len(data), r.options.ReplayBytes)
	r.reader.Publish(s.Applied)
	r.OnApplied(&batch.Description)

	s.NeededByPeers = s.Applied.Index
	limits := Limits{MaxBytes: r.retainBytes, Needed: s.Applied.Position}
	if through := limits.TrimPoint(r.log.Segments(), s.Applied); through.Index > s.TrimPoint.Index {
		cluster := r.options.State.Cluster()
		s.TrimPoint, cluster.Trim = through, wire.MarkOf(through)
		state.MoveHorizon(cluster, r.options.State.Date())
		s.Horizon = cluster.Horizon.GetPosition()
	}
}

// forgetIDs comes before the first write.
func (r *rig) forgetIDs() { r.options.State.Cluster().ForgetsIds = true }

// keyAt is a UUIDv7 of one of a hundred gateways, from shortly before the rig began.
func keyAt(position uint64) record.Key {
	key := record.Key{Gateway: 1 + uint32(position%100)}
	binary.BigEndian.PutUint64(key.ID[:], (uint64(noon.Add(-time.Hour).UnixMilli())+position>>12)<<16|7<<12|position&0xfff)
	key.ID[8] = 0x80
	return key
}

// flipBit damages an entry.
func (r *rig) flipBit(index uint64) {
	at, err := r.log.Locate(index)
	r.must(err)
	f, err := r.Disk.Open(at.File)
	r.must(err)
	_, err = f.WriteAt([]byte{0x55}, at.Offset+at.Bytes-1)
	r.must(err)
}
