package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// longSpell outlasts the wait for a jump of the clocks to be believed.
	longSpell = 65 * time.Second
	// rightWithin is how far a date may be off while a minority of the clocks is wrong.
	rightWithin = 90 * time.Second
)

// clockSpell is a time during which every clock is wrong alike, as with a bad time server.
type clockSpell struct {
	offset, lasts time.Duration
	// Every validator restarts as it begins, or as it ends.
	atBoot, untilBoot bool
}

func drawClockSpell(random *rand.Rand) clockSpell {
	return clockSpell{
		offset: pick[time.Duration](random, -1, 1) * pick(random, 10*time.Minute, 8*day, 365*day),
		lasts:  pick(random, 2*time.Second, longSpell, longSpell), atBoot: random.IntN(2) == 0, untilBoot: random.IntN(2) == 0,
	}
}

// misleadClocks plays a spell on a healthy cluster. Afterwards new records must get right
// dates, and a read by the true time must find every record. The ledger checks each trim.
func (w *world) misleadClocks(spell clockSpell) {
	w.tell("FAULT every clock: %+v", spell)
	w.setClocks(0, false)
	w.awaitRightDate()
	w.misled = w.misled || spell.lasts >= longSpell || spell.atBoot && spell.offset.Abs() < time.Hour
	w.setClocks(spell.offset, spell.atBoot)
	w.awaitService(w.members)
	w.pass(spell.lasts)
	w.awaitService(w.members)
	w.setClocks(0, spell.untilBoot)
	w.awaitService(w.members)
	if w.ledger.lastBatch.Date.WellAfter(w.trueTime()) {
		w.awaitSearches() // before any date has gone back
	}
	w.awaitRightDate()
	w.awaitSearches()
	if len(w.ledger.state.Cluster().DateSteps) > 0 {
		w.reach("dates went back")
	}
}

func (w *world) setClocks(offset time.Duration, restart bool) {
	for _, m := range w.machines {
		if m.clockOffset = offset; restart {
			m.kill()
			m.start()
		}
	}
}

func (w *world) awaitRightDate() {
	for began := w.now; ; w.pass(longSpell / 8) {
		w.awaitService(w.members)
		date, known := w.ledger.lastBatch.Date.Time()
		if known && date.Sub(w.trueTime()).Abs() < rightWithin {
			return
		}
		if w.now-began > longSpell {
			w.failf("the clocks have been right for %v, and the last batch is %+v", w.now-began, w.ledger.lastBatch)
		}
	}
}

// awaitSearches has every member read the range of times in which the whole run lies.
func (w *world) awaitSearches() {
	filter := api.Filter{Since: w.trueTime().Add(-w.now - rightWithin), Until: w.trueTime().Add(rightWithin)}
	w.await("a read by time finds every record", func() string {
		return firstObstacle(w.members(), func(p *process) string {
			r := p.node.Reader
			want := r.First()
			for page := (api.Page{Next: want, Last: want}); page.Next <= page.Last && !page.Done; {
				from, err := r.Seek(page.Next, filter)
				if err == nil {
					page, err = r.Scan(from, api.MaxPageRecords, filter, func(found *api.Record) {
						if found.Position == want {
							want++
						}
					})
				}
				if err != nil {
					return fmt.Sprint("cannot read: ", err)
				}
			}
			if last, _ := r.Applied(); want <= last {
				w.failf("a read by time on %s leaves out position %d", p, want)
			}
			return ""
		})
	})
}
