package sim

import (
	"cmp"
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// afterAStorm has the operator act on folders as a random storm left them.
func afterAStorm(t *testing.T, leftOut []string, act func(*world), mustReach ...string) {
	t.Helper()
	eachSeed(t, leftOut, func(w *world) {
		w.storm()
		act(w)
		w.healAll()
	}, mustReach...)
}

// eachSeed plays a script on newly founded clusters, side by side.
func eachSeed(t *testing.T, leftOut []string, script func(*world), mustReach ...string) {
	t.Helper()
	const share = 10 // of the seeds of TestSeeds
	reached, count := map[string]int{}, max(*seedCount/share, 1)
	missed := func() bool {
		return *seedCount >= quickSeeds && slices.ContainsFunc(mustReach, func(path string) bool { return reached[path] == 0 })
	}
	// So few seeds can miss a path by chance, so more are played until each is reached.
	for round := uint64(0); round == 0 || round < 3 && missed(); round++ {
		playSeeds(t, *firstSeed+round*count, count, reached, func(seed uint64) (Report, error) { return playScript(seed, leftOut, script) })
	}
	for _, path := range mustReach {
		t.Logf("%9d %s", reached[path], path)
		if reached[path] == 0 && *seedCount >= quickSeeds {
			t.Errorf("no run reached %q", path)
		}
	}
}

func playScript(seed uint64, leftOut []string, script func(*world)) (Report, error) {
	random := newRandom(seed)
	p := drawPlan(random)
	p.bundles, p.deadlines = *withBundles, *withDeadlines
	p.faults = slices.DeleteFunc(append(p.faults, faultNamed("partition")), func(f fault) bool { return slices.Contains(leftOut, f.name) })
	w := newWorld(random, p, storyWriter())
	return w.play(func() {
		w.found()
		w.allowBundles()
		script(w)
	})
}

func (w *world) simulated() datafolder.Simulated {
	return datafolder.Simulated{Random: w.random.Uint64, Now: w.trueTime}
}

// stopForWork keeps validators down, with sound disks, and returns the voters whose folders are intact.
func (w *world) stopForWork(machines []*machine) (intact []*machine) {
	for _, m := range machines {
		m.kill()
		m.downUntil, m.drive.fuse = never, 0
		if id, _ := m.identity(); id != 0 && id == w.ledger.roster().Member(m.name).GetVoter() {
			intact = append(intact, m)
		}
	}
	w.pass(0) // the answers that had left them arrive
	return intact
}

// Some are started before the vouch, and so have retired their IDs, or even begun to rejoin.
func TestVouchingLosesNothing(t *testing.T) {
	const majorityMoved, startedFirst = "a majority moved", "started before the vouch"
	afterAStorm(t, nil, func(w *world) {
		moved := w.stopForWork(pick(w.random, w.machines, w.victims()))
		if len(moved) > len(w.machines)/2 {
			w.reach(majorityMoved)
		}
		w.startLoad(w.now + 2*time.Second)
		for _, m := range moved {
			m.spoil(false)
			m.drive.disk = m.drive.disk.Copy()
			if w.chance(0.5) {
				w.reach(startedFirst)
				m.downUntil = 0
				m.start()
			}
		}
		for _, m := range moved {
			w.pass(w.around(200 * ms))
			w.stopForWork([]*machine{m})
			if err := datafolder.Vouch(m.drive.disk, m.name, w.simulated()); err != nil {
				w.failf("vouching for %s: %v", m, err)
			}
			m.downUntil = 0
			m.start()
		}
	}, majorityMoved, startedFirst)
}

// A vouch that came this late would trade a vote for an ID that is no longer listed.
func TestALateVouchLeavesARejoinedVoterAlone(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		m := followers[0]
		m.spoil(false)
		m.drive.disk = m.drive.disk.Copy()
		m.start()
		w.passUntil("changing members: PROMOTE")
		w.pass(50 * ms)
		m.kill()
		if err := datafolder.Vouch(m.drive.disk, m.name, w.simulated()); err != nil {
			w.failf("vouching for %s: %v", m, err)
		}
	})
}

