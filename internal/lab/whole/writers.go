package whole

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// writer is a gateway that keeps its own books, and follows the manual through crashes and restores.
type writer struct {
	*world
	dice    *dice
	key     client.Key
	ordered bool

	// mu guards the books, which outlast its processes.
	mu    sync.Mutex
	epoch uint64
	sales []*sale
	// checkedAt is when it last began a check that found the log in its epoch, with nothing left to send.
	checkedAt time.Duration
}

type sale struct {
	write
	payload string
	legs    [][]byte
	// A sale that may have been sent can be given up only by a void. One that is dropped was refused for certain.
	mayBeSent, givenUp, dropped, tooOld, expired, undone bool
	// told is the last answer that still stands.
	told *claim
}

func (s *sale) open() bool { return s.told == nil && !s.dropped && !s.tooOld && !s.expired }

func payloadOf(d *dice, name string) string {
	padding := make([]byte, pick(d, 8, 8, 8, 8, 40, 400))
	for i := range padding {
		padding[i] = byte(d.Uint64())
	}
	return fmt.Sprintf("pay %s %x", name, padding)
}

// writers use the Go client with no outbox.
func writers(w *world) feature {
	var all []*writer
	for _, name := range []string{"till", "ordered-till", "till-instant", "ordered-instant"} {
		g := &writer{world: w, dice: w.dice(name), key: w.cluster.register(name), ordered: strings.HasPrefix(name, "ordered"), epoch: api.FirstEpoch}
		all = append(all, g)
		w.newHost(name, g.run).bringUp()
		go g.sell(w.dice(name + "'s sales"))
	}
	var since time.Duration
	return feature{
		unfinished: func() string {
			if since == 0 {
				since = w.now()
			}
			for _, g := range all {
				if open := g.openSales(); len(open) > 0 || g.lastCheck() < since {
					return fmt.Sprintf("%s has %d sales to send, or cannot confirm its epoch", g.key.Gateway, len(open))
				}
			}
			return ""
		},
		judge: func(log *finalLog) {
			for _, g := range all {
				g.judge(log)
			}
		},
	}
}

func (g *writer) sell(d *dice) {
	for count := g.world.sales(d); count > 0; count = g.world.sales(d) {
		g.mu.Lock()
		for range count {
			s := &sale{write: write{g.key.Gateway, client.NewID()}, payload: payloadOf(d, fmt.Sprint(len(g.sales)))}
			g.ledger.send(s.write, s.payload)
			s.legs = g.drawLegs(d, s.write)
			g.sales = append(g.sales, s)
		}
		g.mu.Unlock()
	}
}

func (g *writer) openSales() []*sale {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(g.sales), func(s *sale) bool { return !s.open() })
}

func (g *writer) lastCheck() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.checkedAt
}

// book changes the books, unless the process has died.
func (g *writer) book(p *process, change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.alive() {
		change()
	}
}

func (g *writer) run(p *process) {
	d, cfg := g.dice.fork(), g.cluster.configOf(p, g.dice, "")
	g.book(p, func() { cfg.Epoch = g.epoch })
	c := g.cluster.connect(p.Process, cfg)
	defer c.Close()
	gateway, err := c.Gateway(g.cluster.newestKey(g.key.Gateway))
	g.must(err)
	for pause.For(p.ctx, d.between(0, lookEvery)) {
		ctx, cancel := context.WithTimeout(p.ctx, pick(d, 300*time.Millisecond, 8*time.Second, 30*time.Second))
		if open := g.openSales(); len(open) > 0 && d.chance(0.2) {
			err = g.lookUp(ctx, gateway, pick(d, open...))
		} else if len(open) > 0 {
			err = g.send(ctx, p, d, gateway, open)
		} else if asked := g.now(); g.busy.Err() != nil {
			if _, err = gateway.Confirm(ctx); err == nil {
				g.book(p, func() { g.checkedAt = asked })
			}
		}
		if moved, ok := errors.AsType[*client.EpochError](err); ok {
			g.follow(ctx, p, c, moved)
		}
		cancel()
		err = nil
	}
}

