package main

import "github.com/weirlog/weir/internal/protocol/voting"

// clause is a part of the rules, or of what they assume.
type clause string

const (
	silence         clause = "silence"          // an unadmitted voter acknowledges nothing
	newEntry        clause = "new-entry"        // it is admitted by a new entry, and not by a read index
	provedCandidate clause = "proved-candidate" // only a proved voter stands in an ordinary election
	namedStarts     clause = "named-starts"     // a unanimous campaign counts only the starts that it named at first
	electedStarts   clause = "elected-starts"   // its winner admits only those starts
	voidMarkers     clause = "void-markers"     // a start is ignored once the log names a later one
	givenUpProofs   clause = "given-up-proofs"  // a vote in a unanimous election costs the voter its proof
	everyMinority   clause = "every-minority"   // the old disks are a minority of each configuration, and not only of the last
	stuckVoters     clause = "stuck-voters"     // a voter that cannot read its log back is on the roll too
	countedStuck    clause = "counted-stuck"    // and votes only for a candidate that has counted it as lost
	strayedFolders  clause = "strayed-folders"  // no election does without a voter that could later outvote it with former hosts
	longerCopies    clause = "longer-copies"    // nor without a copied folder whose log is longer than the candidate's
	copiesTerms     clause = "copies-terms"     // and the candidate stands in a later term than a copied folder has seen
)

var clauses = []clause{silence, newEntry, provedCandidate, namedStarts, electedStarts, voidMarkers, givenUpProofs, everyMinority, stuckVoters, countedStuck, strayedFolders, longerCopies, copiesTerms}

type model struct {
	configurations                           []configuration
	voters, terms, entries, boots, tableBits int
	snapshots, formerHosts, copies           bool
	without                                  clause
}

// step is what one voter does, with another or with itself.
type step struct {
	what     string
	by, with int
}

// moves tries each step that is possible in one state.
type moves struct {
	*model
	from  *state
	visit func(*state, step)
	next  state
}

func (m *moves) try(what string, by, with int, change func(s *state, v *voter)) {
	m.next = *m.from
	v := &m.next.voters[by]
	change(&m.next, v)
	v.old = v.old && (!v.proved() || v.trouble != none || m.next.believed.has(by))
	v.strayed = v.strayed && !v.proved()
	m.visit(&m.next, step{what, by, with})
}

func (m *moves) all() {
	for i := range m.voters {
		m.fail(i)
		v := &m.from.voters[i]
		for j := range m.voters {
			if j != i && !v.trouble.hasNewID() {
				m.hear(i, j)
			}
		}
		if v.trouble != none {
			continue
		}
		switch v.role {
		case candidate:
			m.win(i)
			m.campaign(i)
		case follower:
			m.campaign(i)
		case leader:
			m.lead(i)
		}
		m.learnMembers(i)
	}
}

func (m *moves) campaign(i int) {
	a := &m.from.voters[i]
	c := m.configurations[a.configuration]
	if int(a.term) == m.terms || !c.voters().has(i) {
		return
	}
	stand := func(_ *state, v *voter) {
		v.see(v.term + 1)
		v.voted, v.role, v.granted = true, candidate, set(0).with(i)
	}
	if m.allows(i, i, voting.Request{Act: voting.Stand}) {
		m.try("campaigns", i, i, stand)
	}
	if m.from.boots == 0 || !m.allows(i, i, voting.Request{Act: voting.Stand, Unanimous: true}) {
		return
	}
	for away := range m.voters { // the candidate itself stands for nobody
		roll, stuckOnes := m.roll(i, set(0).with(away)&^set(0).with(i))
		if roll == 0 {
			continue
		}
		m.try("calls a roll", i, i, func(s *state, v *voter) {
			for j := range m.voters {
				if s.voters[j].trouble == copied && m.without != copiesTerms {
					v.see(s.voters[j].term)
				}
			}
			if int(v.term) == m.terms {
				*s = *m.from
				return
			}
			stand(s, v)
			m.giveUpProof(s, i)
			v.roll, v.stuckOnes = roll, stuckOnes
			for j := range m.voters {
				if roll.has(j) {
					v.named[j] = s.voters[j].start
				}
			}
		})
	}
}

func (m *moves) giveUpProof(s *state, i int) {
	if m.without != givenUpProofs {
		s.voters[i].admittedAt = 0
		s.believed &^= 1 << i
	}
}

func (m *moves) win(i int) {
	a := &m.from.voters[i]
	if int(a.length) == m.entries || a.granted&a.roll != a.roll || !m.configurations[a.configuration].isQuorum(a.granted) {
		return
	}
	m.try("wins", i, i, func(s *state, v *voter) {
		if s.won>>v.term&1 != 0 {
			s.broken = twoLeaders
		}
		for k, e := range s.committed.log[:s.committed.length] {
			if s.committedIn[k] < v.term && v.log[k] != e {
				s.broken = leaderLacksEntry
			}
		}
		s.won, v.memory = s.won|1<<v.term, memory{role: leader}
		if v.append(entry{term: v.term, elects: a.roll != 0, names: a.named}); a.roll != 0 {
			v.admittedAt = v.end()
		}
	})
}

