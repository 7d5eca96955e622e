//go:build extras

package operations

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// interrupt cuts the power at each change that a job makes to a copy of a disk.
// Each time it checks what is left, runs the job again and checks that too. It
// returns the disk as the job leaves it when nothing goes wrong.
func interrupt(t *testing.T, before *memdisk.Disk, job, left, finished func(*memdisk.Disk) error) *memdisk.Disk {
	t.Helper()
	whole := before.Clone()
	changes := whole.Changes()
	if err := job(whole); err != nil {
		t.Fatal(err)
	}
	changes = whole.Changes() - changes
	whole.PowerLoss(rand.New(rand.NewPCG(1, 0)))
	if err := finished(whole); err != nil || changes == 0 {
		t.Fatalf("with no interruption, after %d changes: %v", changes, err)
	}
	for change := 1; change <= changes; change++ {
		d := before.Clone()
		d.CrashAt(change)
		steps := []func(*memdisk.Disk) error{left, job, finished}
		if job(d) == nil {
			steps = steps[2:] // it says that it has finished, so it must have
		}
		d.PowerLoss(rand.New(rand.NewPCG(1, uint64(change))))
		for i, step := range steps {
			if err := step(d); err != nil {
				t.Fatalf("step %d of %d, after a power loss at change %d of %d: %v", i+1, len(steps), change, changes, err)
			}
		}
	}
	t.Logf("interrupted at each of %d changes", changes)
	return whole
}

func TestEveryJobSurvivesAPowerLossAtAnyMoment(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	ctx, progress := t.Context(), new(folder.Progress)
	// sound checks a folder, which must reach a position after so many changes of epoch.
	sound := func(last uint64, epochs int) func(*memdisk.Disk) error {
		return func(d *memdisk.Disk) error {
			verdict, err := backuptest.On(d).Verify(ctx, progress)
			if err == nil && (verdict.ProblemCount > 0 || verdict.Last < last || len(verdict.Ancestors) < epochs) {
				return fmt.Errorf("want position %d after %d epochs, got %+v", last, epochs, verdict)
			}
			return err
		}
	}
	backUp := func(d *memdisk.Disk) error {
		_, err := s.inMemoryOf(16<<10, d, backup.Options{Prune: true})
		return err
	}

	s.write(400)
	s.trim(300, 0)
	unusable := func(d *memdisk.Disk) error {
		if names, err := d.List(); !slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, "folder-") }) || folder.CheckServable(d) != nil {
			return err
		}
		return errors.New("a validator would run on it")
	}
	backed := interrupt(t, memdisk.New(), backUp, unusable, sound(400, 0))
	// Each of the other attempts began in an empty folder at the same path, and so took back the report.
	s.checkBackedUp(0)
	s.must(backUp(backed))
	s.checkBackedUp(400)
	s.write(200)
	s.trim(400, 0)
	backed = interrupt(t, backed, backUp, sound(400, 0), sound(600, 0))
	s.checkBackedUp(600)

	founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1", "v2": "v2:1"}, Membership: folder.NewMembers, Now: time.UnixMilli(1000)}
	restored := interrupt(t, memdisk.New(), func(d *memdisk.Disk) error {
		if sound(600, 1)(d) == nil {
			return nil // only the last sync was cut short
		}
		_, err := backuptest.On(backed).Restore(ctx, d, folder.RestoreOptions{Founder: founder}, progress)
		return err
	}, func(d *memdisk.Disk) error {
		if unusable(d) == nil {
			return nil
		}
		return sound(600, 1)(d)
	}, sound(600, 1))

	recovered := interrupt(t, restored, func(d *memdisk.Disk) error {
		recovery, err := folder.PlanRecovery(ctx, d, folder.RecoveryOptions{Founder: founder}, progress)
		if err != nil {
			return err
		}
		return recovery.Carry(ctx)
	}, func(d *memdisk.Disk) error {
		if folder.CheckServable(d) == nil {
			return sound(600, 1)(d)
		}
		return nil
	}, sound(600, 2))

	interrupt(t, recovered.Copy(), func(d *memdisk.Disk) error { return folder.Vouch(d, "v1", folder.Simulated{}) }, sound(600, 2), func(d *memdisk.Disk) error {
		verdict, err := backuptest.On(d).Verify(ctx, progress)
		if verdict.Suspect != "" {
			return errors.New(verdict.Suspect)
		}
		return err
	})
}

