package spread

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

// readsEach is how many of one peer's requests are read at once.
const readsEach = 2

// server answers requests from the validator's own log.
type server struct {
	links  links
	log    Log
	askers map[string]*asker
}

// asker is one peer's requests.
type asker struct{ reading, waiting []*wire.Missing }

func (s *server) onMissing(from string, missing *wire.Missing) {
	a := s.askers[from]
	if a == nil {
		a = &asker{}
		s.askers[from] = a
	}
	repeats := func(m *wire.Missing) bool { return m.Term == missing.Term && m.Index == missing.Index }
	if len(a.waiting) < maxRequests && !slices.ContainsFunc(a.reading, repeats) && !slices.ContainsFunc(a.waiting, repeats) {
		a.waiting = append(a.waiting, missing)
		s.readMore(from, a)
	}
}

func (s *server) readMore(name string, a *asker) {
	for len(a.waiting) > 0 && len(a.reading) < readsEach {
		missing := a.waiting[0]
		a.reading, a.waiting = append(a.reading, missing), a.waiting[1:]
		// In another term, neither the entries nor the commit index need be that leader's.
		standing := s.log.Standing()
		answer := &wire.Run{Term: missing.Term, AfterIndex: missing.Index - 1, Answer: true}
		done := func(afterTerm uint64, entries []*raftpb.Entry) {
			answer.AfterTerm, answer.Entries = afterTerm, entries
			s.links.send(name, &wire.Message{Run: answer})
			a.reading = slices.DeleteFunc(a.reading, func(m *wire.Missing) bool { return m == missing })
			s.readMore(name, a)
		}
		if standing.Term == missing.Term {
			answer.Commit = standing.Commit
			s.log.Read(missing.Index, missing.Through, answerBytes, done)
		} else {
			done(0, nil)
		}
	}
}
