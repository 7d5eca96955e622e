package spread

import (
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// Entries that are more than aheadBytes past the commit wait at the leader.
	aheadBytes = 32 << 20
	// The leader keeps what it has lately sent. A follower that lacks older entries is sent no new
	// ones, since it could not hold them all until it needed them.
	keptBytes = aheadBytes + 16<<20
	keptFor   = 2 * time.Second
	// tellEvery is how often a follower that lacks anything is told where the log ends.
	tellEvery = 40 * time.Millisecond
)

// sender is the leader's part, for one term.
type sender struct {
	links  links
	passer *passer
	outlet *outlet
	shelf  *shelf
	log    Log

	term, sent, commit uint64
	// batches begins with those that have committed, and ends with those that wait to be sent.
	batches []*batch
	// The bytes of the term's entries so far, and of those that were sent.
	totalBytes, sentBytes int

	followers  []*follower
	tree       tree
	advancedAt time.Time

	origins map[string]*origin
	// spareBytes is what may be sent for early requests.
	spareBytes int
}

// batch is the entries that were appended together.
type batch struct {
	run *wire.Run
	// offset is the bytes of the term's entries before it.
	offset  int
	sentAt  time.Time
	routes  []*wire.Route
	askedBy []string
	// origin has sent it as a body to the followers in bodyTo, which were told only its place.
	origin *origin
	bodyTo []string
	resent bool
}

type follower struct {
	relay
	// peer is nil while there is no link, or it is no member. link is the last that it was.
	peer, link *peers.Peer
	match      uint64
	matching   bool
	// skipped is the last entry that was not sent to it.
	skipped    uint64
	toldCommit uint64
	toldAt     time.Time
	// places is the order that it has yet to be sent.
	places []*wire.Order_Place
}

func (s *sender) follower(name string) *follower {
	if i := slices.IndexFunc(s.followers, func(f *follower) bool { return f.name == name }); i >= 0 {
		return s.followers[i]
	}
	f := &follower{relay: relay{name: name}, skipped: s.sent}
	s.followers = append(s.followers, f)
	return f
}

// after returns the batches that end after an index.
func (s *sender) after(index uint64) []*batch {
	return s.batches[sort.Search(len(s.batches), func(i int) bool { return endOf(s.batches[i].run) > index }):]
}

func (s *sender) add(now time.Time, entries []*raftpb.Entry) {
	run := &wire.Run{Term: s.term, AfterIndex: entries[0].GetIndex() - 1, AfterTerm: s.term, Entries: slices.Clone(entries)}
	s.batches = append(s.batches, &batch{run: run, offset: s.totalBytes})
	s.totalBytes += size(entries)
	s.sendMore(now)
}

func (s *sender) advance(now time.Time) {
	standing := s.log.Standing()
	s.commit = standing.Commit
	for _, f := range s.followers {
		f.peer = nil
	}
	s.log.Followers(func(p *peers.Peer, match uint64, matching bool) {
		f := s.follower(p.Name)
		if f.link != p { // it may have lost all that it was sent
			f.link, f.skipped = p, s.sent
		}
		f.peer, f.match, f.matching, f.noLinkTo = p, match, matching, p.Pulse.NoLinkTo
		f.noteProgress(now, match, s.commit)
		f.noteDelay(s.links.BulkDelay(now, p)+p.Floor()-p.LeastTrip(), now.Sub(s.advancedAt))
	})
	if s.advancedAt = now; s.outlet.linesQueue() {
		clear(s.origins) // none is at fault, and their entries would all cross the leader's lines
	}
	s.sendMore(now)
	s.flush()
	for _, f := range s.followers {
		s.tell(now, f)
	}
	for len(s.batches) > 0 && endOf(s.batches[0].run) <= min(s.commit, s.sent) &&
		(s.sentBytes-s.batches[0].offset > keptBytes || now.Sub(s.batches[0].sentAt) > keptFor || s.batches[0].run.AfterIndex < standing.Base) {
		s.batches[0], s.batches = nil, s.batches[1:]
	}
}

