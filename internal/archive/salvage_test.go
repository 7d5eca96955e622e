package archive_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// salvage counts the records that it gives up.
func (w *world) salvage(a *archive.Archive) (lost uint64) {
	w.t.Helper()
	r, err := folder.RestoreArchive(w.t.Context(), a, memdisk.New(), folder.RestoreOptions{Salvage: true, Founder: w.founder()}, &folder.Progress{})
	w.must(err)
	for _, loss := range r.Salvaged.Losses {
		lost += loss.Through.Position - loss.After.Position
	}
	return lost + w.last() - r.End.Position
}

func TestASalvageNeedsOnlyOneCopyOfTheRows(t *testing.T) {
	w := newWorld(t, 0)
	w.setPlainArchive("s3://vault")
	w.writeUpTo(1, 200)
	w.stepBy(&archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}, w.source())
	clear(w.bucket.objects[w.bucket.below("records/")[0]][:memdisk.SectorBytes])
	if lost := w.salvage(w.openArchive("")); lost > 0 {
		t.Fatalf("%d records were given up", lost)
	}
}

func TestASalvageDecryptsPastDamage(t *testing.T) {
	w := newWorld(t, 0)
	w.setArchive(key)
	w.writeUpTo(100, 200)
	w.stepBy(&archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}, w.source())
	data := w.bucket.objects[w.bucket.below("records/")[0]]
	inChunk := w.last() * 64 << 10 / uint64(len(data))
	for _, at := range []int{10_000, len(data) / 3, len(data) - 1} {
		data[at] ^= 1
		if lost := w.salvage(w.openArchive("")); lost > inChunk+200 {
			t.Errorf("a wrong bit at %d cost %d of %d records", at, lost, w.last())
		}
		data[at] ^= 1
	}
}

func TestPastTheSavedStateASalvageEndsOnlyAtALostCommand(t *testing.T) {
	w, u := newWorld(t, 0), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	w.setPlainArchive("s3://vault")
	w.stepBy(u, w.source())
	w.writeUpTo(1, 20)
	w.must(w.command(api.Command{AddGateways: []api.NewGateway{{Name: "newcomer", PublicKey: shopKey[:]}}}))
	w.writeUpTo(1, 200)
	u.ObjectBytes, u.Round = 16<<10, 1
	w.stepBy(u, w.source())

	a, data := w.openArchive(""), w.bucket.objects[w.bucket.below("records/")[1]]
	for _, r := range w.history[4:6] {
		data[bytes.Index(data, r.Signature)] ^= 1
	}
	if unarchived := w.last() - a.End.Position; unarchived == 0 || w.salvage(a) != unarchived+2 {
		t.Fatalf("the archive lacks %d records and has lost two, and the salvage gave up %d", unarchived, w.salvage(a))
	}
	data[bytes.Index(data, []byte("newcomer"))] ^= 1
	if kept := w.last() - w.salvage(a); kept > 18 {
		t.Fatalf("%d records were kept, though a gateway was lost after 20", kept)
	}
}

// deniesOnce says once that an object is not there.
type deniesOnce struct {
	*memory
	name   string
	denied atomic.Bool
}

func (b *deniesOnce) Get(ctx context.Context, name string, w io.Writer) error {
	if name == b.name && !b.denied.Swap(true) {
		return bucket.ErrNotFound
	}
	return b.memory.Get(ctx, name, w)
}

func TestASalvageGivesNothingUpForOneWrongAnswer(t *testing.T) {
	w := untrimmed(t)
	a, err := archive.Open(t.Context(), &deniesOnce{memory: w.bucket, name: w.bucket.below("records/")[3]}, nil, "")
	w.must(err)
	if lost := w.salvage(a); lost > 0 {
		t.Fatalf("%d records were given up", lost)
	}
}

func TestASalvageRemakesDamagedIDsAndKeepsNoneOfTheirRecords(t *testing.T) {
	for seed := range uint64(2) { // of which one forgets IDs
		w := newWorld(t, seed)
		w.setPlainArchive("s3://vault")
		for range 4 {
			w.writeUpTo(60, 10)
			w.trimAll()
		}
		w.grow(1)
		for _, name := range w.bucket.below("ids/") {
			w.bucket.objects[name][9] ^= 1
			if base := w.restoreBy("", folder.RestoreOptions{Salvage: true, Founder: w.founder()}).log.Base(); base.Position != w.trimmed() {
				t.Fatalf("the log was trimmed through %d, and the salvage kept all after %d", w.trimmed(), base.Position)
			}
			w.bucket.objects[name][9] ^= 1
		}
	}
}

