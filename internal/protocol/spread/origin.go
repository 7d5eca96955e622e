package spread

import (
	"bytes"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

// Offer takes a Forward that this validator is about to send to the leader.
// If that is packed, it may send the followers its body, and says so in the Forward.
func (l *Layer) Offer(now time.Time, leader string, f *wire.Forward) {
	if len(f.Packed) < headBytes || !l.maySpread(now, leader) {
		return
	}
	self := l.links.Self.Name
	audience := slices.DeleteFunc(l.links.Members(now), func(p *peers.Peer) bool {
		return p.Name == leader || !p.Pulse.WantsBodies || l.links.Lagging(now, p)
	})
	routes := l.throughRelays(now, leader, audience)
	forwards := 1
	if leader == self {
		forwards = 0
	}
	switch l.outlet.wayOfBody(now, len(f.Packed), forwards+len(audience), forwards+len(routes)) {
	case direct:
		routes = routes[:0]
		for _, p := range audience {
			routes = append(routes, &wire.Route{Name: p.Name})
		}
	case byTree:
		routes = nil
	case relayed:
	}
	if leader == self && len(routes) == 0 {
		return
	}
	// Whoever makes an entry of a body writes to it, and links may still be reading by then.
	id, sent, kept := idOf(f), f.Packed, bytes.Clone(f.Packed)
	if leader == self {
		sent = kept
	} else {
		l.shelf.put(now, &body{origin: self, id: id, data: kept})
		f.BodyTo = append(f.BodyTo, self)
	}
	f.BodyChecksum = checksumOf(sent)
	for _, route := range routes {
		l.links.send(route.Name, &wire.Message{Body: &wire.Body{Origin: self, Id: id, Data: sent, PassTo: route.PassTo}})
		f.BodyTo = append(f.BodyTo, route.Name)
		for _, next := range route.PassTo {
			f.BodyTo = append(f.BodyTo, next.Name)
		}
	}
}

// idOf tells an origin's bodies apart, since sessions are numbered at random.
func idOf(f *wire.Forward) uint64 { return f.Session + f.First }

func (l *Layer) maySpread(now time.Time, leader string) bool {
	if leader == l.links.Self.Name {
		return l.sender != nil && l.sender.wantsBodies(now, leader)
	}
	p := l.links.Named(leader)
	return p != nil && p.Pulse.GetWantsBodies()
}

// throughRelays returns routes by which a body enters each other region once. The leader serves its own.
func (l *Layer) throughRelays(now time.Time, leader string, audience []*peers.Peer) (routes []*wire.Route) {
	var regions [][]*peers.Peer
	for _, p := range audience {
		name := l.links.regionOf(p.Name)
		switch i := slices.IndexFunc(regions, func(r []*peers.Peer) bool { return l.links.regionOf(r[0].Name) == name }); {
		case name == "" || name == l.links.regionOf(l.links.Self.Name):
			routes = append(routes, &wire.Route{Name: p.Name})
		case name == l.links.regionOf(leader):
		case i >= 0:
			regions[i] = append(regions[i], p)
		default:
			regions = append(regions, []*peers.Peer{p})
		}
	}
	l.turn++
	for _, region := range regions {
		relay := l.relayIn(now, region)
		route := &wire.Route{Name: relay.Name}
		for _, p := range region {
			if p != relay && !slices.Contains(relay.Pulse.NoLinkTo, p.Name) {
				route.PassTo = append(route.PassTo, &wire.Route{Name: p.Name})
			}
		}
		routes = append(routes, route)
	}
	return routes
}

// relayIn returns the next in turn of those that are about as quick as the quickest.
func (l *Layer) relayIn(now time.Time, region []*peers.Peer) *peers.Peer {
	least := l.links.BulkDelay(now, region[0])
	for _, p := range region[1:] {
		least = min(least, l.links.BulkDelay(now, p))
	}
	for i := range region {
		if p := region[(l.turn+i)%len(region)]; !p.Overdue(now) && l.links.BulkDelay(now, p) <= 2*least+copyDelay {
			return p
		}
	}
	return region[l.turn%len(region)]
}

func (l *Layer) onBody(now time.Time, b *wire.Body) {
	data := b.Data
	if len(b.PassTo) > 0 {
		for _, route := range b.PassTo {
			l.links.send(route.Name, &wire.Message{Body: &wire.Body{Origin: b.Origin, Id: b.Id, Data: b.Data}})
		}
		data = bytes.Clone(data)
	}
	if l.sender == nil {
		l.shelf.put(now, &body{origin: b.Origin, id: b.Id, data: data})
		l.receiver.onBody(b)
	}
}
