package spread

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/wire"
)

const (
	meterPeriod = 100 * time.Millisecond
	// shunFor is how long a follower gets nothing by way of a relay that failed it.
	shunFor = 50 * time.Millisecond
)

// sender is the leader's half.
type sender struct {
	network Network

	term      uint64
	followers []*follower // in the order that Raft first sent to them

	recipe      *wire.Recipe
	recipeIndex uint64
	shelf       shelf
}

type follower struct {
	name       string
	furthest   uint64 // the end of Raft's appends to it
	resent     uint64
	wholeUntil time.Time
}

func (s *sender) follower(name string) *follower {
	for _, f := range s.followers {
		if f.name == name {
			return f
		}
	}
	f := &follower{name: name}
	s.followers = append(s.followers, f)
	return f
}

func (s *sender) send(now time.Time, to string, m *raftpb.Message) {
	if m.GetTerm() != s.term {
		*s = sender{network: s.network, term: m.GetTerm()}
	}
	f := s.follower(to)
	var outline *wire.Outline
	for i, e := range m.Entries {
		if e.GetIndex() == s.recipeIndex && s.recipe != nil {
			s.shelf.add(&parcel{entry: e, at: now, recipe: s.recipe})
			s.recipe = nil
		}
		// What Raft sends a second time goes whole.
		p := s.shelf.find(e.GetTerm(), e.GetIndex())
		if p == nil || e.GetIndex() <= f.furthest || now.Before(f.wholeUntil) {
			continue
		}
		if outline == nil {
			outline = &wire.Outline{Append: withEntries(m, slices.Clone(m.Entries)), Recipes: make([]*wire.Recipe, len(m.Entries))}
		}
		outline.Append.Entries[i], outline.Recipes[i] = &raftpb.Entry{Term: e.Term, Index: e.Index}, p.recipe
	}
	f.furthest = max(f.furthest, m.GetIndex()+uint64(len(m.Entries)))
	if outline == nil {
		s.network.Send(to, &wire.Message{Raft: m})
	} else {
		s.network.Send(to, &wire.Message{Outline: outline})
	}
}

// onMissing sends a follower the entry that it cannot make.
func (s *sender) onMissing(now time.Time, from string, missing *wire.Missing) {
	lost := s.shelf.find(missing.Term, missing.Index)
	if lost == nil {
		return
	}
	f := s.follower(from)
	f.wholeUntil = now.Add(shunFor)
	at, _ := s.shelf.search(missing.Index)
	for _, p := range s.shelf.parcels[at:] {
		if index := p.entry.GetIndex(); index > f.resent && index <= f.furthest {
			f.resent = index
			s.network.Send(from, &wire.Message{Relayed: &wire.Relayed{Entry: p.entry}})
		}
	}
}

// meter measures the bytes a second that relaying would spare the leader.
type meter struct {
	threshold float64
	since     time.Time
	bytes     int
	above     bool
}

// busy counts bytes, and reports whether the last period was above the
// threshold. Once above, it takes a fall to half of it to stop.
func (m *meter) busy(now time.Time, bytes int) bool {
	if period := now.Sub(m.since); period >= meterPeriod {
		rate := float64(m.bytes) / period.Seconds()
		m.above = rate > m.threshold || m.above && rate > m.threshold/2
		m.since, m.bytes = now, 0
	}
	m.bytes += bytes
	return m.above
}