func TestAPruneMakesRoomForTheNewRecords(t *testing.T) {
	t.Parallel()
	for _, remember := range []string{"0", "forever"} {
		t.Run(remember, func(t *testing.T) {
			t.Parallel()
			s, progress := start(t, cluster.Options{Validators: 1}), new(folder.Progress)
			s.weir("retention", "--remember-ids", remember, "--yes")
			capacity := int64(1 << 30)
			backUp := func(d *memdisk.Disk, prune bool) error {
				d.SetCapacity(capacity) // which a clone does not keep
				_, err := s.inMemoryOf(64<<10, d, backup.Options{Prune: prune})
				return err
			}
			restorable := func(last uint64) func(*memdisk.Disk) error {
				return func(d *memdisk.Disk) error {
					if verdict, err := backuptest.On(d).Verify(t.Context(), progress); err != nil || verdict.ProblemCount > 0 || verdict.Last < last {
						return errors.Join(err, fmt.Errorf("want position %d, got %+v", last, verdict))
					}
					founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Membership: folder.NewMembers}
					_, err := backuptest.On(d).Restore(t.Context(), memdisk.New(), folder.RestoreOptions{Founder: founder}, progress)
					return err
				}
			}
			full := memdisk.New()
			for range 3 {
				s.extend(nil, 300, client.NewID)
				s.must(backUp(full, false))
			}
			capacity = full.Used() + 1<<20 + 50<<10
			s.extend(nil, 400, client.NewID)
			s.trim(800, 0) // its entry lies beyond all that fits
			if err := backUp(full, false); err == nil || !strings.Contains(err.Error(), "--prune") {
				t.Fatalf("with no prune, the backup gave %v", err)
			}
			interrupt(t, full, func(d *memdisk.Disk) error { return backUp(d, true) }, restorable(900), restorable(1300))
		})
	}
}

func TestAPruneCatchesUpByTurnsWithTrims(t *testing.T) {
	t.Parallel()
	s, d := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.weir("retention", "--remember-ids", "forever", "--yes")
	backUp := func() (backup.Result, error) {
		return s.inMemoryOf(64<<10, d, backup.Options{Prune: true})
	}
	s.extend(nil, 600, client.NewID)
	_, err := backUp()
	s.must(err)
	d.SetCapacity(d.Used() + 1<<20 + 200<<10)
	s.extend(nil, 2000, client.NewID)
	for run, reached := 1, uint64(600); ; run++ {
		s.trim(reached, 0)
		result, err := backUp()
		if err == nil && run > 1 && result.Last == 2600 {
			break
		}
		if err == nil || s.status(0).BackedUp <= reached {
			t.Fatalf("run %d gave %v, and the log counts as backed up through position %d, as before", run, err, s.status(0).BackedUp)
		}
		reached = s.status(0).BackedUp
	}
	if verdict, err := backuptest.On(d).Verify(t.Context(), new(folder.Progress)); err != nil || verdict.ProblemCount > 0 {
		t.Fatal(verdict, err)
	}
}

func TestAPruneNeedsNoRoomForAllTheTrimmedIDsAtOnce(t *testing.T) {
	t.Parallel()
	s, d := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.weir("retention", "--remember-ids", "forever", "--yes")
	backUp := func() {
		_, err := s.inMemoryOf(64<<10, d, backup.Options{Prune: true})
		s.must(err)
	}
	for range 12 {
		s.extend(nil, 500, client.NewID)
		backUp()
	}
	d.SetCapacity(d.Used() + 60<<10) // a third of what the IDs take
	s.trim(6000, 0)
	s.extend(nil, 100, client.NewID)
	backUp()
}
