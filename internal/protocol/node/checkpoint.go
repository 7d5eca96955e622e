package node

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	// After a command each validator waits its turn, so that a majority's disks stay free.
	checkpointQuiet, checkpointSpread = time.Second, 4 * time.Second

	// One page of gateways would hold a slow disk for longer than the window lasts.
	// So a step is a small part of what the log took since the last, and is followed
	// by a rest of so many times its length, while writes arrive.
	leastCheckpointStep = 8 << 10
	checkpointShare     = 16
	checkpointRest      = 7
)

// checkpoints is the part of upkeep that saves the state.
type checkpoints struct {
	saved        state.Snapshot
	unsavedBytes int    // applied since the saved one was taken
	changed      uint64 // the index of the last command seen
	changedAt    time.Time

	saving *state.Saving // nil unless one is under way
	// These are unsavedBytes as it was when that began, and at its last step.
	bytesAtStart, bytesAtStep int
	nextStepAt                time.Time
}

func (n *Node) checkpointDue(now time.Time) bool {
	u := &n.upkeep
	if u.saving != nil {
		return u.trimWaits() || !now.Before(u.nextStepAt)
	}
	if n.State.Index() <= u.saved.Checkpoint.Index {
		return false
	}
	commanded := n.State.Changed() > u.saved.Checkpoint.Index
	if u.changed != n.State.Changed() {
		u.changed, u.changedAt = n.State.Changed(), now
	}
	return u.unsavedBytes >= n.options.ReplayBytes || u.trimWaits() ||
		commanded && now.Sub(u.changedAt) >= checkpointQuiet+time.Duration(n.stagger(n.State.Cluster())*float64(checkpointSpread))
}

// trimWaits ends all pacing, since the disk may be filling.
func (u *chores) trimWaits() bool { return u.saved.Checkpoint.Index < u.wantsTrim }

func (n *Node) stepCheckpoint(now time.Time) {
	u := &n.upkeep
	if u.saving == nil {
		u.saving = n.State.Snapshot().BeginSave(u.saved)
		u.bytesAtStart, u.bytesAtStep = u.unsavedBytes, u.unsavedBytes
	}
	saving, applied := u.saving, u.unsavedBytes-u.bytesAtStep
	u.bytesAtStep = u.unsavedBytes
	step := max(leastCheckpointStep, applied/checkpointShare)
	if u.trimWaits() {
		step = math.MaxInt
	}
	var done bool
	n.runUpkeep("saving a checkpoint", func() (err error) {
		done, err = saving.Step(n.options.Disk, step)
		return err
	}, func(ok bool) {
		switch ended := n.options.Now(); {
		case !ok:
			u.saving, u.restUntil = nil, ended.Add(troublePause)
		case done:
			u.saving, u.saved = nil, saving.Snapshot
			u.unsavedBytes -= u.bytesAtStart
		case applied > 0:
			u.nextStepAt = ended.Add(tick + min(checkpointRest*ended.Sub(now), slowestStep))
		default:
			u.nextStepAt = ended.Add(tick) // the writes may be waiting for the index
		}
	})
}
