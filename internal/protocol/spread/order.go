package spread

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// To answer early requests one by one may cost the leader's link one part in so many of a copy of the log.
	earlyPart, mostEarlyBytes = 2, 2 << 20
	// An origin is barred from spreading once over mostLate followers have asked for each of its last lateMemory bodies.
	mostLate, lateMemory = 1.5, 32
	// That lasts twice as long if it fails again within shortestBar.
	shortestBar, longestBar = 2 * time.Second, 30 * time.Second
)

// origin is what the leader knows of a validator as a sender of bodies.
type origin struct {
	late        float64
	barredUntil time.Time
	barLasts    time.Duration
}

func (o *origin) noteLate(now time.Time) {
	if now.Before(o.barredUntil) {
		return
	}
	if o.late += 1.0 / lateMemory; o.late <= mostLate {
		return
	}
	if o.barLasts = min(2*o.barLasts, longestBar); now.Sub(o.barredUntil) > shortestBar {
		o.barLasts = shortestBar
	}
	o.late, o.barredUntil = 0, now.Add(o.barLasts)
}

func (s *sender) origin(name string) *origin {
	if s.origins[name] == nil {
		s.origins[name] = &origin{}
	}
	return s.origins[name]
}

func (s *sender) wantsBodies(now time.Time, from string) bool {
	return !now.Before(s.origin(from).barredUntil)
}

// OnForward takes a Forward that has reached the leader, before the sequencer does.
func (l *Layer) OnForward(now time.Time, from string, f *wire.Forward) {
	if l.sender != nil && len(f.BodyTo) > 0 {
		l.shelf.put(now, &body{origin: from, id: idOf(f), data: f.Packed, checksum: f.BodyChecksum, sentTo: f.BodyTo})
	}
}

// order gives a batch's place to those of an audience that have been sent it as a body, and returns the rest.
func (s *sender) order(now time.Time, b *batch, audience []*follower) (rest []*follower) {
	s.spareBytes = min(s.spareBytes+size(b.run.Entries)/earlyPart, mostEarlyBytes)
	e := b.run.Entries[0]
	if len(s.shelf.bodies) == 0 || len(b.run.Entries) > 1 || len(e.Data) < headBytes || e.GetType() != raftpb.EntryNormal {
		return audience
	}
	checksum := checksumOf(e.Data)
	sent := s.shelf.take(func(b *body) bool {
		return b.checksum == checksum && bytes.Equal(b.data[headBytes:], e.Data[headBytes:])
	})
	if sent == nil || !s.wantsBodies(now, sent.origin) {
		return audience
	}
	b.origin, b.bodyTo = s.origin(sent.origin), sent.sentTo
	b.origin.late -= b.origin.late / lateMemory
	place := &wire.Order_Place{Index: e.GetIndex(), Origin: sent.origin, Id: sent.id, Head: e.Data[:headBytes], Checksum: checksum}
	return slices.DeleteFunc(audience, func(f *follower) bool {
		has := slices.Contains(b.bodyTo, f.name)
		if has {
			f.places = append(f.places, place)
		}
		return has
	})
}

// flush uses the control lane, so that the order waits behind no body.
func (s *sender) flush() {
	for _, f := range s.followers {
		if len(f.places) > 0 {
			s.links.sendOn(wire.Control, f.name, &wire.Message{Order: &wire.Order{Term: s.term, Commit: s.commit, Places: f.places}})
			f.places = nil
		}
	}
}

// onEarlyRequest sends a voter an entry whose body is late, if a commit is waiting for that.
func (s *sender) onEarlyRequest(now time.Time, from *peers.Peer, missing *wire.Missing) {
	batches := s.after(missing.Index - 1)
	if missing.Term != s.term || missing.Index <= s.log.Standing().Commit || len(batches) == 0 || !s.links.Votes(from.Name, from.Pulse.RaftId) {
		return
	}
	b := batches[0]
	if s.outlet.linesQueue() || !slices.Contains(b.bodyTo, from.Name) || slices.Contains(b.askedBy, from.Name) {
		return
	}
	if s.blame(now, from.Name, b); b.resent {
		return
	}
	if s.spareBytes > 0 {
		s.spareBytes -= size(b.run.Entries)
		s.passer.send(now, b.run, &wire.Route{Name: from.Name})
		return
	}
	// Many are asking, so it goes once more to them all, by a way that the link has room for.
	audience := slices.DeleteFunc(slices.Clone(s.followers), func(f *follower) bool {
		return !slices.Contains(b.bodyTo, f.name) || f.match >= missing.Index || !s.links.Reachable(now, f.peer)
	})
	b.resent = true
	s.passer.pass(now, b.run, s.route(now, audience, b.run))
}
