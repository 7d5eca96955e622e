package main

func (s *state) old() (old set) {
	for i := range s.voters {
		if s.voters[i].old {
			old = old.with(i)
		}
	}
	return old
}

// mayLoseData reports whether the old disks would still be a minority, with this voter's among them.
func (m *moves) mayLoseData(i int) bool {
	configurations := m.configurations
	if m.without == everyMinority {
		latest := m.from.committed.changesThrough(m.from.committed.length)
		configurations = configurations[latest:]
	}
	for _, c := range configurations {
		if !c.isQuorum(^m.from.old().with(i)) {
			return false
		}
	}
	return true
}

func (m *moves) fail(i int) {
	s, a := m.from, &m.from.voters[i]
	if a.role != follower {
		m.try("is killed", i, i, func(_ *state, v *voter) { v.memory = memory{} })
	}
	if a.trouble == stuck {
		m.try("is mended", i, i, func(_ *state, v *voter) { v.trouble = none })
	}
	if a.trouble == replaced && m.formerHosts {
		m.try("comes back on its own folder and host", i, i, func(_ *state, v *voter) { v.trouble = none })
	}
	if int(s.boots) == m.boots {
		return
	}
	if a.trouble == none && m.mayLoseData(i) {
		for _, t := range [...]trouble{stuck, replaced} {
			m.try([...]string{stuck: "is stuck", replaced: "is replaced"}[t], i, i, func(s *state, v *voter) {
				v.old, v.trouble, v.memory = true, t, memory{}
				m.countBoot(s)
			})
		}
	}
	if a.trouble == none && m.copies {
		m.try("is copied", i, i, func(s *state, v *voter) {
			v.trouble, v.memory = copied, memory{}
			m.countBoot(s)
		})
	}
	m.try("reboots", i, i, func(s *state, _ *voter) { m.boot(s, i, a.disk) })
	if s.keptOf == 0 && m.snapshots {
		m.try("is snapshotted", i, i, func(s *state, _ *voter) { s.kept, s.keptOf = a.disk, set(0).with(i) })
	}
	if s.keptOf == 0 && m.formerHosts {
		m.try("moves to another host", i, i, func(s *state, _ *voter) {
			s.kept, s.keptOf, s.withMarker = a.disk, set(0).with(i), true
			m.boot(s, i, a.disk)
			s.voters[i].strayed = true
		})
	}
	switch {
	case !m.mayLoseData(i):
	case s.keptOf.has(i) && s.withMarker:
		m.try("returns to its former host", i, i, func(next *state, v *voter) {
			m.boot(next, i, s.kept)
			v.disk, v.old, next.believed = s.kept, true, s.believed.with(i)
			next.kept, next.keptOf, next.withMarker = disk{}, 0, false
		})
	case s.keptOf.has(i):
		m.try("goes back to its snapshot", i, i, func(next *state, _ *voter) { m.boot(next, i, s.kept) })
	case !m.snapshots:
		m.losePart(i)
	}
}

// losePart keeps any prefix of the log, and the least else that a disk with that prefix could hold.
func (m *moves) losePart(i int) {
	for length := range m.from.voters[i].length + 1 {
		var d disk
		for _, e := range m.from.voters[i].log[:length] {
			d.append(e)
		}
		d.term = d.end().term()
		m.try("is rolled back", i, i, func(s *state, _ *voter) { m.boot(s, i, d) })
	}
}

func (m *moves) boot(s *state, i int, d disk) {
	v := &s.voters[i]
	*v = voter{old: v.old || d != v.disk, disk: d}
	m.countBoot(s)
	v.start, v.admittedAt = s.boots+1, 0
	s.believed &^= 1 << i
}

func (m *moves) countBoot(s *state) {
	if s.boots++; int(s.boots) == m.boots {
		s.kept, s.keptOf, s.withMarker = disk{}, 0, false
	}
}
