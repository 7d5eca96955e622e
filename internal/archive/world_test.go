package archive_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"filippo.io/age"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

var (
	// tiny sizes give a few dozen records a tree of several heights.
	tiny     = archive.Sizes{ObjectBytes: 600, AtOnce: 1, Round: 3, Loose: 2, List: 3}
	key, _   = age.GenerateHybridIdentity()
	signer   = api.NewSigner(api.Synthetic, [api.KeyBytes]byte{1})
	shopKey  = signer.PublicKey()
	founding = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

// world is a cluster's real log, state and ID index, in which every entry commits at once.
type world struct {
	t      testing.TB
	random *rand.Rand
	bucket *memory
	log    *logstore.Log
	state  *state.State
	reader *reader.Reader
	index  *ids.Index
	// history is every record that the log has held, from position 1.
	history []record.Record
	// keeps is set while retention wants no trim.
	keeps bool
	// clockAhead is how fast the gateway's clock is.
	clockAhead time.Duration
	// undated has batches repeat the last date, as while the validators' clocks disagree.
	undated bool
}

func newWorld(t testing.TB, seed uint64, others ...string) *world {
	var members []*wire.Member
	for i, name := range append([]string{"v1"}, others...) {
		members = append(members, &wire.Member{Name: name, Address: name + ":1", Voter: uint64(i + 1)})
	}
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), bucket: newMemory()}
	snapshot, err := state.Found(state.Founding{
		Found: api.Found{Lab: true, Signatures: api.Synthetic}, LogID: api.LogID{1, byte(seed)}, IndexKey: [32]byte{2, byte(seed)},
		Members: members,
	})
	w.must(err)
	w.open(memdisk.New(), snapshot)
	w.must(w.command(api.Command{AddGateways: []api.NewGateway{{Name: "shop", PublicKey: shopKey[:]}}}))
	w.must(w.command(api.Command{SetRetention: &api.RetentionChange{RememberIDSeconds: new(-int64(seed % 2))}}))
	return w
}

func (w *world) open(dir *memdisk.Disk, snapshot state.Snapshot) {
	var err error
	w.state = &state.State{}
	w.state.Restore(snapshot)
	w.log, _, err = logstore.Open(dir, logstore.Options{})
	w.must(err)
	w.reader = reader.New(w.log, w.state, 1<<20)
	w.reader.Publish(w.log.Last())
	w.reader.IndexTimes(dir, timeindex.DefaultBlock)
	w.index, err = ids.Open(dir, w.reader.Source(), ids.Options{Key: [32]byte(w.cluster().IndexKey), Span: 256})
	w.must(err)
}

func (w *world) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) cluster() *wire.Cluster { return w.state.Cluster() }
func (w *world) last() uint64           { return w.log.Last().Position }
func (w *world) trimmed() uint64        { return w.cluster().Trim.GetPosition() }

func (w *world) commit(data []byte) error {
	e := &raftpb.Entry{Index: new(w.log.Last().Index + 1), Term: new(max(w.log.Last().Term, 1)), Type: raftpb.EntryNormal.Enum(), Data: data}
	w.must(w.log.Append([]*raftpb.Entry{e}, logstore.State{Term: e.GetTerm(), Commit: e.GetIndex(), Counter: e.GetIndex()}))
	w.must(w.log.Sync())
	w.reader.Publish(w.log.Last())
	applied, err := w.state.Apply(e)
	w.must(err)
	batch, err := record.Open(e)
	if w.must(err); batch.Count > 0 {
		w.index.Add(batch.First, batch.Heads)
	}
	return applied.Err
}

func (w *world) send(c *wire.Command) error {
	data, err := proto.Marshal(c)
	w.must(err)
	return w.commit(record.CommandData(data))
}

func (w *world) command(c api.Command) error {
	stored, err := state.Encode(&c)
	w.must(err)
	return w.send(stored)
}

