package upkeep

import (
	"errors"
	"time"

	"github.com/weirlog/weir/internal/protocol/state"
)

const checkStateFileEvery = 5 * time.Second

// stateFiles is the job that reads the saved state, one file at a time. Only a start
// would otherwise, and a quiet validator may keep the same files for months.
type stateFiles struct {
	next      int
	checkedAt time.Time
}

func (u *Upkeep) stateFileDue(now time.Time, s *Situation) bool {
	return u.mayWork(now, s) && u.calm(now) && !s.Behind && u.checkpoints.saving == nil && !u.checkpoints.damaged &&
		now.Sub(u.stateFiles.checkedAt) >= checkStateFileEvery
}

func (u *Upkeep) checkStateFile(time.Time, *Situation) {
	saved, number := u.checkpoints.saved, u.stateFiles.next
	var damage error
	u.run("checking the saved state", func() (err error) {
		if err = saved.CheckFile(u.options.Disk, number); errors.Is(err, state.ErrNoCheckpoint) {
			damage, err = err, nil
		}
		return err
	}, func(bool) {
		u.stateFiles = stateFiles{(number + 1) % saved.Files(), u.options.Now()}
		if damage != nil {
			u.options.Logger.Warn("found damage in the saved state, and will save it again", "error", damage)
			u.checkpoints.damaged = true
		}
	})
}
