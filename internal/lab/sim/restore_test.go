package sim

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	archiver "github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

const (
	backedUpInAStorm       = "backup made in a storm"
	scratchIgnored         = "scratch backup moved nothing"
	refusedWhileLive       = "restore refused beside a live cluster"
	restoreLostWrites      = "restore lost acknowledged writes"
	restoredChangedMembers = "restore after a change of members"
)

// backupHost is where `weir backup` runs. Time passes in the world while it waits.
type backupHost struct {
	*world
	endpoints []*machine
}

var errSilent = errors.New("no answer")

func (h backupHost) Names() (names []string) {
	for _, m := range h.endpoints {
		names = append(names, m.name)
	}
	return names
}

func (h backupHost) Timeout() time.Duration { return time.Second }
func (h backupHost) Now() time.Time         { return time.Unix(1_800_000_000, 0).Add(h.now) }

func (h backupHost) Sleep(_ context.Context, d time.Duration) error {
	h.pass(d)
	return nil
}

// wait reports whether a condition came true within a timeout.
func (h backupHost) wait(timeout time.Duration, met func() bool) bool {
	for deadline := h.now + timeout; !met() && h.now < deadline; {
		h.pass(2 * ms)
	}
	return met()
}

func (h backupHost) Fetch(_ context.Context, validator int, request *wire.Fetch, timeout time.Duration) (answer *wire.Fetched, epoch uint64, err error) {
	p := h.endpoints[validator].process
	if p == nil {
		return nil, 0, errSilent
	}
	var fetched *wire.Fetched
	var refusal error
	serve := func() { p.node.Serve(request, func(f *wire.Fetched) { fetched = f }) }
	p.onLoop(func() {
		if request.Piece != wire.Fetch_CHECKPOINT {
			serve()
			return
		}
		p.node.Barrier(h.Timeout(), func(current bool) {
			if current {
				p.after(0, func() { p.onLoop(serve) })
			} else {
				refusal = api.Errorf(api.NoLeader, "it is not current")
			}
		})
	})
	if !h.wait(timeout, func() bool { return fetched != nil || refusal != nil }) {
		return nil, 0, errSilent
	}
	return fetched, p.node.Info().Epoch, refusal
}

func (h backupHost) Admin(_ context.Context, _ api.LogID, _ uint64, command api.Command) error {
	outcome := errSilent
	h.sendOnce(&command, func(_ api.CommandResult, err error) { outcome = err })
	h.wait(h.Timeout(), func() bool { return !errors.Is(outcome, errSilent) })
	return outcome
}

// archive is the backup that the operator relies on.
type archive struct {
	disk *memdisk.Disk
	// through is where its log ends, and relied is set once the cluster has agreed to follow it.
	through uint64
	relied  bool
	// copies are its finished states, as an operator might keep them.
	copies []*memdisk.Disk
}

func (w *world) runBackup(dir *memdisk.Disk, path string) (archiver.Result, error) {
	acknowledged := w.ledger.last
	options := archiver.Options{Path: path, Prune: w.chance(0.3), Sizes: backuptest.Sizes(int(w.plan.segmentBytes))}
	options.Simulated = datafolder.Simulated{Random: newRandom(uint64(w.now)).Uint64, Now: w.trueTime}
	result, err := archiver.RunOn(context.Background(), backuptest.On(dir), backupHost{w, shuffled(w.random, w.machines)}, options, new(datafolder.Progress))
	w.tell("backup into %s: %+v, %v", path, result, err)
	if err == nil && result.Last < acknowledged {
		w.failf("the backup ends at position %d, and %d was acknowledged before it began", result.Last, acknowledged)
	}
	return result, err
}

// continueArchive reports whether the run succeeded.
func (w *world) continueArchive(a *archive) bool {
	result, err := w.runBackup(a.disk, "archive")
	if a.through = max(a.through, result.Last); err == nil {
		a.relied, a.copies = result.Relied, append(a.copies, a.disk.Copy())
		return true
	}
	if !a.relied && errors.Is(err, archiver.ErrGone) {
		*a = archive{disk: memdisk.New(), through: a.through} // retention had no reason to wait yet
	}
	return false
}

// backUpToScratch must not let retention pass the archive.
func (w *world) backUpToScratch(a *archive) {
	if result, err := w.runBackup(pick(w.random, memdisk.New(), a.disk.Copy()), "scratch"); err == nil && result.Last > a.through {
		w.reach(scratchIgnored)
	}
	if backedUp := w.ledger.state.Cluster().BackedUp; backedUp > a.through {
		w.failf("the log counts as backed up through position %d, and the archive ends at %d", backedUp, a.through)
	}
}