// The cluster grows again from any one folder, however stale, amid a second storm.
func TestAForcedRecoveryKeepsWhatItsFolderHeld(t *testing.T) {
	const lostWrites, keptTail = "acknowledged writes lost", "uncommitted entries kept"
	// The gateways and the operator would have to unlearn what these had told them.
	leftOut := []string{"key change", "add validator", "remove validator"}
	afterAStorm(t, leftOut, func(w *world) {
		laggard := pick(w.random, w.machines...)
		w.mend(w.machines)
		w.startLoad(w.now + time.Second)
		w.pass(w.between(0, 500*ms))
		w.separate([]*machine{laggard}, never)
		w.pass(w.between(0, 500*ms))
		intact := w.stopForWork(append([]*machine{laggard}, without(w.machines, laggard)...))
		w.pass(time.Second)

		last := w.ledger.last
		common, end := w.ledger.beginEpoch(w.forceRecovery(intact))
		if recoveries := w.ledger.state.Cluster().Recoveries; recoveries[len(recoveries)-1].KeptThrough > common.Position {
			w.failf("the recovery says %v, and the log is unchanged only through position %d", recoveries, common.Position)
		}
		if end.Position < last {
			w.reach(lostWrites)
		}
		if end.Position > common.Position {
			w.reach(keptTail)
		}
		w.mend(w.machines)
		w.storm()
	}, lostWrites, keptTail)
}

// Raft's majority is then less than one of all, and the ledger counts the disks behind each answer and read.
func TestABareMajorityServesAfterARecovery(t *testing.T) {
	const tooFew = "a storm while Raft commits on too few"
	eachSeed(t, []string{"key change", "add validator", "remove validator"}, func(w *world) {
		founder, commit := w.forceRecovery(w.stopForWork(w.machines))
		w.ledger.beginEpoch(founder, commit)
		back := append([]*machine{founder}, without(w.machines, founder)[:len(w.machines)/2]...)
		w.mend(back)
		w.awaitService(func() []*machine { return back })
		if state.CommitsOnTooFew(w.ledger.state.Cluster()) {
			w.reach(tooFew)
		}
		w.storm()
		w.healAll()
	}, tooFew)
}

func TestACommandIsAnsweredWhileOneOfThreeThatRejoinedIsNearlyFull(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		founder, commit := w.forceRecovery(w.stopForWork(w.machines))
		w.ledger.beginEpoch(founder, commit)
		back := append([]*machine{founder}, without(w.machines, founder)[:2]...)
		w.mend(back)
		w.awaitServiceOf(back...)
		disk := without(back, w.leader())[0].drive.disk
		disk.SetCapacity(disk.Used() + spareBytes/4)
		w.pass(2 * time.Second)
		got := api.TimedOut
		w.try(w.leader().process, w.newCommand(&api.Command{SetWeight: &api.SetWeight{Name: w.load.gateways[0].name, Weight: 2}}),
			func(_ api.CommandResult, err error) { got = api.ReasonOf(err) })
		if w.pass(3 * time.Second); got != "" {
			w.failf("the command got %q", got)
		}
	})
}

func (m *machine) setMarker(run, counter uint64) error {
	m.marker.Set(run, counter)
	return nil
}

// forceRecovery follows the runbook on the first folder that allows it, and empties the others.
func (w *world) forceRecovery(candidates []*machine) (survivor *machine, commit uint64) {
	for _, m := range candidates {
		options := datafolder.RecoveryOptions{Founder: datafolder.Founder{Name: m.name, Lab: true, SegmentBytes: w.plan.segmentBytes, Simulated: w.simulated(), SetMarker: m.setMarker}}
		recovery, err := datafolder.PlanRecovery(context.Background(), m.drive.disk, options, new(datafolder.Progress))
		if err != nil {
			w.tell("%s cannot be recovered: %v", m, err)
			continue
		}
		_, commit = m.identity()
		w.ledger.readUnapplied(m, commit)
		if err := recovery.Carry(context.Background()); err != nil {
			w.failf("recovering %s: %v", m, err)
		}
		w.ledger.joinEpoch = recovery.Cluster.Epoch
		w.tell("%s is recovered by force, through %+v", m, recovery.End)
		for _, other := range w.machines {
			if other.past.backups = nil; other != m {
				other.wipe()
			}
		}
		m.spoil(false)
		return m, min(commit, recovery.End.Index)
	}
	w.failf("none of %v can be recovered", candidates)
	return nil, 0
}

