package sim

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const day = 24 * time.Hour

// timeOfDay is what the machine's clock shows. It is apart from its processes'
// monotonic time, which no fault moves.
func (m *machine) timeOfDay() time.Time { return m.trueTime().Add(m.clockOffset) }

func (w *world) trueTime() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

// setWrongClock sets a clock ahead or back, by little enough to pass for right
// or by days. Only a minority of the machines ever have that trouble.
func (m *machine) setWrongClock(until time.Duration) {
	if !m.badClock && m.badClocks() >= m.ledger.quorum-1 {
		return
	}
	m.badClock = true
	m.clockOffset = pick[time.Duration](m.random, -1, 1) * pick(m.random, 2*time.Second, 40*time.Second, 8*day)
	if m.chance(0.7) {
		m.at(until, func() { m.clockOffset = 0 })
	}
}

func (w *world) badClocks() (count int) {
	for _, m := range w.machines {
		if m.badClock {
			count++
		}
	}
	return count
}

// clocksMayMislead is true once a majority of the clocks has been wrong: in a spell, or since validators were removed.
func (w *world) clocksMayMislead() bool { return w.misled || w.badClocks() >= w.ledger.quorum }

// checkAge holds a trim that only age can have caused to the true time.
func (l *ledger) checkAge(before, after *wire.Cluster) {
	w, through := l.w, after.Trim.GetPosition()
	if through <= before.Trim.GetPosition() || before.RetainBytes > 0 || slices.Contains(w.operator.trims, after.Trim.Index) {
		return
	}
	w.reach("trim by age")
	if w.badClocks() > 0 {
		w.reach("trim by age beside a wrong clock")
	}
	age, limit := w.now-l.at[through].winner.majority, time.Duration(before.RetainSeconds)*time.Second
	if limit == 0 || age < limit {
		w.failf("position %d is trimmed at the age of %v, with a retention of %v", through, age, limit)
	}
}