// backUpInAStorm returns an archive that has followed the cluster through a storm and its healing.
func (w *world) backUpInAStorm() *archive {
	a := &archive{disk: memdisk.New()}
	w.stormAround(func() {
		if a.relied && w.chance(0.3) {
			w.backUpToScratch(a)
		} else if w.continueArchive(a) {
			w.reach(backedUpInAStorm)
		}
	})
	w.healAll()
	w.await("the archive catches up", func() string {
		if !w.continueArchive(a) {
			return "the run failed"
		}
		return ""
	})
	return a
}

// stormAround is a storm in which the operator acts again and again, and lets time pass meanwhile.
func (w *world) stormAround(act func()) {
	w.faultsEnd = w.now + w.plan.storm
	w.startLoad(w.faultsEnd)
	var strike func()
	strike = func() {
		if w.now < w.faultsEnd {
			pick(w.random, w.machines...).backUp()
			w.strike(w.victims())
			w.after(w.around(w.plan.faultGap), strike)
		}
	}
	for _, m := range w.machines {
		m.backUp()
	}
	for w.after(w.around(w.plan.faultGap), strike); w.now < w.faultsEnd; w.pass(w.around(500 * ms)) {
		act()
	}
}

// restore runs `weir restore` into an empty disk, with a machine's configuration.
func (w *world) restore(from *memdisk.Disk, m *machine) (*memdisk.Disk, *datafolder.Recovery, error) {
	standings, peers := map[string]wire.Standing{}, map[string]string{m.name: m.address()}
	for _, other := range w.machines {
		if p := other.process; p != nil {
			p.onLoop(func() { p.node.Standing(func(s wire.Standing) { standings[other.address()] = s }) })
		}
		if other.number < w.plan.validators {
			peers[other.name] = other.address() // the founding list
		}
	}
	w.pass(3 * time.Second)
	answered := maps.Clone(standings)
	founder := datafolder.Founder{
		SetMarker: m.setMarker,
		Name:      m.name, Peers: peers, Lab: true, SegmentBytes: w.plan.segmentBytes, Simulated: w.simulated(),
		Inquire: func(_ context.Context, address string) (wire.Standing, error) {
			if standing, ok := answered[address]; ok {
				return standing, nil
			}
			return wire.Standing{}, errSilent
		},
	}
	dir := memdisk.New()
	recovery, err := backuptest.On(from).Restore(context.Background(), dir, datafolder.RestoreOptions{Founder: founder}, new(datafolder.Progress))
	return dir, recovery, err
}

// stillKnown keeps the copies that know today's members and keys. The operator and
// the gateways would have to unlearn what they were told since any other.
func (w *world) stillKnown(copies []*memdisk.Disk) []*memdisk.Disk {
	now := w.ledger.state.Snapshot()
	sameKeys := func(a, b *state.Page) bool {
		x, y := a.Encode(), b.Encode()
		return cmp.Or(x.LimitsOnlySince, x.Version) == cmp.Or(y.LimitsOnlySince, y.Version)
	}
	return slices.DeleteFunc(slices.Clone(copies), func(d *memdisk.Disk) bool {
		opened, err := backuptest.On(d).Open(context.Background())
		if err != nil {
			w.failf("reading a backup's state: %v", err)
		}
		held := opened.Snapshot
		return held.Checkpoint.Cluster.Roster.Index != now.Checkpoint.Cluster.Roster.Index || !slices.EqualFunc(held.Pages, now.Pages, sameKeys)
	})
}

func namesIn(roster *wire.Roster) string {
	var names []string
	for _, m := range roster.Members {
		names = append(names, m.Name)
	}
	return strings.Join(names, " ")
}

// A backup follows the cluster through a storm. A restore is refused while that cluster
// lives. Once it is lost, it grows again from the backup, while old folders come back.
func TestARestoreKeepsWhatItsBackupHeld(t *testing.T) {
	eachSeed(t, nil, (*world).backUpAndRestore, backedUpInAStorm, scratchIgnored, refusedWhileLive, restoreLostWrites, restoredChangedMembers, superseded)
}

func TestARestoreReplaysExactly(t *testing.T) {
	for seed := range uint64(2) {
		first, _ := playScript(seed, nil, (*world).backUpAndRestore)
		if second, _ := playScript(seed, nil, (*world).backUpAndRestore); first.Trace != second.Trace {
			t.Errorf("seed %d left the traces %x and %x", seed, first.Trace, second.Trace)
		}
	}
}

