//go:build extras

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

func TestABackupMendsItselfOrStopsRetention(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(600)
	s.backUp(dir)
	s.damageBackup(dir, 3)
	if mended := s.backUp(dir); mended.Repaired != 1 {
		t.Fatalf("an ordinary run gave %+v", mended)
	}
	s.weir("verify", dir)

	s.trim(500, 0)
	intact, positions := s.damageBackup(dir, 50)
	s.write(100)
	for range 2 {
		s.refused(": "+s.objectWith(dir, 50)+".", "backup", dir)
	}
	s.checkBackedUp(0)

	configPath := s.wiped()
	s.refused("--salvage", "restore", dir, "--config", configPath, "--all-history")
	output := s.weir("restore", dir, "--config", configPath, "--all-history", "--salvage")
	if !strings.Contains(output, "Lost        "+strings.Trim(positions, "()")+", ") {
		t.Fatalf("the salvage does not name %s:\n%s", positions, output)
	}
	if !strings.Contains(output, fmt.Sprintf("Order is broken: the records after position %d, through 700,", intact)) {
		t.Fatalf("the salvage does not say what order it breaks:\n%s", output)
	}
	s.weir("verify", s.DataDir(0))
	s.must(s.Restart(0))
	s.awaitVoters(0)
	page, err := s.client().Read(s.context(), client.Query{Limit: api.MaxPageRecords})
	s.must(err)
	var lost []uint64
	for _, r := range page.Records {
		if r.Gateway == "weir-lost-1" && r.Void {
			lost = append(lost, r.Position)
		} else {
			s.checkRecord(t, r)
		}
	}
	if len(page.Records) != 700 || len(lost) == 0 || fmt.Sprintf("(positions %d to %d)", lost[0], lost[0]+uint64(len(lost))-1) != positions {
		t.Fatalf("%s were damaged, and of %d records these are stand-ins: %v", positions, len(page.Records), lost)
	}
	if kept, known := s.status(0).KeptSince(1); kept != intact || !known {
		t.Fatalf("clients are told that all through %d is kept, not %d", kept, intact)
	}
	again, kept := s.at(50), s.at(600)
	s.must(s.gateway(s.key).Write(s.context(), again, kept))
	if again.Result.Position != 701 || kept.Result.Position != 600 {
		t.Fatalf("a lost write got %+v, and a kept one %+v", again.Result, kept.Result)
	}
}

func TestDamagedSealedIDsAreRepairedBeforeAnyoneAsks(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(1500)
	s.trim(1200, 0, 1, 2)
	// No write or lookup follows, and no restart, so only the scrub reads the file.
	oldest := s.files(s.DataDir(2), "ids-tombstone-*")[0]
	s.must(flipBit(oldest, 100))
	damaged, err := os.ReadFile(oldest)
	s.must(err)
	s.await(2, "the repair", func(api.Status) bool {
		now, _ := os.ReadFile(oldest)
		return !bytes.Equal(now, damaged) && !slices.ContainsFunc(s.files(s.DataDir(2), "ids-*"), func(name string) bool { return strings.Contains(name, "incoming") })
	})
	s.await(2, "the count of it", func(status api.Status) bool { return status.Storage.Repairs > 0 && status.Storage.Damaged == 0 })
	s.checkRetries(s.last())
	s.must(s.Stop(s.context(), 2))
	s.weir("verify", s.DataDir(2))
}

// inMemory backs up into a disk in memory.
func (s *site) inMemory(d disk.FS, o backup.Options) (backup.Result, error) {
	return s.inMemoryOf(8<<10, d, o)
}

func (s *site) inMemoryOf(objectBytes int, d disk.FS, o backup.Options) (backup.Result, error) {
	o.Path, o.Sizes = "memory", backuptest.Sizes(objectBytes)
	return backup.Run(s.t.Context(), backuptest.On(d), s.config(), o, new(folder.Progress))
}