func (m *moves) lead(i int) {
	a := &m.from.voters[i]
	if int(a.length) < m.entries {
		m.try("appends", i, i, func(_ *state, v *voter) { v.append(entry{term: v.term}) })
		if a.commit > 0 && a.configuration == a.changesThrough(a.length) && int(a.configuration)+1 < len(m.configurations) {
			m.try("changes the members", i, i, func(_ *state, v *voter) { v.append(entry{term: v.term, changes: true}) })
		}
	}
	for index := a.length; index > a.commit && a.log[index-1].term == a.term; index-- {
		holders := set(0).with(i)
		for j := range m.voters {
			if a.match[j] >= index {
				holders = holders.with(j)
			}
		}
		if m.configurations[a.configuration].isQuorum(holders) {
			m.try("commits", i, i, func(s *state, v *voter) { m.commit(s, v, index) })
			return
		}
	}
}

func (m *moves) commit(s *state, v *voter, index uint8) {
	for k, e := range v.log[:index] {
		if k >= int(s.committed.length) {
			s.committed.append(e)
			s.committedIn[k] = v.term
		} else if s.committed.log[k] != e {
			s.broken = commitsDiffer
		}
	}
	v.commit, v.configuration = index, max(v.configuration, v.changesThrough(index))
}

// learnMembers may come at any time after a change has committed, by a leader's word or a peer's.
func (m *moves) learnMembers(i int) {
	a, truth := &m.from.voters[i], &m.from.committed
	if known := a.changesThrough(commonLength(&a.disk, truth)); known > a.configuration && a.role != leader {
		m.try("learns of a change", i, i, func(_ *state, v *voter) { v.configuration, v.memory = known, memory{} })
	}
}

func commonLength(a, b *disk) (length uint8) {
	for length < a.length && length < b.length && a.log[length] == b.log[length] {
		length++
	}
	return length
}

// hear has voter j act on what voter i says.
func (m *moves) hear(j, i int) {
	a, b := &m.from.voters[i], &m.from.voters[j]
	if a.role == follower {
		return
	}
	if a.term > b.term {
		m.try("takes the term of", j, i, func(_ *state, v *voter) { v.see(a.term) })
	}
	switch {
	case a.term < b.term:
	case a.role == candidate:
		m.vote(j, i)
	case b.trouble == none:
		m.follow(j, i)
		m.admit(j, i)
	}
}

func (m *moves) vote(j, i int) {
	a, b := &m.from.voters[i], &m.from.voters[j]
	request := voting.Request{Act: voting.Vote, Unanimous: a.roll != 0, Start: uint64(a.named[j])}
	if m.without == namedStarts {
		request.Start = uint64(b.start)
	}
	asked := a.roll == 0 && b.trouble == none && m.configurations[a.configuration].voters().has(j) || a.roll.has(j)
	if b.trouble == stuck && !a.stuckOnes.has(j) && m.without != countedStuck {
		return
	}
	if !asked || a.granted.has(j) || a.term == b.term && b.voted || a.end() < b.end() && b.trouble != stuck || !m.allows(j, i, request) {
		return
	}
	m.try("votes for", j, i, func(s *state, v *voter) {
		v.see(a.term)
		if v.voted = true; a.roll != 0 {
			m.giveUpProof(s, j)
			s.voters[i].named[j] = v.start
		}
		if m.allows(i, j, voting.Request{Act: voting.Stand, Unanimous: a.roll != 0}) {
			s.voters[i].granted = a.granted.with(j)
		}
	})
}

func (m *moves) follow(j, i int) {
	a, b := &m.from.voters[i], &m.from.voters[j]
	if !m.allows(j, i, voting.Request{Act: voting.Follow, Term: uint64(a.term)}) {
		return
	}
	m.try("acknowledges", j, i, func(s *state, v *voter) {
		v.see(a.term)
		v.memory = memory{}
		length := commonLength(&a.disk, &b.disk)
		if length < a.length {
			v.cut(length)
			v.append(a.log[length])
			length++
		}
		if m.allows(i, j, voting.Request{Act: voting.Listen}) {
			s.voters[i].match[j] = max(a.match[j], length)
		}
	})
}

func (m *moves) admit(j, i int) {
	a, b := &m.from.voters[i], &m.from.voters[j]
	if b.proved() {
		return
	}
	admitAt := func(index uint8) {
		if at := endAt(a.term, index); m.allows(j, i, voting.Request{Act: voting.BeAdmitted, Start: uint64(b.start), Entry: at.mark()}) {
			m.try("is admitted by", j, i, func(_ *state, v *voter) { v.admittedAt = at })
		}
	}
	for k, e := range a.log[:a.length] {
		if index := uint8(k + 1); e.term == a.term && (e.names[j] == b.start || e.elects && m.without == electedStarts) {
			if e.elects || index <= a.commit {
				admitAt(index)
			}
			return
		}
	}
	switch {
	case m.without == newEntry:
		if a.commit > 0 && m.confirmsLead(i) {
			admitAt(a.length)
		}
	case int(a.length) < m.entries:
		m.try("names the start of", i, j, func(_ *state, v *voter) {
			e := entry{term: v.term}
			e.names[j] = b.start
			v.append(e)
		})
	}
}

// confirmsLead is a read index.
func (m *moves) confirmsLead(i int) bool {
	var agreed set
	a := &m.from.voters[i]
	for j := range m.voters {
		if v := &m.from.voters[j]; v.term == a.term && v.admittedAt != 0 {
			agreed = agreed.with(j)
		}
	}
	return m.configurations[a.configuration].isQuorum(agreed)
}