func (w *world) backUpAndRestore() {
	a := w.backUpInAStorm()
	roster := w.ledger.roster()
	members := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return roster.Member(m.name).GetVoter() == 0 })
	founder := pick(w.random, members...)

	w.startLoad(w.now + time.Second)
	if _, _, err := w.restore(a.disk, founder); !errors.Is(err, datafolder.ErrLive) {
		w.failf("a restore beside the live cluster gave %v", err)
	}
	w.reach(refusedWhileLive)

	w.stopForWork(w.machines)
	w.pass(time.Second)
	acknowledged, oldEpoch := w.ledger.last, w.ledger.state.Cluster().Epoch
	dir, recovery, err := w.restore(pick(w.random, w.stillKnown(a.copies)...), founder)
	if err != nil {
		w.failf("restoring: %v", err)
	}
	w.tell("%s is restored, through %+v", founder, recovery.End)
	if got, want := namesIn(recovery.Cluster.Roster), namesIn(roster); got != want {
		w.failf("the members were %s, and are restored as %s", want, got)
	}
	for _, m := range w.machines {
		if m.past.backups = nil; m == founder || w.chance(0.6) {
			m.wipe()
		}
	}
	founder.drive.disk = dir
	common, _ := w.ledger.beginEpoch(founder, recovery.End.Index)
	if common.Position < acknowledged {
		w.reach(restoreLostWrites)
	}
	if len(roster.Members) != w.plan.validators {
		w.reach(restoredChangedMembers)
	}

	w.startLoad(w.now + 2*time.Second)
	w.healAll()
	for _, m := range members {
		if kept, known := m.process.node.Info().KeptSince(oldEpoch); !known || kept != common.Position {
			w.failf("%s says that the restore kept all through position %d, and it kept %d", m, kept, common.Position)
		}
	}
}

// Without its checkpoint, an old folder must not take the new epoch's and replay its own entries on top.
func TestAnOldFolderThatLostItsCheckpointIsStillStopped(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		a, old := &archive{disk: memdisk.New()}, followers[0]
		w.continueArchive(a)
		w.write(leader, 5)
		w.pass(2 * time.Second)
		w.stopForWork(w.machines)
		dir, recovery, err := w.restore(a.disk, leader)
		if err = errors.Join(err, old.drive.disk.Remove("state-checkpoint")); err != nil {
			w.failf("%v", err)
		}
		leader.wipe()
		followers[1].wipe()
		leader.drive.disk = dir
		w.ledger.beginEpoch(leader, recovery.End.Index)
		if w.healAll(); w.report.Reached[superseded] != 1 {
			w.failf("%s was never told to empty its folder", old)
		}
	})
}

func TestABackupOutwaitsASlowDisk(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.plan.payloadBytes = 20_000
		w.write(leader, 70)
		w.plan.payloadBytes, w.plan.bytesPerSecond = 50, 200_000 // so a piece of 1 MiB takes five timeouts
		for _, m := range w.machines {
			clear(m.drive.cached[:])
		}
		// Its report to the cluster gets one attempt here, which may wait behind its own reads.
		a := &archive{disk: memdisk.New()}
		if result, err := w.runBackup(a.disk, "archive"); result.Last != w.ledger.last || err != nil && !strings.Contains(err.Error(), "has not been told") {
			w.failf("the backup gave up: %v", err)
		}
		if w.pass(5 * time.Second); !w.continueArchive(a) || w.ledger.state.Cluster().BackedUp != w.ledger.last {
			w.failf("the next run did not report it")
		}
	})
}

func TestARestoredValidatorNeedNotReadItsLogBack(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.plan.payloadBytes = 10_000
		w.write(leader, 100)
		a := &archive{disk: memdisk.New()}
		w.continueArchive(a)
		w.stopForWork(w.machines)
		dir, recovery, err := w.restore(a.disk, leader)
		if err != nil {
			w.failf("restoring: %v", err)
		}
		for _, m := range append(followers, leader) {
			m.wipe()
		}
		leader.drive.disk = dir
		clear(leader.drive.cached[:])
		w.ledger.beginEpoch(leader, recovery.End.Index)

		w.plan.payloadBytes, w.plan.bytesPerSecond = 50, 100_000 // so reading the log takes 8 s
		w.mend([]*machine{leader})
		if w.pass(4 * time.Second); leader.process.node.Status().Phase != api.PhaseLeader {
			w.failf("it does not lead yet:\n%s", w.describe())
		}
		for position := range w.ledger.last {
			w.ledger.lookUp(leader.process, w.ledger.at[position+1])
		}
		w.plan.bytesPerSecond = 1 << 20
	}, func(p *plan) { p.segmentBytes = 64 << 10 })
}