func TestASalvageBarsTheLostIDsOfAFastClock(t *testing.T) {
	w := newWorld(t, 1)
	w.setPlainArchive("s3://vault")
	w.clockAhead = time.Hour
	w.write(10)
	w.clockAhead = 1000 * time.Hour
	w.write(5)
	fast := w.history
	w.clockAhead = 0
	w.wantProblem("")
	w.trim()
	for _, name := range w.bucket.below("records/") {
		clear(w.bucket.objects[name])
	}
	w.keeps = true
	w.write(3)
	w.upload()
	for _, name := range w.bucket.below("ids/") {
		clear(w.bucket.objects[name])
	}

	dir, now := memdisk.New(), founding.Add(2*time.Hour)
	options := folder.RestoreOptions{Salvage: true, AcceptDoubles: true, Founder: w.founder()}
	options.Now = now
	_, err := folder.RestoreArchive(t.Context(), w.openArchive(""), dir, options, &folder.Progress{})
	w.must(err)
	snapshot, err := state.Load(dir)
	w.must(err)
	w.open(dir, snapshot)
	lost := snapshot.Checkpoint.Cluster.LostIds
	for _, r := range fast {
		match, err := w.index.Find(r.Key, r.Payload)
		if _, dated := api.IDTime(r.ID); err != nil || dated && match.Forgotten == 0 && !state.MayBeLost(lost, r.Key) {
			t.Fatalf("the lost ID %s could commit again: %v", r.ID, err)
		}
	}
	for _, later := range []time.Duration{0, 500 * time.Hour, 2000 * time.Hour} {
		fresh := fast[0].Key
		binary.BigEndian.PutUint64(fresh.ID[:], uint64(now.Add(later).UnixMilli())<<16|0x7000)
		if match, err := w.index.Find(fresh, nil); err != nil || match.Forgotten != 0 || state.MayBeLost(lost, fresh) {
			t.Fatalf("an ID that is new %v later gets %+v, %v, with %v", later, match, err, lost)
		}
	}
}

// countsUnreadable counts the reads that meet a bad sector.
type countsUnreadable struct {
	bucket.Bucket
	reads atomic.Int32
}

func (b *countsUnreadable) Get(ctx context.Context, name string, w io.Writer) error {
	err := b.Bucket.Get(ctx, name, w)
	if disk.IsUnreadable(err) {
		b.reads.Add(1)
	}
	return err
}

func TestASalvageGoesThroughBadSectorsOnce(t *testing.T) {
	w, d := newWorld(t, 0), memdisk.New()
	objects := &countsUnreadable{Bucket: backuptest.On(d).Objects}
	w.setPlainArchive("s3://vault")
	w.writeUpTo(1, 200)
	(&archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}).Step(t.Context(), objects, w.source())
	files, err := d.List()
	w.must(err)
	w.must(d.SpoilSector(files[slices.IndexFunc(files, func(name string) bool { return strings.Contains(name, "records") })], 3*memdisk.SectorBytes))
	a, err := archive.Open(t.Context(), objects, nil, "")
	w.must(err)
	if lost := w.salvage(a); lost == 0 || lost > 50 || objects.reads.Load() != 1 {
		t.Fatalf("the salvage gave up %d records, and met the bad sector in %d reads", lost, objects.reads.Load())
	}
}

func TestASalvageHidesItsLossesUntilItHasARecordOfItsOwn(t *testing.T) {
	w := newWorld(t, 0)
	w.setPlainArchive("s3://vault")
	w.keeps = true
	w.write(20)
	w.wantProblem("")
	clear(w.bucket.objects[w.bucket.below("records/")[2]])
	dir := memdisk.New()
	_, err := folder.RestoreArchive(t.Context(), w.openArchive(""), dir, folder.RestoreOptions{Salvage: true, Founder: w.founder()}, &folder.Progress{})
	w.must(err)
	snapshot, err := state.Load(dir)
	w.must(err)
	w.open(dir, snapshot)
	for _, want := range []bool{true, false} {
		w.wantProblem("")
		if _, hides := w.openArchive("").Hides(t.Context()); hides != want {
			t.Fatalf("want %t, got %t", want, hides)
		}
		w.write(1)
	}
}