func (g *writer) send(ctx context.Context, p *process, d *dice, gateway *client.Gateway, sales []*sale) (err error) {
	var entries []*client.Entry
	g.book(p, func() {
		for _, s := range sales {
			if s.mayBeSent && !g.ordered && !s.givenUp && d.chance(0.05) {
				s.givenUp = true
				g.ledger.send(s.write, void)
			}
			e := &client.Entry{ID: s.id, Void: s.givenUp, NeverSent: !s.mayBeSent}
			if s.mayBeSent = true; !e.Void {
				e.Payload, e.Legs = []byte(s.payload), s.legs
			}
			entries = append(entries, e)
		}
	})
	switch once := d.chance(0.3); {
	case len(entries) == 0:
	case g.ordered && once:
		err = gateway.TryWriteOrdered(ctx, entries...)
	case g.ordered:
		err = gateway.WriteOrdered(ctx, entries...)
	case once:
		err = gateway.TryWrite(ctx, entries...)
	default:
		err = gateway.Write(ctx, entries...)
	}
	g.book(p, func() {
		for i, e := range entries {
			g.settle(d, sales[i], e)
		}
	})
	return err
}

func (g *writer) settle(d *dice, s *sale, e *client.Entry) {
	told := claim{write: s.write, payload: s.payload, epoch: e.Epoch, position: e.Result.Position, to: g.key.Gateway, at: g.now()}
	switch result := e.Result; {
	case e.Voided():
		g.reach("a committed void")
		told.payload = void
		fallthrough
	case e.Committed(), result.Reason == api.Conflict && e.Void:
		s.told = &told
		g.ledger.note(told)
		if result.Duplicate {
			g.reach("a duplicate")
		}
	case result.Reason == api.TooOld && g.forgetsIDs():
		g.reach("a write that is too old")
		s.tooOld = true
		g.ledger.refuse(s.write, string(api.TooOld))
	case result.Reason == api.RetiredKey && g.cluster.rotating.Load(): // it is sent again under the next
		g.reach("a write under a retired key")
	case result.Reason == api.Expired && timed(s.gateway):
		g.reach("an expired write")
		s.expired = true
	case result.Outcome == api.Invalid && result.Reason != api.WrongEpoch:
		g.failf("%s is called invalid: %+v", s.write, result)
	case result.Outcome == api.Refused && !e.InDoubt && !g.ordered && d.chance(0.2):
		g.reach("a refused write that is dropped")
		s.dropped = true
	}
}

// lookUp only gives the ledger more to judge, since the sale is sent again whatever it says.
func (g *writer) lookUp(ctx context.Context, gateway *client.Gateway, s *sale) error {
	found, err := gateway.Lookup(ctx, s.id)
	if client.HasReason(err, api.TooOld) {
		g.ledger.refuse(s.write, "too_old, to a lookup")
	} else if err == nil && !found.Trimmed {
		g.ledger.note(claimOf(g.key.Gateway+"'s lookup", found.Epoch, found))
	}
	return err
}

// follow takes up the sales that a new epoch has undone.
func (g *writer) follow(ctx context.Context, p *process, c *client.Client, moved *client.EpochError) {
	kept, err := c.KeptThrough(ctx, moved.Known)
	if err != nil {
		return
	}
	g.book(p, func() {
		g.tell("%s follows epoch %d to %d, and sends again what was after %d", p.host, moved.Known, moved.Now, kept)
		for _, s := range g.sales {
			if s.told != nil && s.told.position > kept {
				s.told, s.undone = nil, true
			}
		}
		g.epoch = moved.Now
	})
	c.AcceptEpoch(moved.Now)
}

func (g *writer) judge(log *finalLog) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var last api.Record
	for _, s := range g.sales {
		g.judgeLegs(log, s.write, s.legs)
		r, found := log.byWrite[s.write]
		switch {
		case s.expired && found && !r.Void && !g.cluster.keptTail.Load():
			g.failf("%s was called expired, and is at %d", s.write, r.Position)
		case s.expired && s.undone:
			g.failf("%s was paid, and called expired once a restore had undone that", s.write)
		case s.dropped && found:
			g.failf("%s was refused for certain, and is at %d", s.write, r.Position)
		case s.told != nil && (!found || r.Position != s.told.position):
			g.failf("%s, and never that this was undone, but it is at %d", s.told, r.Position)
		case g.ordered && s.told != nil && r.Position < last.Position:
			g.failf("%s is at %d, before the earlier write at %d", s.write, r.Position, last.Position)
		case s.told != nil:
			last = r
		}
	}
}
