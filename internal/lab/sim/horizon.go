package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/weirlog/weir/api"
)

// timedID is a UUIDv7 whose time depends on the sort of gateway.
func (w *world) timedID(g *gateway) (id api.ID) {
	at := w.trueTime()
	switch phase := g.sequence / 8 % 8; {
	case g.behind && phase == 0 && !w.plan.allDated:
		binary.BigEndian.PutUint64(id[8:], g.sequence) // a counter, which has no time
		return id
	case g.behind:
		at = at.Add(-365 * day)
	case g.unordered:
		at = at.Add(-pick(w.random, 0, time.Hour) - w.between(0, 3*time.Second))
	case g.badClock:
		at = at.Add([]time.Duration{0, 365 * day, 0, 3 * time.Second, 0, -time.Hour, 0, 15 * time.Second}[phase])
	}
	binary.BigEndian.PutUint64(id[:], uint64(at.UnixMilli())<<16|7<<12|uint64(at.Nanosecond()%1e6)>>8)
	binary.BigEndian.PutUint64(id[8:], 2<<62|g.sequence)
	return id
}

// checkTooOld holds the word that a write is at no position after one to the truth.
func (l *ledger) checkTooOld(p *process, of *write, through uint64) {
	if of.position > through {
		l.w.failf("%s says that ID %s is at no position after %d, and it is at %d", p, of.id, through, of.position)
	}
	l.onceAt(l.highestApplied, func() {
		horizon := l.state.Cluster().GetHorizon().GetPosition()
		if through > horizon || of.id.Version() != 7 {
			l.w.failf("%s may have forgotten ID %s, up to position %d, and the horizon is at %d", p, of.id, through, horizon)
		}
		farAhead := func(id api.ID) bool { return !time.Unix(id.Time().UnixTime()).Before(l.w.trueTime().Add(300 * day)) }
		for position := range horizon {
			// An ID from a fast clock is forgotten only if every clock was as fast, and even then may bar only its like.
			if old := l.at[position+1]; old.gateway == of.gateway && bytes.Compare(old.id[:], of.id[:]) >= 0 &&
				(!farAhead(old.id) || l.w.misled && farAhead(of.id)) {
				return
			}
		}
		if l.state.Cluster().Epoch == 1 { // a recovery may have lost the write that the limit is of
			l.w.failf("%s calls ID %s too old, and no later ID of its gateway is behind the horizon", p, of.id)
		}
	})
}

// onTooOld also notes that the answer is final.
func (l *ledger) onTooOld(p *process, of *write, through uint64) {
	l.checkTooOld(p, of, through)
	if of.position == 0 {
		l.w.reach("too_old for a write that had not committed")
	}
	if of.tooOld == nil || through < *of.tooOld {
		of.tooOld = &through
	}
}

func (w *world) changeRetention() {
	retention := drawRetention(w.random)
	retention.RememberIDSeconds = new(pick[int64](w.random, 0, 0, 1, 2, api.Forever))
	w.sendOnce(&api.Command{SetRetention: retention.Change()}, nil)
}