func (s *sender) sendMore(now time.Time) {
	for _, b := range s.after(s.sent) {
		if open := s.after(s.commit); len(open) > 0 && b.offset-open[0].offset > aheadBytes {
			return
		}
		s.sent, s.sentBytes = endOf(b.run), s.sentBytes+size(b.run.Entries)
		stays, returns := s.batches[0].run.AfterIndex, s.returnsAt(now)
		audience := make([]*follower, 0, len(s.followers))
		for _, f := range s.followers {
			needed := stays
			if f.skipped >= b.run.AfterIndex {
				needed = returns
			}
			if s.links.Reachable(now, f.peer) && max(f.match, f.peer.Pulse.LastIndex) >= needed {
				audience, f.toldCommit = append(audience, f), s.commit
			} else {
				f.skipped = s.sent
			}
		}
		s.outlet.logged.Add(now, size(b.run.Entries))
		b.run.Commit, b.sentAt, b.routes = s.commit, now, s.route(now, s.order(now, b, audience), b.run)
		s.tree.noteLogged(s.followers, size(b.run.Entries))
		s.passer.pass(now, b.run, b.routes)
	}
}

// returnsAt is the entry that a follower must hold to be sent new ones again. Over thin lines
// those slow the rest of its catch-up, so one that had only just made it would fall out again.
func (s *sender) returnsAt(now time.Time) uint64 {
	at := 0
	if s.outlet.thinLines(now) {
		at = sort.Search(len(s.batches)-1, func(i int) bool {
			return endOf(s.batches[i].run) > s.commit || now.Sub(s.batches[i].sentAt) < keptFor/2
		})
	}
	return s.batches[at].run.AfterIndex
}

// route is the way of a whole run.
func (s *sender) route(now time.Time, audience []*follower, run *wire.Run) (routes []*wire.Route) {
	if way := s.outlet.wayOfRun(now, size(run.Entries), len(audience)); way != direct && len(audience) > 0 {
		return s.tree.route(now, s.passer, audience, run, way == relayed)
	}
	for _, f := range audience {
		routes = append(routes, &wire.Route{Name: f.name})
	}
	return routes
}

// tell sends an empty run, by which a follower finds what it lacks. It brings news of a
// commit too, at once if no more is to commit, and so no later run is sure to.
func (s *sender) tell(now time.Time, f *follower) {
	news := f.toldCommit < s.commit
	if !news && f.match >= s.sent {
		f.toldAt = now
	}
	if f.peer != nil && f.matching && (news && s.commit >= s.sent || now.Sub(f.toldAt) >= tellEvery) {
		f.toldCommit, f.toldAt = s.commit, now
		s.links.send(f.name, &wire.Message{Run: &wire.Run{Term: s.term, AfterIndex: s.sent, AfterTerm: s.term, Commit: s.commit, Skipped: f.skipped}})
	}
}

// onMissing answers a request for entries that are still kept, and notes which relay should have brought them.
func (s *sender) onMissing(now time.Time, from string, missing *wire.Missing) (answered bool) {
	batches := s.after(missing.Index - 1)
	if missing.Term != s.term || len(batches) == 0 || batches[0].run.AfterIndex >= missing.Index {
		return false
	}
	answer := &wire.Run{Term: s.term, AfterIndex: missing.Index - 1, AfterTerm: s.term, Commit: s.commit, Answer: true}
	for _, b := range batches {
		if b.run.AfterIndex >= missing.Through || b.offset-batches[0].offset >= answerBytes {
			break
		}
		s.blame(now, from, b)
		answer.Entries = append(answer.Entries, b.run.Entries[endOf(answer)-b.run.AfterIndex:]...)
	}
	s.tree.leader.load += float64(size(answer.Entries))
	s.links.send(from, &wire.Message{Run: answer})
	return true
}

// blame notes that a follower's relay has failed it, unless that relay lacks the batch too.
func (s *sender) blame(now time.Time, from string, b *batch) {
	if slices.Contains(b.askedBy, from) {
		return
	}
	if f := s.follower(from); f.failedWith == endOf(b.run) {
		f.failed, f.blameLasts = nil, 0
	}
	if b.askedBy = append(b.askedBy, from); slices.Contains(b.bodyTo, from) {
		b.origin.noteLate(now)
	} else if name, _ := relayOf(from, &wire.Route{PassTo: b.routes}); name != "" && !slices.Contains(b.askedBy, name) {
		s.follower(name).noteFailure(now, from, b)
	}
}
