package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/reader"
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
// dates, and a read by time must equal a full read with the same test. The ledger checks each trim.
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
	if w.ledger.state.Disorder() != nil {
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

// awaitSearches has every member read ranges of both times, which must equal a full read with the same test.
func (w *world) awaitSearches() {
	w.await("a read by time finds every record", func() string {
		return firstObstacle(w.members(), func(p *process) string {
			r := p.node.Reader
			all, err := readThrough(r, api.Filter{})
			for i := 0; i < len(all) && err == nil; i += 1 + len(all)/4 {
				created, _ := api.IDTime(all[i].ID)
				for _, filter := range []api.Filter{
					{Since: all[i].Time.Time}, {Until: all[i].Time.Time}, {CreatedSince: created}, {CreatedUntil: created},
				} {
					want := slices.DeleteFunc(slices.Clone(all), func(r api.Record) bool {
						picked, _ := filter.TestTimes(r.Time, r.ID)
						return !picked
					})
					found, failure := readThrough(r, filter)
					if err = cmp.Or(err, failure); err == nil && !slices.EqualFunc(found, want, func(a, b api.Record) bool { return a.Position == b.Position }) {
						w.failf("a read of %+v on %s finds %d records, want %d", filter, p, len(found), len(want))
					}
				}
			}
			if err != nil {
				return fmt.Sprint("cannot read: ", err)
			}
			return ""
		})
	})
}

// readThrough returns the position, time and ID of each record that a filter picks.
func readThrough(r *reader.Reader, filter api.Filter) (found []api.Record, err error) {
	for page := (api.Page{Next: r.First(), Last: r.First()}); page.Next <= page.Last && err == nil; {
		page, err = r.Scan(page.Next, api.MaxPageRecords, filter, func(r *api.Record) {
			found = append(found, api.Record{Position: r.Position, Time: r.Time, ID: r.ID})
		})
	}
	return found, err
}
