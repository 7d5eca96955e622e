package main

// census is the highest term and the longest log that an unproved voter has found among all voters.
// It lets that voter elect and follow one of release 0.4.0, which can call no roll and admit nobody.
type census struct {
	taken bool
	term  uint8
	end   end
}

func (m *moves) takeCensus(i int) {
	a := &m.from.voters[i]
	if !m.censuses || a.census.taken || a.proved() {
		return
	}
	m.try("takes a census", i, i, func(s *state, v *voter) {
		v.census.taken = true
		// A voter that is known to have lost its data need not answer.
		asked := m.configurations[a.configuration].voters() &^ s.old()
		for j := range m.voters {
			if other := &s.voters[j]; asked.has(j) {
				v.census.term, v.census.end = max(v.census.term, other.term), max(v.census.end, other.end())
			}
		}
	})
}

func (m *moves) afterCensus(v *voter, term uint8) bool {
	return v.census.taken && (term > v.census.term || m.without == censusTerm)
}