func TestALargeBackupIsCheckedAPartAtATime(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(1200)
	s.backUp(dir)
	s.trim(1000, 0)
	s.backUp(dir)
	s.damageBackup(dir, 1100)
	s.damageBackup(dir, 400)
	opened, positions := s.onDiskInMemory(dir), ": "+s.objectWith(dir, 400)+"."

	// Each run reads about 100 records of each lap. The long history must not hold up the mending.
	mendedAt, foundAt := 0, 0
	for run := 1; run <= 14; run++ {
		label, err := folder.ReadLabel(opened)
		label.Added = 0 // or the run would read four times what the last one wrote
		s.must(errors.Join(err, label.Write(opened)))
		result, err := s.inMemory(opened, backup.Options{LeastCheckBytes: 100 * recordBytes})
		if result.Repaired > 0 {
			mendedAt = run
		}
		if found := err != nil && strings.Contains(err.Error(), positions); found && foundAt == 0 {
			foundAt = run
		} else if !found && (err != nil || foundAt != 0) {
			t.Fatalf("run %d gave %v, and the damage was found by run %d", run, err, foundAt)
		}
	}
	if mendedAt == 0 || mendedAt > 2 || foundAt < 3 {
		t.Fatalf("run %d mended a retained record, and run %d found the damaged history", mendedAt, foundAt)
	}
}

// A spoiler does one harm to a backup.
type spoiler struct {
	file   string
	offset int64 // of a flipped bit, or negative if the file is removed
}

func (p spoiler) spoil(whole *memdisk.Disk) (*memdisk.Disk, error) {
	d := whole.Clone()
	if p.offset < 0 {
		return d, d.Remove(p.file)
	}
	file, err := d.Open(p.file)
	if err != nil {
		return nil, err
	}
	var b [1]byte
	if _, err = file.ReadAt(b[:], p.offset); err == nil {
		b[0] ^= 4
		_, err = file.WriteAt(b[:], p.offset)
	}
	return d, errors.Join(err, file.Close())
}

// spoilers remove each file, and flip bits in it: most near its ends, where its structure is.
func (s *site) spoilers(d *memdisk.Disk) (all []spoiler) {
	random := rand.New(rand.NewPCG(1, 2))
	names, err := d.List()
	s.must(err)
	for _, name := range names {
		file, err := d.Open(name)
		s.must(err)
		size, err := file.Size()
		s.must(errors.Join(err, file.Close()))
		all = append(all, spoiler{name, -1})
		for range min(size, 3) {
			head, tail := min(size, 220), min(size, 40)
			all = append(all, spoiler{name, random.Int64N(size)}, spoiler{name, head - 1 - random.Int64N(min(head, 70))}, spoiler{name, size - 1 - random.Int64N(tail)})
		}
	}
	return all
}

func TestAnyOneHarmToABackupIsMendedOrSalvaged(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, dir string) {
		for _, count := range []int{140, 140, 20} {
			s.write(count)
			s.backUp(dir)
		}
		whole := s.onDiskInMemory(dir)
		if !s.oldBackups { // with these sizes it gets a list
			_, err := s.inMemory(whole, backup.Options{})
			s.must(err)
		}
		for _, harm := range s.spoilers(whole) {
			d, err := harm.spoil(whole)
			s.must(err)
			if err := s.checkSalvage(d); err != nil {
				t.Errorf("salvaging after %+v: %v", harm, err)
			}
			_, err = s.inMemory(d, backup.Options{})
			if err := errors.Join(err, s.holds(s.last())(d)); err != nil {
				t.Errorf("mending after %+v: %v", harm, err)
			}
		}
	})
}

func TestASalvageOfAPrunedBackupThatHasLostIDs(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, dir string) {
		s.write(1000)
		s.trim(600, 0)
		first := s.backUp(dir).First
		s.must(os.Remove(s.idFiles(dir)[0]))
		configPath := s.wiped()
		s.refused("--salvage", "restore", dir, "--config", configPath)
		s.refused("--accept-doubles", "restore", dir, "--config", configPath, "--salvage")
		if output := s.weir("restore", dir, "--config", configPath, "--salvage", "--accept-doubles"); !lostIDsLine.MatchString(output) {
			t.Fatalf("the IDs before position %d are gone:\n%s", first, output)
		}
		s.must(s.Restart(0))
		s.awaitVoters(0)
		s.write(100)
		s.checkLog(0)
		if kept, _ := s.status(0).KeptSince(1); kept != 1000 {
			t.Fatalf("no record was lost, and clients are told that the log is unchanged only through %d", kept)
		}
	})
}

