package logstore

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// crashRun drives a log at random, and knows what a crash may leave of it.
type crashRun struct {
	t    *testing.T
	name string
	rng  *rand.Rand
	disk *memdisk.Disk
	log  *Log
	// allowed is the last synced model, and each since. The last is the current one.
	allowed []model
	// Base must lie between these: trims that returned, and trims that began.
	trimmed, trimBegun uint64
}

func newCrashRun(t *testing.T, seed int) *crashRun {
	return &crashRun{t: t, name: fmt.Sprint("seed ", seed), rng: seeded(seed), disk: memdisk.New(), allowed: []model{{}}}
}

func (r *crashRun) current() model { return r.allowed[len(r.allowed)-1] }

func (r *crashRun) synced(err error) error {
	if err == nil {
		r.allowed = r.allowed[len(r.allowed)-1:]
	}
	return err
}

// open recovers the log, and fails the test unless that is one of the allowed models.
func (r *crashRun) open() error {
	l, found, err := Open(r.disk, testOptions(100+r.rng.Int64N(900)))
	if err != nil {
		return err
	}
	if found.Suspect != "" || found.TailCut || len(l.Damaged()) > 0 {
		r.t.Fatalf("%s: a mere crash left suspicion %q, a cut tail %t and damage %v", r.name, found.Suspect, found.TailCut, l.Damaged())
	}
	m, err := matching(r.allowed, l, found.State)
	if err != nil {
		r.t.Fatalf("%s: %v", r.name, err)
	}
	base := l.Base().Index
	if base < r.trimmed || base > max(r.trimBegun, m.start.Index) {
		r.t.Fatalf("%s: Base is %d, outside %d to %d", r.name, base, r.trimmed, r.trimBegun)
	}
	if found.Fresh != (m.state.Counter == 0 && m.start.Index == 0) {
		r.t.Fatalf("%s: Fresh is %t with counter %d", r.name, found.Fresh, m.state.Counter)
	}
	r.log, r.allowed, r.trimmed = l, []model{m}, base
	return nil
}

// attempt runs a write that would lead to next. Only a full disk is sure to undo it.
func (r *crashRun) attempt(next model, write func() error) error {
	err := write()
	if !errors.Is(err, syscall.ENOSPC) {
		r.allowed = append(r.allowed, next)
	}
	return err
}

func (r *crashRun) step() error {
	m := r.current()
	switch n := r.rng.IntN(100); {
	case n < 50:
		committed := m
		committed.state.Commit = max(m.state.Commit, r.log.Base().Index)
		next, entries, state := committed.grow(r.rng)
		return r.attempt(next, func() error { return r.log.Append(entries, state) })
	case n < 75:
		return r.synced(r.log.Sync())
	case n < 83:
		return r.log.Announce(r.allowed[0].state.Counter)
	case n < 87:
		return r.synced(r.log.Rotate())
	case n < 95:
		r.trimBegun = max(r.trimBegun, m.state.Commit)
		if err := r.log.TrimThrough(m.state.Commit); err != nil {
			return err
		}
		r.trimmed = r.log.Base().Index
		return nil
	case n < 97:
		base := record.Mark{Index: m.lastIndex() + 3, Term: m.state.Term, Position: m.mark(m.lastIndex()).Position + 9}
		return r.synced(r.attempt(model{start: base, state: m.state}, func() error { return r.log.Reset(base) }))
	default:
		if err := r.synced(r.log.Close()); err != nil {
			return err
		}
		return r.open()
	}
}

// run opens the log and takes steps, until one fails for any cause but a full disk.
func (r *crashRun) run(steps int, between func()) error {
	if err := r.open(); err != nil {
		return err
	}
	for range steps {
		between()
		// The crash may strike while a write to a full disk is being cleared up.
		if err := r.step(); errors.Is(err, memdisk.ErrCrashed) || (err != nil && !errors.Is(err, syscall.ENOSPC)) {
			return err
		}
		if err := r.current().differs(r.log); err != nil {
			r.t.Fatalf("%s: %v", r.name, err)
		}
	}
	return nil
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	const steps = 50
	for seed := range 40 {
		whole := newCrashRun(t, seed)
		check(t, whole.run(steps, func() {}))
		for crashAt := 1; crashAt <= whole.disk.Changes(); crashAt++ {
			r := newCrashRun(t, seed)
			r.name += fmt.Sprint(", crash at ", crashAt)
			r.disk.CrashAt(crashAt)
			if err := r.run(steps, func() {}); err == nil && r.log.Append(nil, r.current().state) == nil {
				t.Fatalf("%s: the crash went unnoticed", r.name)
			}
			r.disk.PowerLoss(seeded(crashAt))
			check(t, r.open())
			// What Open returned was durable, so it is now all that is allowed.
			r.disk.PowerLoss(seeded(-crashAt))
			check(t, r.run(5, func() {}))
		}
	}
}

