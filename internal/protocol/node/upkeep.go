package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
)

const (
	inspectEvery = 250 * time.Millisecond
	scrubBytes   = 1 << 20 // at each inspection

	// In a rush the index gets small steps, and a part of the log's bytes that would
	// pay off what it owes over payoffBytes of log. That keeps its load even: trims
	// come in lumps, on every validator at once.
	indexStep   = 192 << 10
	payoffBytes = 256 << 20
	leastShare  = 0.02 // flushes a table before the next is full
	largestStep = 4 << 20
	slowestStep = time.Second
	// Otherwise it rests this many times as long as it worked, while writes arrive.
	restRatio    = 3
	troublePause = time.Second
)

// chores is the disk work that no write waits for. One job runs at a time.
type chores struct {
	working bool

	inspectedAt time.Time
	damaged     int

	checkpoints

	indexShare  float64
	indexBudget float64 // bytes earned since the last step
	steppedAt   time.Time
	restUntil   time.Time
	indexRoomAt time.Time // when the index last had room

	// wantsTrim is an index that waits for a checkpoint and sealed IDs, or zero.
	wantsTrim       uint64
	rotatedAt       time.Time
	rotatedPosition uint64

	// trouble is the failure of the job named troubledJob, until that succeeds.
	trouble     error
	troubledJob string
}

func (u *chores) onApplied(bytes int) {
	u.unsavedBytes += bytes
	u.indexBudget += u.indexShare * float64(bytes)
}

func (n *Node) keepUp(now time.Time) {
	u := &n.upkeep
	n.measureSpace(now)
	// A validator that the majority can do without keeps half its spare, for the
	// index and the checkpoint that a trim needs.
	n.writer.Hold = n.space.measured && n.freeBytes() < n.options.SpareBytes/2 && n.votersWithRoom(now) >= n.peers.Roster().Majority()
	if n.index != nil && !n.index.Full() {
		u.indexRoomAt = now
	}
	switch {
	case u.working:
	case n.recovery.reading: // Scrubbing and loading filters would compete with the replay for the disk.
	case now.Sub(u.inspectedAt) >= inspectEvery:
		n.inspect(now)
	case n.index == nil || n.recovery.held || now.Before(u.restUntil):
	case n.checkpointDue(now):
		n.stepCheckpoint(now)
	case n.indexDue(now):
		n.stepIndex(now)
	}
}

func (n *Node) runUpkeep(what string, work func() error, done func(ok bool)) {
	u := &n.upkeep
	u.working = true
	var err error
	n.options.Host.Go(host.Upkeep, func() { err = work() }, func() {
		u.working = false
		switch {
		case errors.Is(err, logstore.ErrUnrepairable):
			n.fail(fmt.Errorf("%s: %w; once started again, the validator will rejoin by itself", what, err))
		case errors.Is(err, disk.ErrFolderSync):
			n.fail(fmt.Errorf("%s: %w", what, err))
		case err != nil && u.trouble == nil:
			n.options.Log.Warn("disk work failed, and will be tried again", "work", what, "error", err)
			u.trouble, u.troubledJob = fmt.Errorf("%s: %w", what, err), what
		case err == nil && u.troubledJob == what:
			u.trouble = nil
		}
		done(err == nil)
	})
}

// inspect trims what it may, refills the reserve and looks for damage.
// It goes ahead of all other upkeep, so the wait for the next starts at its end,
// and its failure delays nothing else.
func (n *Node) inspect(now time.Time) {
	u := &n.upkeep
	dropAside := n.identity.asideKept && n.votes() && n.raft != nil && n.raft.CaughtUp()
	trimThrough := n.trimmable(now)
	if n.index != nil {
		u.indexShare = max(leastShare, float64(n.index.Stats().BytesOwed)/payoffBytes)
	}
	n.runUpkeep("inspecting the log", func() (err error) {
		if trimThrough != 0 {
			err = n.log.TrimThrough(trimThrough)
		}
		if err == nil && dropAside {
			err = n.log.DropAside()
		}
		return errors.Join(err, n.reserve.Refill(), n.log.Scrub(scrubBytes))
	}, func(ok bool) {
		u.inspectedAt, u.damaged = n.options.Now(), len(n.log.Damaged())
		if ok && dropAside {
			n.identity.asideKept = false
		}
		if n.raft != nil {
			n.raft.Trimmed(n.log.Base())
		}
	})
	n.rotateForAge(now)
}

func (n *Node) indexDue(now time.Time) bool {
	u, urgency := &n.upkeep, n.index.Urgency()
	switch {
	case urgency == ids.Idle || urgency == ids.Spare && n.Ingress.Limiting():
		// Budget saved up meanwhile would be spent in one step, and stall the disk.
		u.indexBudget = min(u.indexBudget, indexStep)
		return false
	case urgency == ids.Pressing || !n.Ingress.Limiting():
		return true
	}
	return urgency == ids.Due && (u.indexBudget >= indexStep || now.Sub(u.steppedAt) >= slowestStep)
}

func (n *Node) stepIndex(now time.Time) {
	u := &n.upkeep
	spare, pressing := !n.Ingress.Limiting(), n.index.Urgency() == ids.Pressing
	// On a fast disk a step of the usual size would be all sync and no bytes.
	step := min(max(indexStep, int(u.indexBudget)), largestStep)
	var written int
	n.runUpkeep("writing the ID index", func() (err error) {
		written, err = n.index.Work(step, spare)
		return err
	}, func(ok bool) {
		ended := n.options.Now()
		switch {
		case !ok:
			u.restUntil = ended.Add(troublePause)
		case written == 0:
			return
		case spare && !pressing && u.indexBudget > 0:
			u.restUntil = ended.Add(min(restRatio*ended.Sub(now), slowestStep/2))
		}
		u.indexBudget, u.steppedAt = max(u.indexBudget-float64(written), 0), ended
	})
}
