package upkeep

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	// After a command each validator waits its turn, so that a majority's disks stay free.
	checkpointQuiet, checkpointSpread = time.Second, 4 * time.Second

	// fullReplayTime is how long Options.ReplayBytes of log may go unsaved. See replayLimit.
	fullReplayTime = 750 * time.Millisecond
	// A checkpoint and its flush take about six syncs, and the log waits for each. So every bit by
	// which an empty sync outlasts dearSync puts the next off syncsBetweenCheckpoints times as long.
	dearSync, syncsBetweenCheckpoints = 100 * time.Millisecond, 60
	// A flush of the index covers at least this part of Options.ReplayBytes, so that an idle log makes few runs.
	leastFlushPart = 128

	// A log that takes fastLogRate bytes a second would have several checkpoints a second, for its
	// bytes and its trims, and their syncs would keep the worker from the index.
	fastLogRate, fastLogGap = 32 << 20, 1500 * time.Millisecond

	// One page of gateways would hold a slow disk for longer than the window lasts.
	// So a step is a small part of what the log took since the last, and is followed
	// by a rest of so many times its length, while writes arrive.
	leastCheckpointStep = 8 << 10
	checkpointPart      = 16
	checkpointRest      = 7
	leastCheckpointRest = 10 * time.Millisecond
	// Outside a rush a step may take about so long, or many new gateways would be saved only once a rush had begun.
	calmCheckpointStep = 8 * time.Millisecond
)

// checkpoints is the job that saves the state.
type checkpoints struct {
	saved        state.Snapshot
	unsavedBytes int    // applied since the saved one was taken
	changed      uint64 // the index of the last command seen
	changedAt    time.Time
	// wentLast is set from the end of a checkpoint until the index's next step.
	wentLast bool
	// damaged is set from when a file of the saved one fails its check until all are saved again.
	damaged bool
	// failed is set if the last one could not be saved.
	failed bool

	saving *state.Saving // nil unless one is under way
	// These are unsavedBytes as it was when that began, and at its last step.
	bytesAtStart, bytesAtStep int
	beganAt, nextStepAt       time.Time
	calmStep                  stepSize
}

// Checkpointed is the index of the checkpoint on disk.
func (u *Upkeep) Checkpointed() uint64 { return u.checkpoints.saved.Checkpoint.Index }

// SavedTrim is the index of the trim point in the checkpoint on disk.
func (u *Upkeep) SavedTrim() uint64 {
	return u.checkpoints.saved.Checkpoint.Cluster.GetTrim().GetIndex()
}

// AbandonCheckpoint gives up one that is under way, as the state is being replaced.
func (u *Upkeep) AbandonCheckpoint() { u.checkpoints.saving = nil }

func (u *Upkeep) checkpointDue(now time.Time, s *Situation) bool {
	if !u.mayWork(now, s) {
		return false
	}
	c := &u.checkpoints
	if c.saving != nil {
		return u.trimWaits() || !now.Before(c.nextStepAt)
	}
	if c.damaged {
		return true
	}
	if u.options.State.Index() <= c.saved.Checkpoint.Index && u.timesSaved(u.inspections.wantsTimes) {
		return false
	}
	if u.indexing.rate.bytes > fastLogRate && now.Sub(c.beganAt) < fastLogGap && !s.ShortOfSpace {
		return false
	}
	// On a busy disk the next is due as the last ends. It would spare a restart nothing, if the index never got a turn.
	if c.wentLast && !u.trimWaits() && u.index.Urgency() >= ids.Due && u.indexDue(now, s) {
		return false
	}
	commanded := u.options.State.Changed() > c.saved.Checkpoint.Index
	if c.changed != u.options.State.Changed() {
		c.changed, c.changedAt = u.options.State.Changed(), now
	}
	return float64(c.unsavedBytes) >= u.replayLimit(now.Sub(c.beganAt), s) || u.trimWaits() ||
		commanded && now.Sub(c.changedAt) >= checkpointQuiet+time.Duration(s.Stagger*float64(checkpointSpread))
}

// replayLimit is how much log may be unsaved at some time after the last checkpoint.
// A restart reads that log, and a disk reads about as fast as it writes. So the limit
// falls steeply with time: at 11 MiB/s it is met in 1.5 s, and at a tenth of that in 3 s.
func (u *Upkeep) replayLimit(age time.Duration, s *Situation) float64 {
	age -= syncsBetweenCheckpoints * max(s.EmptySync-dearSync, 0)
	overdue := max(age.Seconds()/s.outOfStep(fullReplayTime.Seconds()), 1)
	return float64(u.options.ReplayBytes) / (overdue * overdue)
}

// trimWaits ends all pacing, since the disk may be filling, or an operator waiting: a trim is
// confirmed only once it is saved, so that a forced recovery learns of it even if its entry is lost.
func (u *Upkeep) trimWaits() bool {
	return u.Checkpointed() < u.inspections.wantsTrim || !u.timesSaved(u.inspections.wantsTimes) ||
		u.options.State.Cluster().GetTrim().GetIndex() > u.SavedTrim()
}

func (u *Upkeep) stepCheckpoint(now time.Time, s *Situation) {
	c := &u.checkpoints
	if c.saving == nil {
		intact := c.saved
		if c.damaged {
			intact = state.Snapshot{}
		}
		c.saving = u.options.State.Snapshot().BeginSave(intact)
		c.bytesAtStart, c.bytesAtStep, c.beganAt, c.calmStep = c.unsavedBytes, c.unsavedBytes, now, 0
		u.index.BoundReplay(0, max(c.unsavedBytes/2, u.options.ReplayBytes/leastFlushPart))
	}
	saving, applied := c.saving, c.unsavedBytes-c.bytesAtStep
	c.bytesAtStep = c.unsavedBytes
	step, calm := max(leastCheckpointStep, applied/checkpointPart), !s.Rush && !u.trimWaits()
	if calm {
		step = max(step, c.calmStep.bytes())
	} else if u.trimWaits() {
		step = math.MaxInt
	}
	var done bool
	u.run("saving a checkpoint", func() (err error) {
		done, err = saving.Step(u.options.Disk, step)
		return err
	}, func(ok bool) {
		ended := u.options.Now()
		if calm {
			c.calmStep.fit(step, ended.Sub(now), calmCheckpointStep)
		}
		switch c.failed = !ok; {
		case !ok:
			c.saving, u.restUntil = nil, ended.Add(troublePause)
		case done:
			c.saving, c.saved, c.wentLast, c.damaged = nil, saving.Snapshot, true, false
			c.unsavedBytes -= c.bytesAtStart
		case applied > 0:
			c.nextStepAt = ended.Add(leastCheckpointRest + min(checkpointRest*ended.Sub(now), slowestStep))
		default:
			c.nextStepAt = ended.Add(leastCheckpointRest) // the writes may be waiting for the index
		}
	})
}
