package main

import (
	"errors"
	"fmt"
	"hash/maphash"
	"strings"
)

var errTableFull = errors.New("the table is full, and no violation was found so far")

// first is a cluster whose first voter leads, and has committed one entry everywhere.
func (m *model) first() (s state) {
	s.committed.append(entry{term: 1})
	s.committedIn[0], s.won = 1, 1<<1
	for i := range m.voters {
		v := &s.voters[i]
		v.disk = s.committed
		v.term, v.voted, v.start, v.admittedAt = 1, true, 1, v.end()
		if i > 0 {
			s.voters[0].match[i] = 1
		}
	}
	s.voters[0].role, s.voters[0].commit = leader, 1
	return s
}

// search goes depth first, and knows a state by 64 bits of its hash. The error wraps any violation, with the way to it.
func (m *model) search() (states int, err error) {
	seen := make([]uint64, 1<<m.tableBits)
	classes := m.classes()
	var path []step
	var visit func(*state, step)
	visit = func(s *state, last step) {
		if err != nil {
			return
		}
		key := m.key(s, &classes)
		slot := key >> (64 - m.tableBits)
		for ; seen[slot] != 0; slot = (slot + 1) % uint64(len(seen)) {
			if seen[slot] == key {
				return
			}
		}
		seen[slot], states, path = key, states+1, append(path, last)
		switch {
		case s.broken != 0:
			err = fmt.Errorf("%w: %s", s.broken, describe(path[1:]))
		case states > len(seen)/8*7:
			err = errTableFull
		default:
			(&moves{model: m, from: s, visit: visit}).all()
		}
		path = path[:len(path)-1]
	}
	visit(new(m.first()), step{})
	return states, err
}

func describe(path []step) string {
	var steps []string
	for _, s := range path {
		text := fmt.Sprintf("%c %s", 'a'+s.by, s.what)
		if s.with != s.by {
			text += fmt.Sprintf(" %c", 'a'+s.with)
		}
		steps = append(steps, text)
	}
	return strings.Join(steps, ", ")
}

// classes gives two voters the same number if they are in the same configurations.
func (m *model) classes() (classes [maxVoters]uint64) {
	for i := range m.voters {
		for _, c := range m.configurations {
			classes[i] = classes[i]<<2 | uint64(c[0]>>i&1<<1|c[1]>>i&1)
		}
	}
	return classes
}

var hashSeed = maphash.MakeSeed()

// key is the same for most states that differ only in which voter of a class is which. Any order of them is sound.
func (m *model) key(s *state, classes *[maxVoters]uint64) uint64 {
	var looks [maxVoters]uint64
	order, moved := [maxVoters]int{0, 1, 2, 3, 4}, false
	for i := range m.voters {
		looks[i] = s.looksOf(i)
	}
	for i := range m.voters {
		for j := i + 1; j < m.voters; j++ {
			if classes[i] == classes[j] && looks[order[j]] < looks[order[i]] {
				order[i], order[j], moved = order[j], order[i], true
			}
		}
	}
	if moved {
		return maphash.Comparable(hashSeed, s.reordered(&order)) | 1
	}
	return maphash.Comparable(hashSeed, *s) | 1
}

// looksOf sums a voter up without regard to its number.
func (s *state) looksOf(i int) (looks uint64) {
	v := &s.voters[i]
	for _, b := range [...]uint8{v.start, uint8(v.role), uint8(v.trouble), v.term, uint8(v.end()), uint8(v.admittedAt), v.configuration} {
		looks = looks*131 + uint64(b)
	}
	if looks *= 2; v.voted {
		looks++
	}
	looks <<= 16
	for j := range s.voters {
		other := &s.voters[j]
		looks += (uint64(other.match[i])<<1 | uint64(other.granted>>i&1)) * uint64(1+17*other.term+5*other.start)
	}
	return looks
}

func (s *state) reordered(order *[maxVoters]int) state {
	sets := func(all ...*set) {
		for _, s := range all {
			var moved set
			for to, from := range order {
				moved |= *s >> from & 1 << to
			}
			*s = moved
		}
	}
	row := func(r *[maxVoters]uint8) {
		*r = [maxVoters]uint8{r[order[0]], r[order[1]], r[order[2]], r[order[3]], r[order[4]]}
	}
	log := func(d *disk) {
		for k := range d.length {
			row(&d.log[k].names)
		}
	}
	t := *s
	for to, from := range order {
		v := &t.voters[to]
		*v = s.voters[from]
		sets(&v.roll, &v.stuckOnes, &v.granted)
		row(&v.named)
		row(&v.match)
		log(&v.disk)
	}
	sets(&t.keptOf, &t.believed)
	log(&t.kept)
	log(&t.committed)
	return t
}