// Here recovery itself crashes, a kill leaves unsynced bytes for a later power
// loss to take, syncs fail and the disk fills.
func TestFaultsUponFaults(t *testing.T) {
	for seed := range 300 {
		r := newCrashRun(t, seed)
		mischief := func() {
			switch r.rng.IntN(40) {
			case 0:
				r.disk.FailSyncs(true)
			case 1, 2:
				r.disk.SetCapacity(r.disk.Used() + r.rng.Int64N(300))
			case 3, 4, 5, 6:
				r.disk.SetCapacity(memdisk.Unlimited)
			}
		}
		for range 25 {
			r.disk.CrashAt(1 + r.rng.IntN(1+r.rng.IntN(60)))
			_ = r.run(30, mischief) // Any failure ends this life. The next Open is the check.
			r.disk.FailSyncs(false)
			if r.rng.IntN(2) == 0 {
				r.disk.Restart()
			} else {
				r.disk.PowerLoss(r.rng)
			}
		}
		r.disk.SetCapacity(memdisk.Unlimited)
		check(t, r.run(10, func() {}))
	}
}

func TestBytesOfAFailedSyncAreWrittenAgain(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.write(3)
	entry, mark := batchAfter(f.log.Last(), f.model.state.Term, 1, randomBytes(f.rng, 1000))
	check(t, f.log.Append(entriesOf(entry), f.model.state))
	f.disk.FailSyncs(true)
	if f.log.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	f.disk.FailSyncs(false)
	for name, err := range map[string]error{
		"Sync": f.log.Sync(), "Append": f.log.Append(nil, f.model.state), "Rotate": f.log.Rotate(),
		"Reset": f.log.Reset(mark), "Announce": f.log.Announce(0), "TrimThrough": f.log.TrimThrough(math.MaxUint64),
	} {
		if err == nil {
			t.Errorf("%s worked after a failed sync", name)
		}
	}

	f.reopen() // The entry is still in the page cache, so Open reports it as durable.
	f.disk.PowerLoss(f.rng)
	if f.reopen(); f.log.Last() != mark || len(f.log.Damaged()) > 0 {
		t.Fatalf("the log ends at %v with damage %v, want %v", f.log.Last(), f.log.Damaged(), mark)
	}
}

func TestAFullDiskCanBeTrimmedAndThenWritten(t *testing.T) {
	f := newFixture(t, 2, 400)
	f.write(30)
	f.disk.SetCapacity(f.disk.Used())
	if found := f.reopen(); found.Suspect != "" {
		t.Fatal(found.Suspect)
	}
	next, entries, state := f.model.grow(f.rng)
	if err := f.log.Append(entries, state); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Append to a full disk: %v", err)
	}
	check(t, f.log.TrimThrough(f.model.state.Commit))
	check(t, f.log.Append(entries, state))
	check(t, f.log.Sync())
	check(t, next.differs(f.log))
	if f.log.Bytes() != f.disk.Used() {
		t.Fatalf("Bytes() = %d, but the files have %d", f.log.Bytes(), f.disk.Used())
	}
}

// A real disk may have taken some of the refused bytes already. memdisk keeps
// only the latest version of a block, so no power loss there would show them.
func TestAnAppendThatFitsInPartIsDurablyUndone(t *testing.T) {
	d := memdisk.New()
	m := &meter{FS: d}
	l, _ := mustOpen(t, m, Options{})
	used, syncs := d.Used(), m.syncs.Load()
	d.SetCapacity(used + 5)
	if err := l.Append(nil, State{Term: 1}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Append to a full disk: %v", err)
	}
	if d.Used() != used || m.syncs.Load() != syncs+1 {
		t.Fatalf("%d bytes were left, after %d syncs", d.Used()-used, m.syncs.Load()-syncs)
	}
}
