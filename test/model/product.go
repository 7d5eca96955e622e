package main

// This file puts the model's states to the product's own rules. A clause is left out by misleading them.

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/voting"
	"github.com/weirlog/weir/internal/storage/record"
)

func (e end) mark() record.Mark { return record.Mark{Term: uint64(e.term()), Index: uint64(e & 0xf)} }

// startAt is inlined, so the search allocates nothing for it.
func startAt(id uint8, admittedAt end) *wire.Start {
	entry := &wire.Mark{Term: uint64(admittedAt >> 4), Index: uint64(admittedAt & 0xf)}
	if admittedAt == 0 {
		entry = nil
	}
	return &wire.Start{Id: uint64(id), Entry: entry}
}

func (d *disk) proved() bool { return startAt(d.start, d.admittedAt).ProvedBy(d.end().mark()) }

// allows asks whether voter i may act at the request of voter j, which may be itself.
func (m *moves) allows(i, j int, request voting.Request) bool {
	a, b := &m.from.voters[i], &m.from.voters[j]
	admittedAt := a.admittedAt
	if m.without == silence && request.Act == voting.Follow || m.without == provedCandidate && request.Act == voting.Stand {
		admittedAt = 1
	}
	var latest uint8
	var namedAt end
	for index := a.length; index > 0 && latest == 0 && i != j && m.without != voidMarkers; index-- {
		latest, namedAt = a.log[index-1].names[j], endAt(a.log[index-1].term, index)
	}
	if request.From = startAt(b.start, b.admittedAt); latest != 0 {
		request.Latest = startAt(latest, namedAt)
	}
	return voting.Allows(&voting.Disk{Start: startAt(a.start, admittedAt), Last: a.end().mark(), Term: uint64(a.term)}, &request)
}

// roll is empty unless a candidate may hold a unanimous election while some voters are out of its reach.
// It takes nobody for proved, since what it has heard may be out of date.
func (m *moves) roll(candidate int, away set) (roll, stuckOnes set) {
	c := m.configurations[m.from.voters[candidate].configuration]
	var ids [2][maxVoters]uint64
	var seats [maxVoters]voting.Seat
	var counts [2]int
	seated := 0
	// An election that overlooks a stuck voter does not ask whether that could outvote it, either.
	blind := m.without == strayedFolders || m.without == stuckVoters && slices.ContainsFunc(m.from.voters[:], func(v voter) bool { return v.trouble == stuck })
	for j := range m.voters {
		for half := range c {
			if c[half].has(j) {
				ids[half][counts[half]] = uint64(j + 1)
				counts[half]++
			}
		}
		if !c.voters().has(j) {
			continue
		}
		v := &m.from.voters[j]
		seat := voting.Seat{ID: uint64(j + 1), Presence: voting.Running, Lost: v.trouble != none, Strayed: v.strayed && !blind}
		switch {
		case away.has(j):
			seat.Presence = voting.Away
		case v.trouble.hasNewID(), v.trouble == stuck && m.without == stuckVoters:
			seat.Presence = voting.Excused
			seat.Longer = v.trouble == copied && v.end() > m.from.voters[candidate].end() && m.without != longerCopies
		case v.trouble == stuck:
			seat.Presence, stuckOnes = voting.Stuck, stuckOnes.with(j)
		}
		if seats[seated], seated = seat, seated+1; seat.OnRoll() {
			roll = roll.with(j)
		}
	}
	// The model has no operator, so a sole voter takes its own word.
	a := voting.Attendance{Candidate: uint64(candidate + 1), Voters: ids[0][:counts[0]], Outgoing: ids[1][:counts[1]], Seats: seats[:seated], TrustsDisk: true}
	if voting.Decide(&a) != voting.Unanimous {
		return 0, 0
	}
	return roll, stuckOnes
}
