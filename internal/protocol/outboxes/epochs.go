package outboxes

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// longestTick bounds what one step of the loop counts as served, since the process may have been paused.
const longestTick = time.Second

// epochs follows the log's. A new one may lack what an outbox has sent, so its earlier reports prove nothing.
type epochs struct {
	epoch uint64
	// epochAt is when that took the place of another, since the table's origin.
	epochAt                time.Duration
	followed, servedSentAt time.Time
}

// Follow is for every step of the loop. It takes zero for the epoch unless the validator is current.
func (t *Table) Follow(now time.Time, epoch uint64, taking bool) {
	if epoch != 0 && epoch != t.epoch {
		if t.epoch != 0 {
			t.epochAt, t.Turns = now.Sub(t.origin), Turns{}
		}
		t.epoch = epoch
	} else if taking {
		t.Turns.Serve(min(now.Sub(t.followed), longestTick))
	}
	t.followed = now
}

// Served returns what to tell the peers now, or nil. All take the longest time, so that outboxes
// at different validators have the same turn, however late one has joined, and even if that one leads.
func (t *Table) Served(now time.Time) *wire.Outboxes {
	if t.epoch <= api.FirstEpoch || now.Sub(t.servedSentAt) < longestTick {
		return nil
	}
	t.servedSentAt = now
	return &wire.Outboxes{ServedEpoch: t.epoch, ServedMs: (t.Turns.served + t.Turns.missed).Milliseconds()}
}

// OnServed takes a peer's word.
func (t *Table) OnServed(m *wire.Outboxes) {
	r := &t.Turns
	if missed := time.Duration(m.ServedMs)*time.Millisecond - r.served; m.ServedEpoch == t.epoch && missed > r.missed+longestTick {
		r.missed, r.joinedAt = missed, r.served
	}
}

// Carry takes the reports and the turns, as they are, into an epoch that has lost nothing.
func (t *Table) Carry(epoch uint64) {
	if epoch != t.epoch {
		t.epoch = epoch
		t.Turns.Grow()
	}
}

// Epoch is the last that Follow was given.
func (t *Table) Epoch() uint64 { return t.epoch }

func (t *Table) flagsOf(r *row) flags {
	if r.heard < t.epochAt {
		return r.flags | doubted
	}
	return r.flags
}
