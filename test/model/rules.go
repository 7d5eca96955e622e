package main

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
	censusEnd       clause = "census-end"       // after a census, an unproved voter votes only for a log as long as every voter's
	censusTerm      clause = "census-term"      // and it votes and follows only in a term that no voter had reached
)

var clauses = []clause{silence, newEntry, provedCandidate, namedStarts, electedStarts, voidMarkers, givenUpProofs, everyMinority, censusEnd, censusTerm}

type model struct {
	configurations                           []configuration
	voters, terms, entries, boots, tableBits int
	snapshots, formerHosts, censuses         bool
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
	v.old = v.old && (!v.proved() || m.next.believed.has(by))
	m.visit(&m.next, step{what, by, with})
}

func (m *moves) all() {
	for i := range m.voters {
		switch v := &m.from.voters[i]; v.role {
		case candidate:
			m.win(i)
			m.campaign(i)
		case follower:
			m.campaign(i)
		case leader:
			m.lead(i)
		}
		m.learnMembers(i)
		m.takeCensus(i)
		m.fail(i)
		for j := range m.voters {
			if j != i {
				m.hear(j, i)
			}
		}
	}
}

// ignores reports whether one voter's log names a later start than another's.
func (m *moves) ignores(i, j int) bool {
	a, b := &m.from.voters[i], &m.from.voters[j]
	for index := a.length; index > 0 && b.admittedAt != 0 && m.without != voidMarkers; index-- {
		if e := a.log[index-1]; e.names[j] != 0 {
			return e.names[j] != b.start && endAt(e.term, index) > b.admittedAt
		}
	}
	return false
}

func (m *moves) campaign(i int) {
	a := &m.from.voters[i]
	c := m.configurations[a.configuration]
	if int(a.term) == m.terms || !c.voters().has(i) {
		return
	}
	stand := func(_ *state, v *voter) {
		v.see(a.term + 1)
		v.voted, v.role, v.granted = true, candidate, set(0).with(i)
	}
	if a.proved() || m.without == provedCandidate {
		m.try("campaigns", i, i, stand)
	}
	// A voter that is known to have lost its data is left off the roll.
	for _, roll := range []set{c.voters(), c.voters() &^ m.from.old()} {
		if m.from.boots == 0 || !roll.has(i) || !c.isQuorum(roll) {
			continue
		}
		m.try("calls a roll", i, i, func(s *state, v *voter) {
			stand(s, v)
			m.giveUpProof(s, i)
			v.roll = roll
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
	if a.role == follower || m.ignores(j, i) {
		return
	}
	if a.term > b.term {
		m.try("takes the term of", j, i, func(_ *state, v *voter) { v.see(a.term) })
	}
	switch {
	case a.term < b.term:
	case a.role == candidate:
		m.vote(j, i)
	default:
		m.follow(j, i)
		m.admit(j, i)
	}
}

func (m *moves) vote(j, i int) {
	a, b := &m.from.voters[i], &m.from.voters[j]
	asked := a.roll == 0 && b.proved() && m.configurations[a.configuration].voters().has(j) || a.roll.has(j) && (a.named[j] == b.start || m.without == namedStarts)
	asked = asked || a.roll == 0 && m.afterCensus(b, a.term) && (a.end() >= b.census.end || m.without == censusEnd)
	if !asked || a.granted.has(j) || a.term == b.term && b.voted || a.end() < b.end() {
		return
	}
	m.try("votes for", j, i, func(s *state, v *voter) {
		v.see(a.term)
		if v.voted = true; a.roll != 0 {
			m.giveUpProof(s, j)
			s.voters[i].named[j] = v.start
		}
		if !m.ignores(i, j) {
			s.voters[i].granted = a.granted.with(j)
		}
	})
}

func (m *moves) follow(j, i int) {
	a, b := &m.from.voters[i], &m.from.voters[j]
	if (b.admittedAt == 0 || a.term < b.admittedAt.term()) && m.without != silence {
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
		if !m.ignores(i, j) {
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
		m.try("is admitted by", j, i, func(_ *state, v *voter) { v.admittedAt = max(v.admittedAt, endAt(a.term, index)) })
	}
	if m.afterCensus(b, a.term) {
		admitAt(0)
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