// readUnapplied takes from a stopped validator the entries that have committed, and that none has yet applied.
func (l *ledger) readUnapplied(m *machine, commit uint64) {
	f, err := datafolder.Inspect(m.drive.disk.Clone())
	if err != nil {
		l.w.failf("reading %s's folder: %v", m, err)
	}
	defer f.Close()
	for l.applied().Index < commit {
		entries, err := f.Log.Entries(l.applied().Index+1, commit+1, math.MaxInt32)
		if err != nil {
			l.w.failf("reading %s's log: %v", m, err)
		}
		l.extend(entries)
	}
}

// batchAt describes the batch that holds a position, or none if the folder has trimmed it.
func (l *ledger) batchAt(f *datafolder.Folder, position uint64) (d record.Description) {
	if position <= f.Log.Base().Position {
		return d
	}
	var entries []*raftpb.Entry
	index, err := f.Log.IndexOf(position)
	if err == nil {
		entries, err = f.Log.Entries(index, index+1, 0)
	}
	if err == nil {
		d, err = record.Describe(entries[0])
	}
	if err != nil {
		l.w.failf("reading the recovered log: %v", err)
	}
	return d
}

// beginEpoch makes a recovered folder the truth. It must agree with the old truth
// as far as it knew that to be committed. What it lacks may commit anew.
func (l *ledger) beginEpoch(survivor *machine, commit uint64) (common, end record.Mark) {
	l.checkBound()
	f, err := datafolder.Inspect(survivor.drive.disk)
	if err != nil {
		l.w.failf("reading the recovered folder: %v", err)
	}
	defer f.Close()
	commit, end = min(commit, l.applied().Index), f.Log.Last()
	for ; ; l.marks = l.marks[:len(l.marks)-1] {
		if common, err = f.Log.MarkAt(l.applied().Index); err == nil && common == l.applied() && common != end {
			break
		}
		if l.applied().Index <= commit {
			l.w.failf("the recovery has lost entry %d, which %s knew to be committed", commit, survivor)
		}
	}
	for _, c := range l.contents {
		if c.position > common.Position {
			delete(l.at, c.position)
			*c.write = write{gateway: c.gateway, id: c.id, void: c.void}
		}
		c.accepted, c.lost, c.tooOld = nil, c.lost && c.position != 0, nil
	}
	if l.lastBatch.Index > common.Index {
		l.lastBatch = l.batchAt(f, common.Position)
	}
	l.state, l.last, l.quorum = &state.State{}, common.Position, 1
	l.state.Restore(f.Snapshot)
	for l.applied().Index < end.Index {
		tail, err := f.Log.Entries(l.applied().Index+1, end.Index+1, math.MaxInt32)
		if err != nil {
			l.w.failf("reading the recovered log: %v", err)
		}
		for _, e := range tail {
			l.append(e)
		}
	}
	// The recovered records are exempt from needing a majority, and all others start afresh.
	for _, c := range l.contents {
		if c.position == 0 {
			c.holders, c.majority = 0, 0
		} else {
			c.holders, c.majority = math.MaxUint32, cmp.Or(c.majority, l.w.now)
		}
	}
	l.configs, l.bounds, l.quorum = nil, nil, 2 // of the fewest voters that may take writes
	l.copies = len(l.w.machines)/2 + 1
	if l.highestApplied = 0; len(l.deferred) > 0 {
		l.w.failf("checks of the old epoch still wait for the ledger")
	}
	clear(l.leaders)
	clear(l.proposed)
	l.onCluster()
	l.bounds[0].index = 0 // for a founder that loses its checkpoint
	return common, end
}
