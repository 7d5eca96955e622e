// Package upkeep is the disk work that no write waits for: trimming, checkpoints,
// the indexes and the scrub. It also holds the rules by which records expire.
//
// The jobs share one worker and one budget of the disk's time. Like the rest of
// the protocol, the package has no goroutines or clock of its own.
package upkeep

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	troublePause = time.Second
	// While writes arrive, a step in spare time is followed by a rest of so many times its length.
	restRatio   = 3
	longestRest = 500 * time.Millisecond
	// calmAfter keeps a lull in a rush from passing for spare time.
	calmAfter = time.Second
	// A sync of slowSync shows that the disk has a queue.
	slowSync = 15 * time.Millisecond
	// quietAfter is how long after the last entry the jobs may have the disk to themselves.
	quietAfter = 100 * time.Millisecond
)

// Options is what upkeep works on, and how it reaches its validator.
type Options struct {
	Disk    disk.FS
	Reserve *reserve.Reserve
	Log     *logstore.Log
	State   *state.State
	Times   Times
	// ReplayBytes is how much log is applied between checkpoints.
	ReplayBytes int

	Go     func(worker host.Worker, work, done func())
	Now    func() time.Time
	Random *rand.Rand
	Logger *slog.Logger
	// Fail stops the validator.
	Fail func(error)
	// Trimmed is called after anything that may have moved the log's base.
	Trimmed func()
	// Rotate has the log's writer close the active segment.
	Rotate func()
}

// Situation is what the validator knows at one tick.
type Situation struct {
	// Rush is true while the cluster refuses writes for lack of capacity.
	Rush bool
	// Replaying is true while a replay waits for the disk, and Replacing while the
	// state or the log is being replaced by a peer's.
	Replaying, Replacing bool
	// Running is true while Raft runs. MayDropAside is true once files that were set aside at
	// a start are of no more use, or are in the way while a majority holds the log.
	Running, MayDropAside bool
	// Stalled is true while the log's writer is held up by the disk.
	Stalled, ShortOfSpace bool
	// HasLeader is false while an election may need the disk.
	HasLeader bool
	// Leads is true at the leader, whose disk's stalls set the pace of all.
	Leads bool
	// Replica is true at a member that never votes, whose disk holds up no commit.
	Replica bool
	// Electing is true for the first seconds of a handover or an election, whose syncs would queue behind any others.
	Electing bool
	// Behind is true while the validator needs its disk to catch up with the others.
	Behind bool
	// IndexPastLog is true while the ID index covers records that cannot be read yet.
	IndexPastLog bool
	// SyncDelay is how long the log's last sync took. EmptySync is what the leader has found that one with no bytes takes.
	SyncDelay, EmptySync time.Duration

	Applied, TrimPoint record.Mark
	// Horizon is the position through which IDs may be forgotten.
	Horizon uint64
	// NeededByPeers is the index after which some reachable peer still needs the log.
	NeededByPeers uint64
	// Stagger is this validator's place, from 0 to 1, in work that they take in turns.
	Stagger float64
	Turn    Turn
	// TurnLeft is how long that lasts, while it is InTurn.
	TurnLeft time.Duration
}

// outOfStep varies a period by up to a fifth, differently on each validator. They all see the same
// writes, so they would otherwise pause their logs at the same moments, and commits with them.
func (s *Situation) outOfStep(period float64) float64 { return period * (0.8 + 0.4*s.Stagger) }

// A job is one kind of work, which is done in steps.
type job struct {
	due  func(*Upkeep, time.Time, *Situation) bool
	step func(*Upkeep, time.Time, *Situation)
}

// jobs lists the work, the most urgent first.
var jobs = []job{
	{(*Upkeep).trimmedTimesDue, (*Upkeep).noteTrimmedTimes},
	{(*Upkeep).inspectionDue, (*Upkeep).inspect},
	{(*Upkeep).newTimesDue, (*Upkeep).indexNewTimes},
	{(*Upkeep).checkpointDue, (*Upkeep).stepCheckpoint},
	{(*Upkeep).stateFileDue, (*Upkeep).checkStateFile},
	{(*Upkeep).oldTimesDue, (*Upkeep).indexOldTimes},
	{(*Upkeep).inversionDue, (*Upkeep).invert},
	{(*Upkeep).scrubDue, (*Upkeep).stepScrub},
	{(*Upkeep).indexDue, (*Upkeep).stepIndex},
}

// Upkeep is driven by the validator's loop. One step runs at a time.
type Upkeep struct {
	options Options
	index   *ids.Index // nil until there is a log

	working   bool
	turn      Turn
	restUntil time.Time
	rushedAt  time.Time
	slowAt    time.Time
	awaitedAt time.Time // by a write, which the index could not judge
	hurries   bool
	longStep  lateStep
	// appliedAt is the tick at which applied, the last entry's index, was first seen.
	applied   uint64
	appliedAt time.Time

	inspections inspections
	checkpoints checkpoints
	indexing    indexing
	timing      timing
	inverting   inverting
	scrub       scrub
	stateFiles  stateFiles
	space       space
	damage      damage
	leastPutOff int64

	// trouble is the failure of the job named troubledJob, until that succeeds.
	trouble     error
	troubledJob string
}

