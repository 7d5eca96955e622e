package outboxes

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// sendEvery and maxSent hold a link's traffic to about 200 KB a second.
	sendEvery = 250 * time.Millisecond
	maxSent   = 2048
	// maxRepeated is how many gateways with writes waiting each message repeats, in turn. That
	// makes good a lost message, and tells a new process of outboxes that have gone silent.
	maxRepeated = 256

	// An outbox with nothing waiting is passed on when it is first heard, and then once in each idlePeriod.
	// Those reports have small messages of their own, so they hold up no others and a crash loses few.
	idlePeriod    = 2 * time.Minute
	sendIdleEvery = 25 * time.Millisecond
	maxSentIdle   = 256
	// Outboxes that the peers already know can wait longer for a message to fill.
	sendKnownEvery = 500 * time.Millisecond
	// While new outboxes keep coming, only the first few messages go early. Each wakes every peer.
	earlyMessages = 8
)

// gossip is what the peers have yet to be told.
type gossip struct {
	unsent   []uint32
	sentAt   time.Time
	repeated int // a place in Table.counted

	unsentIdle []uint32
	sentIdleAt time.Time
	// anyNew is set if an outbox in unsentIdle may be unknown to them.
	anyNew bool
	// spentUntil is when the idle messages so far would have ended, at one in each sendEvery.
	spentUntil time.Time
}

// period numbers a gateway's idle periods, which begin at other times than its neighbours'.
func period(gateway uint32, heard time.Duration) int64 {
	return int64((heard + time.Duration(gateway)*7*time.Millisecond) / idlePeriod)
}

func (t *Table) queueIdle(gateway uint32) {
	if r := t.first(gateway); !r.queuedIdle {
		r.queuedIdle, t.unsentIdle = true, append(t.unsentIdle, gateway)
	}
}

func (t *Table) queue(gateway uint32) {
	if r := t.first(gateway); !r.queued {
		r.queued, t.unsent = true, append(t.unsent, gateway)
	}
}

// Outgoing returns what to send to every peer now, or nil.
func (t *Table) Outgoing(now time.Time) *wire.Outboxes {
	if len(t.unsent)+len(t.counted) == 0 || now.Sub(t.sentAt) < sendEvery {
		return t.outgoingIdle(now)
	}
	t.sentAt = now
	for range min(len(t.counted), maxRepeated) {
		t.repeated = (t.repeated + 1) % len(t.counted)
		t.queue(t.counted[t.repeated])
	}
	m := &wire.Outboxes{Secondhand: &wire.Outboxes{}}
	for ; len(t.unsent) > 0 && rowsIn(m) < maxSent; t.unsent = t.unsent[1:] {
		t.first(t.unsent[0]).queued = false
		t.appendRows(m, now, t.unsent[0])
	}
	return m
}

func (t *Table) outgoingIdle(now time.Time) *wire.Outboxes {
	gap := sendKnownEvery
	if t.anyNew && t.spentUntil.Sub(now) <= (earlyMessages-1)*sendEvery || len(t.unsentIdle) >= maxSentIdle {
		gap = sendIdleEvery
	}
	if len(t.unsentIdle) == 0 || now.Sub(t.sentIdleAt) < gap {
		return nil
	}
	t.sentIdleAt = now
	t.spentUntil = now.Add(min(max(t.spentUntil.Sub(now), 0)+sendEvery, earlyMessages*sendEvery))
	m := &wire.Outboxes{Secondhand: &wire.Outboxes{}}
	for ; len(t.unsentIdle) > 0 && rowsIn(m) < maxSentIdle; t.unsentIdle = t.unsentIdle[1:] {
		t.first(t.unsentIdle[0]).queuedIdle = false
		t.appendRows(m, now, t.unsentIdle[0])
	}
	t.anyNew = t.anyNew && len(t.unsentIdle) > 0
	return m
}

func rowsIn(m *wire.Outboxes) int { return len(m.Gateways) + len(m.Secondhand.Gateways) }

func (t *Table) appendRows(all *wire.Outboxes, now time.Time, gateway uint32) {
	for r := range t.rows(gateway) {
		m := all
		if r.flags&own == 0 {
			m = all.Secondhand
		}
		m.Gateways, m.Sources = append(m.Gateways, gateway), append(m.Sources, r.source)
		m.Waiting, m.OldestMs = append(m.Waiting, r.waiting), append(m.OldestMs, r.oldestMS)
		m.MadeUs, m.Flags = append(m.MadeUs, r.madeUS), append(m.Flags, uint32(t.flagsOf(r)&exchanged))
		m.AgeMs = append(m.AgeMs, uint32(min((now.Sub(t.origin)-r.heard).Milliseconds(), math.MaxUint32)))
	}
}

// OnPeerReports takes a peer's reports. It passes over gateways that are not registered here yet.
func (t *Table) OnPeerReports(now time.Time, all *wire.Outboxes, registered int) {
	for _, m := range [...]*wire.Outboxes{all, all.GetSecondhand()} {
		for i := range min(len(m.GetGateways()), len(m.GetSources()), len(m.GetWaiting()), len(m.GetOldestMs()), len(m.GetAgeMs()), len(m.GetMadeUs()), len(m.GetFlags())) {
			if m.Gateways[i] == 0 || int64(m.Gateways[i]) > int64(registered) {
				continue
			}
			heard := now.Add(-time.Duration(m.AgeMs[i]) * time.Millisecond)
			next := row{heard: heard.Sub(t.origin), waiting: m.Waiting[i], oldestMS: m.OldestMs[i], source: m.Sources[i]}
			next.madeUS, next.flags = m.MadeUs[i], flags(m.Flags[i])&exchanged
			t.merge(m.Gateways[i], next)
		}
	}
}

func (t *Table) merge(gateway uint32, next row) {
	r := t.place(gateway, &next)
	if r == nil {
		return
	}
	switch order := next.compare(r); {
	case order > 0 || r.heard == 0:
		t.set(gateway, r, next)
	case order == 0: // a message that was held up makes a report look younger
		r.heard, r.flags = min(r.heard, next.heard), r.flags|next.flags
	case next.waiting > 0 && r.waiting == 0:
		t.queue(gateway) // the peer has missed that the outbox has emptied
	}
}
