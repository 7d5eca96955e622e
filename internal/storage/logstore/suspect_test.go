package logstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// restoreAfter overwrites the folder with a backup from before act.
func restoreAfter(act func(*fixture)) func(*fixture) {
	return func(f *fixture) {
		backup := f.disk.Copy()
		act(f)
		f.disk.Overwrite(backup)
	}
}

func removeSegment(pick func([]*segment) *segment) func(*fixture) {
	return func(f *fixture) { check(f.tb, f.disk.Remove(pick(f.log.segments).name())) }
}

// mishaps are the ways in which a folder can forget, each with words of its cause.
var mishaps = []struct {
	name, cause string
	happen      func(*fixture)
}{
	{"copied", "birth time", func(f *fixture) { f.disk = f.disk.Copy() }},
	{"overwritten after one append", "written over", restoreAfter(func(f *fixture) { f.write(1) })},
	{"overwritten after rotations", "written over", restoreAfter(func(f *fixture) { f.write(30) })},
	{"overwritten after a trim", "written over", restoreAfter(func(f *fixture) {
		f.write(30)
		check(f.tb, f.log.TrimThrough(f.model.state.Commit))
	})},
	{"overwritten after a reset", "written over", restoreAfter(func(f *fixture) {
		check(f.tb, f.log.Reset(record.Mark{Index: 900, Term: 90, Position: 9000}))
	})},
	{"first segment lost", "is missing", removeSegment(func(s []*segment) *segment { return s[0] })},
	{"middle segment lost", "is missing", removeSegment(func(s []*segment) *segment { return s[2] })},
	{"last segment lost", "had reached", removeSegment(func(s []*segment) *segment { return s[len(s)-1] })},
	{"all segments lost", "is missing", func(f *fixture) {
		for _, s := range f.log.segments {
			check(f.tb, f.disk.Remove(s.name()))
		}
	}},
	{"all segments garbage", "no readable header", func(f *fixture) {
		for _, s := range f.log.segments {
			putFile(f.tb, f.disk, s.name(), randomBytes(f.rng, f.rng.IntN(400)))
		}
	}},
	{"middle segment cut short", "does not reach", func(f *fixture) {
		name := f.log.segments[1].name()
		putFile(f.tb, f.disk, name, contentOf(f.tb, f.disk)[name][:300])
	}},
	{"synced header damaged", "had been synced", func(f *fixture) {
		f.options.SegmentBytes = 0
		f.reopen()
		offset := f.log.writer.end
		f.write(3)
		check(f.tb, f.disk.FlipByte(f.log.active().name(), offset, 1))
	}},
	{"note of a suspicion damaged", "note of why", func(f *fixture) { putFile(f.tb, f.disk, suspectName, []byte("?")) }},
}

func afterMishap(t *testing.T, happen func(*fixture)) *fixture {
	f := newFixture(t, 8, 600)
	f.write(30)
	happen(f)
	f.disk = f.disk.Clone()
	return f
}

func TestSuspicionLastsUntilANewIdentityIsSynced(t *testing.T) {
	for _, mishap := range mishaps {
		t.Run(mishap.name, func(t *testing.T) {
			f := afterMishap(t, mishap.happen)
			found := f.reopen()
			if !strings.Contains(found.Suspect, mishap.cause) || found.Fresh || found.OnlyMoved != (mishap.name == "copied") {
				t.Fatalf("Open found %+v, want a cause with %q", found, mishap.cause)
			}
			if found.State.Counter != f.model.state.Counter || found.State.Commit > f.log.Last().Index {
				t.Fatalf("state %+v with last %v, want counter %d", found.State, f.log.Last(), f.model.state.Counter)
			}
			last := f.log.Last()
			f.disk.PowerLoss(f.rng)
			if again := f.reopen(); !reflect.DeepEqual(again, found) || f.log.Last() != last {
				t.Fatalf("the second Open found %+v, the first %+v", again, found)
			}

			renewed := found.State
			renewed.Local = []byte("new identity")
			check(t, f.log.Append(nil, renewed))
			if f.log.ClearSuspect() == nil {
				t.Fatal("ClearSuspect worked before the new identity was synced")
			}
			check(t, f.log.Sync())
			check(t, f.log.ClearSuspect())
			f.disk.PowerLoss(f.rng)
			if found := f.reopen(); !reflect.DeepEqual(found, Recovery{State: renewed}) {
				t.Fatalf("after ClearSuspect, Open found %+v", found)
			}
			check(t, f.log.Scrub(new(uint64), math.MaxInt))
			check(t, f.log.DropAside())
			if f.log.Bytes() != f.disk.Used() || len(f.log.Damaged()) > 0 {
				t.Fatalf("the log has %d bytes and damage %v, the folder %d", f.log.Bytes(), f.log.Damaged(), f.disk.Used())
			}
		})
	}
}