// New returns an Upkeep that only inspects until Install is called.
func New(o Options) *Upkeep {
	return &Upkeep{options: o, leastPutOff: leastPutOff, slowAt: o.Now(), scrub: scrub{passedAt: o.Now()}, stateFiles: stateFiles{checkedAt: o.Now()}}
}

// Install takes the snapshot that the folder now holds, and the index.
func (u *Upkeep) Install(saved state.Snapshot, index *ids.Index) {
	if index != u.index && index.PassedOverDamage() {
		u.damage.repairs++
	}
	u.checkpoints.saved, u.index = saved, index
}

// OnApplied takes an entry that has been applied.
func (u *Upkeep) OnApplied(d *record.Description) {
	u.checkpoints.unsavedBytes += d.StoredBytes
	u.scrub.applied += d.StoredBytes
	u.indexing.rate.newBytes += d.StoredBytes
	u.indexing.rate.newRecords += int(d.Count)
	u.indexing.recordBytes += d.RecordBytes
	u.indexing.earned += (u.indexing.payoff + u.indexing.perRecord) * float64(d.Count)
}

// QuickFor is how long the disk has had room for more reads, whether or not there is a rush.
func (u *Upkeep) QuickFor(now time.Time) time.Duration { return now.Sub(u.slowAt) }

// Trouble is the failure of a job that has not succeeded since, or nil.
func (u *Upkeep) Trouble() error { return u.trouble }

// Advance starts a step of the most urgent job that is due, unless one is under way.
func (u *Upkeep) Advance(now time.Time, s Situation) {
	if u.index != nil && !u.index.Full() {
		u.indexing.roomAt = now
	}
	if s.Rush && u.calm(now) { // syncs before a rush say nothing of the room in it
		u.slowAt = now
	}
	if u.turn = s.Turn; s.Rush {
		u.rushedAt = now
	}
	if s.SyncDelay >= slowSync || s.Stalled || s.Behind || s.Leads {
		u.slowAt = now
	}
	if u.applied != s.Applied.Index {
		u.applied, u.appliedAt = s.Applied.Index, now
	}
	if u.index != nil {
		u.watchDamage()
		u.watchWarming(now, &s)
		u.indexing.rate.measure(now)
		u.planSealing(now, &s)
		u.dropIdleSavings(now, &s)
		u.dropPausedLead(now, &s)
	}
	if u.working || s.Replaying { // scrubbing and loading filters would compete with it for the disk
		return
	}
	for _, j := range jobs {
		if j.due(u, now, &s) {
			j.step(u, now, &s)
			return
		}
	}
}

// mayWork reports whether the budget allows any step but an inspection.
func (u *Upkeep) mayWork(now time.Time, s *Situation) bool {
	return u.index != nil && !s.Replacing && !now.Before(u.restUntil) && !u.waitsForTurn(now) &&
		(!s.Electing || s.ShortOfSpace || u.index.Urgency() == ids.Pressing)
}

// mayReadOld is mayWork for reads of the log that no write needs.
func (u *Upkeep) mayReadOld(now time.Time, s *Situation) bool {
	return u.mayWork(now, s) && u.calm(now) && !s.Behind && !u.warming() && !u.overrunsTurn(now, s)
}

// calm reports whether the disk has time to spare.
func (u *Upkeep) calm(now time.Time) bool { return now.Sub(u.rushedAt) >= calmAfter }

func (u *Upkeep) rest(ended time.Time, worked time.Duration) {
	if u.turn == NoTurns { // or else the others' turns are its rest
		u.restUntil = ended.Add(min(restRatio*worked, longestRest))
	}
}

func (u *Upkeep) run(what string, work func() error, done func(ok bool)) {
	u.working = true
	var err error
	began := u.options.Now()
	u.options.Go(host.Upkeep, func() { err = work() }, func() {
		u.working = false
		u.longStep.note(began, u.options.Now())
		switch {
		case errors.Is(err, logstore.ErrUnrepairable):
			u.options.Fail(fmt.Errorf("%s: %w; once started again, the validator will rejoin by itself", what, err))
		case errors.Is(err, disk.ErrFolderSync):
			u.options.Fail(fmt.Errorf("%s: %w", what, err))
		case err != nil && u.trouble == nil:
			u.options.Logger.Warn("disk work failed, and will be tried again", "work", what, "error", err)
			u.trouble, u.troubledJob = fmt.Errorf("%s: %w", what, err), what
		case err == nil && u.troubledJob == what:
			u.trouble = nil
		}
		done(err == nil)
	})
}
