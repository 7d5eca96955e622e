package outboxes

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// pageGap holds a first copy to 1 MB a second, and so a million outboxes take half a minute.
	pageGap = 50 * time.Millisecond
	// Once a voter's table has been copied, it is read again and again at a low rate, which makes good lost messages.
	recopyEvery = time.Second
	recopyRows  = 256
	// A peer whose memory begins so much earlier than it did has copied other tables, and is copied afresh.
	muchEarlier = 2 * time.Second
)

// Voter is another voter that is in reach.
type Voter struct {
	Name     string
	LinkedAt time.Time
}

// copying fetches the whole table of each voter whose link is new, a page at a time.
type copying struct {
	// since is when this table's memory begins: at its start, or at that of the tables which it has copied.
	since time.Time
	// knownSince is the time from which it holds every outbox that any validator has heard. It is zero if there is no such time.
	knownSince time.Time
	copies     []peerCopy
}

type peerCopy struct {
	Voter
	from  uint32 // the gateway at which the next page begins
	askAt time.Time
	// begun is the peer's own since at the first page. It becomes since at the last.
	begun, since time.Time
}

// Copy asks the voters in reach for their next pages. The cluster has so many voters, of which this validator may be one.
func (t *Table) Copy(now time.Time, inReach []Voter, voters int, votes bool, send func(peer string, m *wire.Outboxes)) {
	t.copies = slices.DeleteFunc(t.copies, func(c peerCopy) bool { return !slices.Contains(inReach, c.Voter) })
	for _, v := range inReach {
		if t.copyOf(v.Name) == nil {
			t.copies = append(t.copies, peerCopy{Voter: v, from: 1})
		}
	}
	var memories []time.Time
	if votes {
		memories = append(memories, t.since)
	}
	for i := range t.copies {
		c, rows := &t.copies[i], uint32(maxSent)
		if !c.since.IsZero() {
			memories = append(memories, c.since)
			if c.since.Sub(c.begun) < muchEarlier {
				rows = recopyRows
			}
		}
		if !now.Before(c.askAt) {
			c.askAt = now.Add(recopyEvery)
			send(c.Name, &wire.Outboxes{PageWanted: &wire.Outboxes_Page{From: c.from, Rows: rows}})
		}
	}
	// A report is passed on to a majority, so one of any so many voters has had it.
	t.knownSince = time.Time{}
	if needed := max((voters+1)/2, 1); len(memories) >= needed {
		slices.SortFunc(memories, time.Time.Compare)
		if t.knownSince = memories[needed-1]; t.knownSince.Before(t.since) {
			t.since = t.knownSince
		}
	}
}

func (t *Table) copyOf(peer string) *peerCopy {
	if i := slices.IndexFunc(t.copies, func(c peerCopy) bool { return c.Name == peer }); i >= 0 {
		return &t.copies[i]
	}
	return nil
}

// Page returns the part of the table that a peer wants.
func (t *Table) Page(now time.Time, wanted *wire.Outboxes_Page) *wire.Outboxes {
	page := &wire.Outboxes_Page{From: wanted.From, Rows: wanted.Rows, MemoryMs: t.reach(now, t.since).Milliseconds()}
	m := &wire.Outboxes{Secondhand: &wire.Outboxes{}, Page: page}
	page.Next = t.walk(wanted.From, func(gateway uint32) bool {
		t.appendRows(m, now, gateway)
		return rowsIn(m) < int(min(wanted.Rows, maxSent))
	})
	return m
}

// OnPage notes that OnPeerReports has had the rows of a peer's page.
func (t *Table) OnPage(now time.Time, peer string, m *wire.Outboxes, registered int) {
	c, passedOver := t.copyOf(peer), func(gateway uint32) bool { return int64(gateway) > int64(registered) }
	if c == nil || c.from != m.Page.From || slices.ContainsFunc(m.Gateways, passedOver) || slices.ContainsFunc(m.Secondhand.GetGateways(), passedOver) {
		return
	}
	since := now.Add(-time.Duration(m.Page.MemoryMs) * time.Millisecond)
	switch {
	case c.from == 1 || since.After(c.begun):
		c.begun = since
	case c.begun.Sub(since) >= muchEarlier:
		c.from, c.begun, c.askAt = 1, since, now
		return
	}
	if c.from = m.Page.Next; c.from == 0 {
		c.from, c.since = 1, c.begun
	} else if m.Page.Rows > recopyRows {
		c.askAt = now.Add(pageGap)
	}
}

// known is for how long no outbox that has reported can be missing from the table.
func (t *Table) known(now time.Time) time.Duration {
	if t.knownSince.IsZero() {
		return 0
	}
	return t.reach(now, t.knownSince)
}

// reach is how far back a memory goes, given the rows that had to make room.
func (t *Table) reach(now, since time.Time) time.Duration {
	if t.dropped != 0 {
		return min(now.Sub(since), now.Sub(t.origin)-t.dropped)
	}
	return now.Sub(since)
}