func TestOpenCountsDamageOnceAndACopyNever(t *testing.T) {
	for _, mishap := range mishaps {
		want := uint64(1)
		if slices.Contains([]string{"birth time", "written over", "note of why"}, mishap.cause) {
			want = 0
		}
		f := afterMishap(t, mishap.happen)
		if f.reopen(); f.log.Mends() != want {
			t.Errorf("%s: Open counted %d", mishap.name, f.log.Mends())
		}
		if f.reopen(); f.log.Mends() != 0 {
			t.Errorf("%s: the next Open counted it too", mishap.name)
		}
	}
}

func TestSuspicionSurvivesACrashAtEveryStepOfOpen(t *testing.T) {
	for _, mishap := range mishaps {
		f := afterMishap(t, mishap.happen)
		whole := f.disk.Clone()
		want, _ := mustOpen(t, whole, f.options)
		for attempt := range 4 * whole.Changes() {
			d := f.disk.Clone()
			d.CrashAt(1 + attempt/4)
			if _, _, err := Open(d, f.options); err == nil {
				t.Fatalf("%s: the crash went unnoticed", mishap.name)
			}
			d.PowerLoss(seeded(attempt))
			l, found := mustOpen(t, d, f.options)
			if found.Suspect == "" || found.State.Counter != f.model.state.Counter || l.Last() != want.Last() {
				t.Fatalf("%s, crash at %d: found %+v and last %v, want %v", mishap.name, 1+attempt/4, found, l.Last(), want.Last())
			}
		}
	}
}

func TestASuspectOpenDestroysNothing(t *testing.T) {
	for _, mishap := range mishaps {
		f := afterMishap(t, mishap.happen)
		before := contentOf(t, f.disk)
		f.reopen()
		after := contentOf(t, f.disk)
		for name, old := range before {
			kept := !strings.HasPrefix(name, segmentPrefix)
			for _, content := range after {
				kept = kept || strings.HasPrefix(string(content), string(old))
			}
			if !kept {
				t.Errorf("%s: the bytes of %s are gone", mishap.name, name)
			}
		}
	}
}

func TestOpenReadOnlyChangesNothing(t *testing.T) {
	for _, mishap := range mishaps {
		f := afterMishap(t, mishap.happen)
		l, found, err := OpenReadOnly(f.disk, f.options)
		check(t, err)
		check(t, l.Scrub(new(uint64), math.MaxInt))
		if err := l.Append(nil, found.State); !errors.Is(err, ErrReadOnly) {
			t.Errorf("%s: Append: %v", mishap.name, err)
		}
		check(t, l.Close())
		if f.disk.Changes() != 0 {
			t.Errorf("%s: made %d changes", mishap.name, f.disk.Changes())
		}
		if want := f.reopen(); !reflect.DeepEqual(found, want) {
			t.Errorf("%s: found %+v, but Open finds %+v", mishap.name, found, want)
		}
	}
}

