package upkeep

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

// A commit waits only for a majority's disks. So the validators take turns at upkeep, a
// third of them at a time, and no write need notice it. The turns go by the time of day.
// Where clocks are wrong they overlap by chance, which is no worse than having none.
const (
	turnsPeriod = 600 * time.Millisecond
	turnsPart   = 3
	// However long its steps are, a validator may begin one so early in its turn.
	turnOpening = 40 * time.Millisecond
	stepMemory  = 3 * time.Second
)

// Turn says whether a validator may slow its own disk.
type Turn uint8

const (
	// NoTurns holds while commits need more than two thirds of the validators that are in reach.
	NoTurns Turn = iota
	InTurn
	OutOfTurn
)

// TurnAt is that of the validator with a place from 0 to 1 among the members, of which commits can spare some.
func TurnAt(timeOfDay time.Time, place float64, members, spare int) (turn Turn, left time.Duration) {
	if turnsPart*spare < members {
		return NoTurns, 0
	}
	period := turnsPeriod.Milliseconds()
	if left := period/turnsPart - (timeOfDay.UnixMilli()-int64(math.Round(place*float64(period))))%period; left > 0 {
		return InTurn, time.Duration(left) * time.Millisecond
	}
	return OutOfTurn, 0
}

// waitsForTurn holds back only the work of spare time. In a rush the disks have none,
// and what must be done goes in small, even steps.
func (u *Upkeep) waitsForTurn(now time.Time) bool {
	return u.turn == OutOfTurn && u.takesTurns(now) && u.calm(now) && !u.trimWaits() && u.index.Urgency() != ids.Pressing && !u.hurries
}

// takesTurns outlasts a stall of commits. If a cold read has caused that, all would otherwise take it for quiet, and read at once.
func (u *Upkeep) takesTurns(now time.Time) bool { return now.Sub(u.appliedAt) < turnsPeriod }

// overrunsTurn reports whether a read of old records might still hold the disk in the next validator's
// turn. The least that can be read is a whole entry, which may take a slow disk most of a turn.
func (u *Upkeep) overrunsTurn(now time.Time, s *Situation) bool {
	return s.Turn == InTurn && u.takesTurns(now) && s.TurnLeft < min(u.longStep.at(now), turnsPeriod/turnsPart-turnOpening)
}

// lateStep is the longest step of the last few seconds.
type lateStep struct {
	took  time.Duration
	ended time.Time
}

func (l *lateStep) at(now time.Time) time.Duration {
	if now.Sub(l.ended) > stepMemory {
		return 0
	}
	return l.took
}

func (l *lateStep) note(began, ended time.Time) {
	if took := ended.Sub(began); took >= l.at(ended)*3/4 {
		*l = lateStep{took, ended}
	}
}