// checkSalvage requires each record to be restored or named, and all that is still in the files to be restored.
func (s *site) checkSalvage(d *memdisk.Disk) error {
	restored, progress := memdisk.New(), new(folder.Progress)
	founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Membership: folder.NewMembers}
	r, err := backuptest.On(d).Restore(s.t.Context(), restored, folder.RestoreOptions{Founder: founder, Salvage: true}, progress)
	if err != nil {
		return err
	}
	if verdict, err := folder.Verify(s.t.Context(), restored, progress); err != nil || verdict.ProblemCount > 0 {
		return errors.Join(err, fmt.Errorf("the restored folder has the problems %q", verdict.Problems))
	}
	held, saved, givenUp := s.contents(d), s.contents(restored), 0
	for position := uint64(1); position <= s.last(); position++ {
		named := position > r.End.Position && r.Salvaged.LostEnd > 0
		for _, loss := range r.Salvaged.Losses {
			named = named || loss.After.Position < position && position <= loss.Through.Position
		}
		payload := s.at(position).Payload
		if bytes.Contains(saved, payload) == named || named && position <= r.KeptThrough {
			return fmt.Errorf("position %d is named as lost: %t, in %+v", position, named, r.Salvaged)
		}
		if named && bytes.Contains(held, payload) {
			givenUp++
		}
	}
	if givenUp > batchWrites { // one entry has one checksum
		return fmt.Errorf("%d records were given up that the files still hold", givenUp)
	}
	return nil
}

// contents joins all the files of a disk.
func (s *site) contents(d *memdisk.Disk) (all []byte) {
	names, err := d.List()
	s.must(err)
	for _, name := range names {
		file, err := d.Open(name)
		s.must(err)
		size, err := file.Size()
		s.must(err)
		data := make([]byte, size)
		if size > 0 {
			_, err = file.ReadAt(data, 0)
		}
		s.must(errors.Join(err, file.Close()))
		all = append(all, data...)
	}
	return all
}

// Only the log of a run that did not finish says which gateway has which number.
func TestASalvageGivesNoRecordToAnotherGateway(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	s.write(40)
	s.backUp(dir)
	finished := s.copyOf(dir)
	for _, name := range []string{"first", "second"} {
		key := seededKey(name, 1)
		s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: name, PublicKey: key.PublicKey()}}))
		s.must(s.gateway(key).Write(s.context(), &client.Entry{Payload: []byte(name)}))
	}
	s.backUp(dir)
	for _, path := range s.files(finished, "*state-*") { // as if that run had stopped before its checkpoint
		s.must(os.Rename(path, filepath.Join(dir, filepath.Base(path))))
	}
	s.withEntry(dir, 41, func(log *logstore.Log, _ logstore.State, index uint64) error {
		registration, err := log.Locate(index - 1)
		s.must(err)
		return flipBit(filepath.Join(dir, registration.File), registration.Offset+registration.Bytes-1)
	})

	output := s.weir("restore", dir, "--config", s.wiped(), "--salvage")
	s.weir("verify", s.DataDir(0))
	if !strings.Contains(output, "with any records after position 40\n") || strings.Contains(output, "Order") {
		t.Fatalf("the salvage does not say where it ends:\n%s", output)
	}
}

func TestARestoreKeepsNoStandInOfAnInterruptedSalvage(t *testing.T) {
	t.Parallel()
	s, whole := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.write(100)
	_, err := s.inMemory(whole, backup.Options{})
	s.must(err)
	damaged, err := spoiler{s.firstRecordsOn(whole), 4 << 10}.spoil(whole)
	s.must(err)
	restore := func(from, into disk.FS, salvage bool) error {
		founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Membership: folder.NewMembers}
		_, err := backuptest.On(from).Restore(t.Context(), into, folder.RestoreOptions{Founder: founder, Salvage: salvage}, new(folder.Progress))
		return err
	}
	uninterrupted := memdisk.New()
	s.must(restore(damaged, uninterrupted, true))
	restored := memdisk.New()
	restored.CrashAt(uninterrupted.Changes() - 1) // as it removes its label
	if restore(damaged, restored, true) == nil {
		t.Fatal("the salvage was not interrupted")
	}
	restored.Restart()

	s.must(restore(whole, restored, false))
	saved := s.contents(restored)
	for position := uint64(1); position <= s.last(); position++ {
		if !bytes.Contains(saved, s.at(position).Payload) {
			t.Fatalf("position %d is missing", position)
		}
	}
}