func TestVouchAnswersOnlyForAMove(t *testing.T) {
	for _, mishap := range mishaps {
		for _, openedFirst := range []bool{false, true} {
			f := afterMishap(t, mishap.happen)
			f.disk = f.disk.Copy()
			if openedFirst {
				f.reopen()
			}
			err := Vouch(f.disk, f.options)
			f.disk.PowerLoss(f.rng)
			found := f.reopen()
			if mishap.name != "copied" {
				if !errors.Is(err, ErrStillSuspect) || found.Suspect == "" {
					t.Errorf("%s: Vouch gave %v, and left suspicion %q", mishap.name, err, found.Suspect)
				}
				continue
			}
			check(t, err)
			if !reflect.DeepEqual(found, Recovery{State: f.model.state}) {
				t.Errorf("after Vouch, Open found %+v", found)
			}
			check(t, f.model.differs(f.log))
		}
	}
	if Vouch(memdisk.New(), Options{}) == nil {
		t.Error("Vouch accepted an empty folder")
	}
}

func TestASuspectLogKeepsTheNewestIdentityAndAPossibleCommit(t *testing.T) {
	f := newFixture(t, 12, 0)
	check(t, f.log.Append(nil, State{Term: 1, Commit: 7, Counter: 1, Local: []byte("old")}))
	lost := f.log.writer.end
	check(t, f.log.Append(nil, State{Term: 2, Counter: 2}))
	newest := State{Term: 3, Vote: 4, Commit: 9, Counter: 3, Local: []byte("new")}
	check(t, errors.Join(f.log.Append(nil, newest), f.log.Close(), f.disk.FlipByte(segmentName(1), lost, 1)))

	newest.Commit = 0
	if found := f.reopen(); found.Suspect == "" || !reflect.DeepEqual(found.State, newest) {
		t.Fatalf("Open found %+v, want %+v", found, newest)
	}
}

func TestATornTailInAMovedFolderIsNeverTakenForEntries(t *testing.T) {
	f := newFixture(t, 13, 0)
	f.write(5)
	torn, mark := batchAfter(f.log.Last(), f.model.state.Term, 1, randomBytes(f.rng, 4*memdisk.TearBytes))
	check(t, f.log.Append(entriesOf(torn), f.model.state))
	extent, err := f.log.Locate(mark.Index)
	check(t, err)
	// Only its data is lost, so its header and the state after it are whole.
	sector := (extent.Offset/memdisk.TearBytes + 2) * memdisk.TearBytes
	check(t, disk.WithFile(f.disk, extent.File, func(file disk.File, _ int64) error { return overwrite(sector, make([]byte, memdisk.TearBytes))(file) }))
	f.disk = f.disk.Copy()
	check(t, Vouch(f.disk, f.options))

	f.reopen()
	spoilIndex(t, f.disk, f.log.segments[0])
	check(t, f.model.differs(f.log))
}

// A copy of a running validator's folder has each file from a different moment.
func TestACopyOfALiveFolderOpensAsAGoodPrefix(t *testing.T) {
	for seed := range 100 {
		f := newFixture(t, seed, 500)
		f.write(15)
		names, err := f.disk.List()
		check(t, err)
		f.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		copied := memdisk.New()
		for range 1000 { // Its files must not be born at the same times as the originals.
			putFile(t, copied, "other", nil)
		}
		for _, name := range names {
			if content, ok := contentOf(t, f.disk)[name]; ok {
				putFile(t, copied, name, content)
			}
			f.write(f.rng.IntN(3))
		}
		l, found := mustOpen(t, copied, f.options)
		f.model.state.Counter = found.State.Counter // The copy cannot know of later ones.
		checkGoodPrefix(t, f, l, found)
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	const versionAt, flagsAt = len(headerMagic), len(headerMagic) + 4
	checkRefused(t, versionAt, formatVersion+1)
	checkRefused(t, flagsAt, flagRestarts<<1)
}

func checkRefused(t *testing.T, offset int, value byte) {
	t.Helper()
	d := memdisk.New()
	p := (&header{sequence: 1}).encode()[:headerBytes-4]
	p[offset] = value
	putFile(t, d, segmentName(1), binary.LittleEndian.AppendUint32(p, crc32.Checksum(p, castagnoli)))
	changes := d.Changes()
	if _, _, err := Open(d, Options{}); !errors.Is(err, ErrNewerFormat) || d.Changes() != changes {
		t.Fatalf("Open: %v, after %d changes", err, d.Changes()-changes)
	}
}
