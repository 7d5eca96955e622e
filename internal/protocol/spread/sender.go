package spread

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	meterPeriod = 100 * time.Millisecond
	// shunFor is how long a relay that was late is passed over.
	shunFor = time.Second
)

// sender is the leader's half.
type sender struct {
	network Network
	meter   meter

	term      uint64
	newest    uint64      // the last index that Raft has sent to anyone
	followers []*follower // in the order that Raft first sent to them
	turn      int
	cache     cache
}

type follower struct {
	name string
	// sent is the end of Raft's latest append to it, and furthest of any.
	sent, furthest uint64
	acknowledged   uint64
	failed         map[string]time.Time // when it last failed each other follower, as a relay
}

func (s *sender) follower(name string) *follower {
	for _, f := range s.followers {
		if f.name == name {
			return f
		}
	}
	f := &follower{name: name, failed: map[string]time.Time{}}
	s.followers = append(s.followers, f)
	return f
}

func (s *sender) send(now time.Time, to string, m *raftpb.Message) {
	if m.GetTerm() != s.term {
		*s = sender{network: s.network, meter: s.meter, term: m.GetTerm()}
	}
	f := s.follower(to)
	var thin *wire.ThinAppend
	for i, e := range m.Entries {
		if e.GetIndex() > s.newest && e.GetTerm() == s.term {
			s.newest = e.GetIndex()
			s.onNewEntry(now, e, m.GetCommit())
		}
		// What Raft sends a second time goes whole.
		p := s.cache.find(e.GetTerm(), e.GetIndex())
		if p == nil || e.GetIndex() <= f.furthest || !slices.Contains(p.audience, to) {
			continue
		}
		if thin == nil {
			thin = &wire.ThinAppend{Append: withEntries(m, slices.Clone(m.Entries)), Relays: make([]string, len(m.Entries))}
		}
		thin.Append.Entries[i], thin.Relays[i] = &raftpb.Entry{Term: e.Term, Index: e.Index}, p.relay
	}
	f.sent = m.GetIndex() + uint64(len(m.Entries))
	f.furthest = max(f.furthest, f.sent)
	if thin == nil {
		s.network.Send(to, &wire.Message{Raft: m})
	} else {
		s.network.Send(to, &wire.Message{ThinAppend: thin})
	}
}

// onNewEntry gives an entry to a relay, if the leader is busy and has one.
func (s *sender) onNewEntry(now time.Time, e *raftpb.Entry, commit uint64) {
	if !s.meter.busy(now, len(e.Data)*(len(s.followers)-1)) || len(e.Data) == 0 {
		return
	}
	near := s.near(now, e.GetIndex())
	if len(near) < 2 {
		return
	}
	relay := s.nextRelay(now, near, commit)
	var others []string
	for _, f := range near {
		if f != relay {
			others = append(others, f.name)
		}
	}
	s.cache.add(&relayedEntry{entry: e, at: now, relay: relay.name, audience: append(others, relay.name)})
	s.network.Send(relay.name, &wire.Message{Relayed: &wire.Relayed{Entry: e, PassTo: others}})
}

// nextRelay takes turns among the followers. It passes over those that were too
// slow to take part in the last commit, or have failed others, but only over
// half: the rest must share the work, since the leader's link would do worse.
func (s *sender) nextRelay(now time.Time, near []*follower, commit uint64) *follower {
	for skipped := 0; ; skipped++ {
		s.turn++
		f := near[s.turn%len(near)]
		if skipped == len(near)/2 || f.acknowledged >= commit && !f.shunned(now, len(near)-1) {
			return f
		}
	}
}

// shunned reports whether half of those that it relays to have lately missed
// something. One that misses everything is itself at fault.
func (f *follower) shunned(now time.Time, audience int) bool {
	complaints := 0
	for _, at := range f.failed {
		if now.Sub(at) < shunFor {
			complaints++
		}
	}
	return 2*complaints >= audience
}

// near returns the followers that are likely to need an entry while it is in the cache.
func (s *sender) near(now time.Time, index uint64) []*follower {
	if len(s.cache.entries) > 0 {
		index = s.cache.entries[0].entry.GetIndex()
	}
	return slices.DeleteFunc(slices.Clone(s.followers), func(f *follower) bool {
		_, reachable := s.network.Reach(now, f.name)
		return f.sent+1 < index || !reachable
	})
}

// onMissing sends a follower the entry that it lacks, and the later ones that
// were left to the same relay.
func (s *sender) onMissing(now time.Time, from string, missing *wire.Missing) {
	lost := s.cache.find(missing.Term, missing.Index)
	if lost == nil {
		return
	}
	s.follower(lost.relay).failed[from] = now
	at, _ := s.cache.search(missing.Index)
	for _, p := range s.cache.entries[at:] {
		if i := slices.Index(p.audience, from); i >= 0 && p.relay == lost.relay {
			p.audience = slices.Concat(p.audience[:i], p.audience[i+1:])
			if p.entry.GetIndex() <= s.follower(from).furthest {
				s.network.Send(from, &wire.Message{Relayed: &wire.Relayed{Entry: p.entry}})
			}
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
