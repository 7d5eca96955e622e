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
func TurnAt(timeOfDay time.Time, place float64, members, spare int) Turn {
	if turnsPart*spare < members {
		return NoTurns
	}
	period := turnsPeriod.Milliseconds()
	if (timeOfDay.UnixMilli()-int64(math.Round(place*float64(period))))%period < period/turnsPart {
		return InTurn
	}
	return OutOfTurn
}

// waitsForTurn holds back only the work of spare time. In a rush the disks have none,
// and what must be done goes in small, even steps.
func (u *Upkeep) waitsForTurn(now time.Time) bool {
	writing := now.Sub(u.appliedAt) < quietAfter
	return u.turn == OutOfTurn && writing && u.calm(now) && !u.trimWaits() && u.index.Urgency() != ids.Pressing
}