func (w *world) setArchive(to *age.HybridIdentity) {
	w.must(w.command(api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", Recipients: []string{to.Recipient().String()}, Replace: true}}))
}

// write commits batches a second apart. One ID in four is random, and so is never forgotten.
func (w *world) write(batches int) { w.writeUpTo(4, batches) }

func (w *world) writeUpTo(records, batches int) {
	for range batches {
		first := w.last() + 1
		date := record.Date{UnixMilli: founding.UnixMilli() + 1000*int64(first), Known: true}
		var rows [][]byte
		for range 1 + w.random.IntN(records) {
			r := record.Record{Key: record.Key{Gateway: 1}, KeyVersion: 1, Payload: binary.AppendUvarint(nil, w.random.Uint64())}
			binary.BigEndian.PutUint64(r.ID[:], uint64(date.UnixMilli+w.clockAhead.Milliseconds())<<16|0x7000)
			binary.BigEndian.PutUint64(r.ID[8:], w.random.Uint64()>>2|1<<63)
			if w.random.IntN(4) == 0 {
				binary.BigEndian.PutUint64(r.ID[:], w.random.Uint64()<<16|1<<63|0x4000)
			}
			r.Signature = new(signer.Sign(api.AppendSigned(nil, api.LogID(w.cluster().LogId), "shop", r.ID, r.Payload)))[:]
			rows, w.history = append(rows, r.Append(nil)), append(w.history, r)
		}
		draft, err := record.Pack(record.NewestLevel, rows, record.Quick)
		w.must(err)
		if w.undated {
			date = w.state.Date()
		}
		w.must(w.commit(draft.Place(first, date)))
	}
	w.must(w.log.Rotate())
}

// trim deletes all that the state lets go, from the disk too.
func (w *world) trim() {
	mark, err := w.reader.TrimMark(min(state.BackupLimit(w.cluster()), state.Checked(w.cluster()), w.last()))
	w.must(err)
	w.must(w.send(&wire.Command{Trim: mark}))
	c := w.cluster()
	w.noteTimes()
	w.index.SetPlan(ids.Plan{Horizon: c.Horizon.GetPosition(), HorizonMilli: c.Horizon.GetUnixMilli()})
	for w.index.Seal(w.trimmed()); w.index.Urgency() != ids.Idle; {
		_, err := w.index.Work(1<<20, true)
		w.must(err)
	}
	w.must(w.log.TrimThrough(c.Trim.GetIndex()))
}

func (w *world) source() archive.Source {
	trim := w.cluster().Trim.Value()
	source := archive.Source{Log: w.log, Index: w.index, State: w.state.Snapshot(), Applied: w.log.Last(), Commanded: w.state.Commanded(), Start: trim, Trim: trim}
	if source.TimesThrough = w.reader.TimesOfExactly; !w.keeps {
		source.TrimDue = state.Witnessed(w.cluster()).GetPosition()
	}
	return source
}

func (w *world) report(r *wire.ArchiveReport) { _ = w.send(&wire.Command{ArchiveReport: r}) }

// upload does rounds until none has work left, and returns the problem that the log then knows of.
func (w *world) upload() api.ArchiveProblem {
	return w.uploadTo(w.bucket)
}

func (w *world) uploadTo(b bucket.Bucket) api.ArchiveProblem {
	u := archive.Uploader{Name: "v1", Sizes: tiny}
	for more := true; more || w.cluster().Archive.Problem == nil && w.source().TrimDue > state.Checked(w.cluster()); {
		var report *wire.ArchiveReport
		report, more = u.Step(w.t.Context(), b, w.source())
		w.report(report)
	}
	return api.ArchiveProblem(w.cluster().Archive.Problem.GetReason())
}

func (w *world) wantProblem(want api.ArchiveProblem) {
	w.t.Helper()
	before := w.trimmed()
	if got := w.upload(); got != want {
		w.t.Fatalf("want the problem %q, got %v", want, w.cluster().Archive.Problem)
	}
	if want == "" && state.BackupLimit(w.cluster()) != w.last() {
		w.t.Fatalf("the log ends at %d, and the archive is at %v", w.last(), w.cluster().Archive)
	}
	if want != "" {
		all := w.send(&wire.Command{Trim: wire.MarkOf(w.log.Last())})
		if w.trim(); w.trimmed() != before || api.ReasonOf(all) != api.Rejected {
			w.t.Fatalf("in spite of %q, the log was trimmed from %d to %d: %v", want, before, w.trimmed(), all)
		}
	}
}

func (w *world) openArchive(manifest string) *archive.Archive {
	w.t.Helper()
	a, err := archive.Open(w.t.Context(), w.bucket, []age.Identity{key}[:len(w.cluster().Archive.Recipients)], manifest)
	w.must(err)
	return a
}

func everything(*archive.Ref) bool { return true }

// checkHolds compares each record of an archive with the history. It must hold at least those after from, through last.
func (w *world) checkHolds(a *archive.Archive, from, last uint64) {
	w.t.Helper()
	next := from + 1
	for part := range a.Read(w.t.Context(), everything) {
		w.must(part.Err)
		for _, e := range part.Entries {
			batch, err := record.Open(e)
			w.must(err)
			records, err := batch.Records()
			w.must(err)
			for position, r := range records.From(0) {
				if position != next || position > uint64(len(w.history)) || !bytes.Equal(r.Append(nil), w.history[position-1].Append(nil)) {
					w.t.Fatalf("for position %d, the archive has position %d: %+v", next, position, r)
				}
				next++
			}
		}
	}
	if next <= last {
		w.t.Fatalf("the archive ends at position %d, and must reach %d", next-1, last)
	}
}

func (w *world) founder() folder.Founder {
	return folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Simulated: folder.Simulated{Random: w.random.Uint64}}
}

// restore makes a new cluster from a manifest, or the newest. It must know the ID of every record that it kept, and of none that it undid.
func (w *world) restore(manifest string, allHistory bool) *world {
	w.t.Helper()
	return w.restoreBy(manifest, folder.RestoreOptions{AllHistory: allHistory, Founder: w.founder()})
}

func (w *world) restoreBy(manifest string, o folder.RestoreOptions) *world {
	w.t.Helper()
	dir := memdisk.New()
	recovery, err := folder.RestoreArchive(w.t.Context(), w.openArchive(manifest), dir, o, &folder.Progress{})
	w.must(err)
	snapshot, err := state.Load(dir)
	w.must(err)
	kept := recovery.KeptThrough
	restored := &world{t: w.t, random: w.random, bucket: w.bucket, history: w.history[:kept:kept]}
	restored.open(dir, snapshot)
	for i, r := range w.history {
		match, err := restored.index.Find(r.Key, r.Payload)
		w.must(err)
		position := uint64(i + 1)
		known := match.Position == position && match.SamePayload || match.Forgotten >= position && position <= w.cluster().Horizon.GetPosition()
		if position <= kept && !known || position > kept && (match.Position != 0 || match.Forgotten != 0) {
			w.t.Fatalf("after a restore through %d, the ID at position %d gets %+v", kept, position, match)
		}
	}
	return restored
}

func (w *world) noteTimes() {
	times, err := w.reader.TrimmedTimes(w.trimmed(), math.MaxInt)
	w.must(err)
	w.state.SetTrimmedTimes(times)
}
