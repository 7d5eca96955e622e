package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// expiry is a validator's word that no payment with an ID commits. It holds until an epoch may have lost writes.
type expiry struct{ losses int }

func lossesOf(cluster *wire.Cluster) int {
	return len(slices.DeleteFunc(slices.Clone(cluster.Recoveries), func(r *wire.Recovery) bool { return r.Lossless }))
}

// useDeadline is one step of the load, for any gateway but the one that is kept for probes.
func (w *world) useDeadline(p *process) {
	g, truth := pick(w.random, w.load.gateways[1:]...), w.ledger.state
	deadline := truth.Deadlines().Of(truth.Gateways.ByName(g.name).Number).GetMillis()
	switch {
	case truth.Level() < record.Level6:
	case deadline == 0 || w.chance(0.01):
		if w.now < w.faultsEnd && w.chance(0.2) {
			w.sendOnce(&api.Command{SetDeadline: &api.SetDeadline{Names: []string{g.name}, MS: pick[uint32](w.random, 0, 1000, 1000, 1000, 3000)}}, nil)
		}
	case w.chance(0.5):
		w.raceDeadline(p, g, time.Duration(deadline)*ms)
	default:
		var asked []*write
		for _, c := range w.ledger.contents[w.random.IntN(len(w.ledger.contents)+1):] {
			if c.gateway == g && len(asked) < 8 {
				asked = append(asked, c.write)
			}
		}
		w.expire(p, g, asked...)
	}
}

// raceDeadline sends a payment in its last moments, again and again, while another validator is asked to expire it.
func (w *world) raceDeadline(p *process, g *gateway, deadline time.Duration) {
	left := w.around(w.plan.syncDelay + 2*w.plan.latency)
	c := w.newWriteAt(g, w.trueTime().Add(left-deadline))
	w.submit(p, c.attempt())
	for range 3 {
		w.after(w.around(2*left), func() {
			if p := w.anyRunning(); p != nil && w.chance(0.5) {
				w.expire(p, g, c.write)
			} else if p != nil && c.mayGoAlone() {
				w.submit(p, c.attempt())
			}
		})
	}
}

func (w *world) newWriteAt(g *gateway, created time.Time) *content {
	g.sequence++
	fresh := &write{gateway: g}
	binary.BigEndian.PutUint64(fresh.id[:], uint64(created.UnixMilli())<<16|7<<12)
	binary.BigEndian.PutUint64(fresh.id[8:], 2<<62|g.sequence)
	return w.ledger.newContent(fresh, w.random.IntN(2*w.plan.payloadBytes))
}

// expire does what a server does for a check-in, but passes no barrier, since no fate may depend on one.
func (w *world) expire(p *process, g *gateway, asked ...*write) {
	ids := make([]api.ID, len(asked))
	for i, of := range asked {
		ids[i] = of.id
	}
	p.onLoop(func() {
		registered := p.node.State.Gateways.ByName(g.name)
		if registered == nil {
			return
		}
		look := func() {
			if fates, epoch, err := p.node.Reader.Fates(registered.Number, ids, p.node.DeadlineTime()); err == nil && !p.stale() {
				w.ledger.onFates(p, asked, fates, epoch)
			}
		}
		look()
		if raise := p.node.FloorsFor(registered.Number, ids); raise != nil {
			p.node.RaiseFloors(raise, func(error) { look() })
			for range 3 {
				p.after(w.around(100*ms), func() { p.do(look) })
			}
		}
	})
}

func (l *ledger) onFates(p *process, asked []*write, fates []api.Fate, epoch uint64) {
	for i, of := range asked {
		l.w.reach("fate: " + string(fates[i]))
		if fates[i] != api.FateExpired || epoch != l.state.Cluster().Epoch {
			continue
		}
		of.expired = &expiry{lossesOf(l.state.Cluster())}
		if of.winner != nil {
			l.checkExpiry(of.winner, "what "+p.name+" calls expired")
		}
	}
}

// checkExpiry takes a content that is known to have committed.
func (l *ledger) checkExpiry(c *content, witness string) {
	if c.expired != nil && c != c.void && c.expired.losses == lossesOf(l.state.Cluster()) {
		l.w.failf("ID %s was called expired, and is paid at position %d, by %s", c.id, c.position, witness)
	}
}

// checkFloors takes a record as the ledger applies it.
func (l *ledger) checkFloors(position uint64, r *record.Record) {
	if !r.Void && l.state.Deadlines().Standing(r.Key, time.Time{}) == state.Floored {
		l.w.failf("position %d follows a floor that covers it", position)
	}
}
