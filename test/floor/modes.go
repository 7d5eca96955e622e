//go:build linux

package main

import (
	"slices"
	"time"
)

const (
	machines, perRegion = 9, 3
	majority            = machines/2 + 1
	leader              = 0
	// patience is how long a follower waits for a body before it asks the leader.
	patience = 40 * time.Millisecond
)

// mode is a way of spreading the bytes.
type mode string

const (
	unordered mode = "unordered"
	tree      mode = "tree"
	origin    mode = "origin"
	region    mode = "region"
	originAck mode = "origin-ack"

	modesHelp = `unordered: each origin sends to all, and counts their syncs itself; no log can be quicker
tree: to the leader, and then through one relay in each region, which is never passed over
origin: each origin sends to all, and the leader sends only the order
region: as origin, but through one relay in each other region
origin-ack: as origin, and each origin counts the syncs itself`
)

var modes = []mode{unordered, tree, origin, region, originAck}

type kind uint8

const (
	body   kind = iota
	relay       // a body that its receiver passes on
	order       // the leader gives a batch the next index
	ask         // a follower lacks a body
	synced      // a disk holds so many batches: of the log, or if unordered, of the receiver's
	grant       // the origin's batches have committed up to this one
)

type batch struct {
	origin uint8
	number uint32
}

type message struct {
	kind kind
	batch
	index uint32
}

func (m message) hasBody() bool { return m.kind <= relay }

type slot struct {
	batch
	since time.Time
	asked bool
}

// machine is one machine's rules. Its caller owns the links, the disk and the lock.
type machine struct {
	me   int
	mode mode
	// post sends to another machine, store gives a body to the disk, and finish takes how many of its own batches have committed.
	post   func(to int, m message)
	store  func(message)
	finish func(count uint32)

	held      map[batch]bool
	slots     []slot // by index
	stored    int    // the slots that the disk has been given
	progress  [machines]uint32
	committed uint32
	asks      int
}

func (n *machine) send(to int, k kind, m message) {
	if m.kind = k; to == n.me {
		n.handle(to, m)
	} else {
		n.post(to, m)
	}
}

func (n *machine) offer(number uint32) {
	m := message{batch: batch{uint8(n.me), number}}
	for to := range machines {
		switch theirs := to / perRegion; {
		case to == leader:
			n.send(to, body, m)
		case n.mode == tree:
		case n.mode != region || theirs == n.me/perRegion:
			n.send(to, body, m)
		case to == relayOf(theirs, number):
			n.send(to, relay, m)
		}
	}
}

// relayOf takes a region's followers in turn.
func relayOf(region int, turn uint32) int {
	if region == leader/perRegion {
		return leader + 1 + int(turn%(perRegion-1))
	}
	return region*perRegion + int(turn%perRegion)
}

func (n *machine) handle(from int, m message) {
	switch m.kind {
	case relay:
		n.passOn(m)
		n.take(m)
	case body:
		n.take(m)
	case order:
		n.slots = append(n.slots, slot{batch: m.batch, since: time.Now()})
		n.advance()
		n.settle()
	case ask:
		n.send(from, body, m)
	case synced:
		n.progress[from] = m.index
		n.settle()
	case grant:
		n.finish(m.number + 1)
	}
}

func (n *machine) passOn(m message) {
	own := n.me / perRegion
	if n.mode == tree && own+1 < machines/perRegion {
		n.send(relayOf(own+1, m.index), relay, m)
	}
	for to := own * perRegion; to < (own+1)*perRegion; to++ {
		if to != n.me && to != leader {
			n.send(to, body, m)
		}
	}
}

func (n *machine) take(m message) {
	if n.mode == unordered {
		n.store(m)
		return
	}
	if n.held[m.batch] = true; n.me == leader {
		if m.index = uint32(len(n.slots)); n.mode == tree {
			n.send(relayOf(leader/perRegion, m.index), relay, m)
		}
		for to := range machines {
			n.send(to, order, m)
		}
	}
	n.advance()
}

func (n *machine) advance() {
	for ; n.stored < len(n.slots) && n.held[n.slots[n.stored].batch]; n.stored++ {
		n.store(message{index: uint32(n.stored + 1)})
	}
}

// onSync takes what one sync has covered.
func (n *machine) onSync(bodies []message) {
	switch last := bodies[len(bodies)-1]; n.mode {
	case unordered:
		counts := map[uint8]uint32{}
		for _, m := range bodies {
			counts[m.origin] = m.number + 1
		}
		for to, count := range counts {
			n.send(int(to), synced, message{index: count})
		}
	case originAck:
		for to := range machines {
			n.send(to, synced, last)
		}
	default:
		n.send(leader, synced, last)
	}
}

func (n *machine) settle() {
	sorted := n.progress
	slices.Sort(sorted[:])
	count := sorted[machines-majority]
	if n.mode == unordered {
		n.finish(count)
		return
	}
	last := map[uint8]batch{}
	for ; n.committed < min(count, uint32(len(n.slots))); n.committed++ {
		last[n.slots[n.committed].origin] = n.slots[n.committed].batch
	}
	for to, b := range last {
		if n.mode != originAck || int(to) == n.me {
			n.send(int(to), grant, message{batch: b})
		}
	}
}

func (n *machine) askForLateBodies() {
	for i := n.stored; i < len(n.slots) && time.Since(n.slots[i].since) > patience; i++ {
		if s := &n.slots[i]; !s.asked && !n.held[s.batch] {
			s.asked = true
			n.asks++
			n.send(leader, ask, message{batch: s.batch})
		}
	}
}
