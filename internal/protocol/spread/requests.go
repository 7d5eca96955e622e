package spread

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// A request is for about requestBytes, going by the entries before. Its answer stops at answerBytes.
	requestBytes = 512 << 10
	answerBytes  = 2 * requestBytes
	// The window is how many such requests ahead of its log a follower asks. It grows with each answer, so
	// that a thin link gets few. The largest keeps a disk of 400 MB/s busy from 30 ms away.
	firstWindow, maxWindow = 2, 24
	// maxRequests allows for many small gaps.
	maxRequests = 64

	guessedEntries = 16
	// answerPatience doubles with each source that has been too slow, since this end may be at fault.
	answerPatience = time.Second
	maxDoublings   = 5
	// Over thin lines, new writes queue behind the answers. So a request is for about
	// lineTurn of the log, and the window shrinks once an answer takes mostLineWait.
	lineTurn, mostLineWait = 30 * time.Millisecond, 250 * time.Millisecond
)

// requests asks peers for the entries that a follower lacks.
type requests struct {
	links   links
	outlet  *outlet
	sources sources
	open    []request
	// entries is how many make requestBytes.
	entries, window uint64
	overdue         int
	// These sum up the entries of the last few answers.
	recentCount, recentBytes float64
}

type request struct {
	first, through uint64
	source         *peers.Peer
	// at is when it was sent, or its source last answered one that was sent no later. It may be queued behind those.
	sentAt, at time.Time
}

func newRequests(l links, o *outlet) requests {
	return requests{links: l, outlet: o, sources: sources{links: l, outlet: o, notUntil: map[string]time.Time{}}, entries: guessedEntries, window: firstWindow}
}

// advance asks for the entries that are due, and neither held nor asked for. It returns the last that it did ask for.
func (q *requests) advance(now time.Time, s Standing, held []*wire.Run, ends ends) (asked uint64) {
	q.open = slices.DeleteFunc(q.open, func(r request) bool { return r.through <= s.Matched.Index || q.expired(now, s, r) })
	for next := s.Matched.Index + 1; next <= min(ends.due, s.Matched.Index+q.window*q.entries) && len(q.open) < maxRequests; {
		if len(held) > 0 && held[0].AfterIndex < next {
			next, held = max(next, endOf(held[0])+1), held[1:]
			continue
		}
		at := slices.IndexFunc(q.open, func(r request) bool { return r.through >= next })
		through := min(ends.due, next+q.entries-1)
		switch {
		case at < 0:
			at = len(q.open)
		case q.open[at].first <= next:
			next = q.open[at].through + 1
			continue
		default:
			through = min(through, q.open[at].first-1)
		}
		if len(held) > 0 {
			through = min(through, held[0].AfterIndex)
		}
		source, holds := q.sourceOf(now, s, next, ends)
		if source == nil {
			break
		}
		asked = min(through, holds)
		q.open = slices.Insert(q.open, at, request{next, asked, source, now, now})
		q.links.send(source.Name, &wire.Message{Missing: &wire.Missing{Term: s.Term, Index: next, Through: asked}})
		next = asked + 1
	}
	return asked
}

func (q *requests) sourceOf(now time.Time, s Standing, index uint64, ends ends) (source *peers.Peer, holds uint64) {
	// The leader must learn which relay has failed, and has at once what a commit is waiting for.
	if index > ends.skipped && (index > ends.commit || !q.outlet.thinLines(now)) {
		return q.sources.leader(now, s)
	}
	urgent := ends.skipped < ends.sent || ends.commit <= index+maxWindow*q.entries
	return q.sources.choose(now, s, want{index, max(ends.commit, ends.due) - s.Matched.Index, urgent, q.open})
}

func (q *requests) expired(now time.Time, s Standing, r request) bool {
	if q.links.Named(r.source.Name) != r.source || !q.links.Reachable(now, r.source) {
		return true
	}
	// To ask again while the answer is queued, on the link of the last resort or on a thin line, would only lengthen the queue.
	waited := now.Sub(r.at)
	if r.source == s.Leader || q.outlet.thinLines(now) && !q.links.near(r.source) {
		lag, _ := q.links.BulkLag(now, r.source)
		waited -= lag
	}
	if r.source == s.Leader {
		return waited > q.links.Timeout()
	}
	if waited <= answerPatience<<min(q.overdue, maxDoublings)+r.source.RoundTrip {
		return false
	}
	if q.sources.avoid(now, r.source.Name, slowSourcePause) {
		q.window, q.overdue = firstWindow, q.overdue+1
	}
	return true
}

func (q *requests) onAnswer(now time.Time, from string, answer *wire.Run) {
	at := slices.IndexFunc(q.open, func(r request) bool { return r.source.Name == from && r.first == answer.AfterIndex+1 })
	if at < 0 {
		return
	}
	source, sentAt, prompt := q.open[at].source, q.open[at].sentAt, now.Sub(q.open[at].at) <= answerPatience
	if q.open = slices.Delete(q.open, at, at+1); len(answer.Entries) == 0 {
		q.sources.avoid(now, from, refusalPause)
		return
	}
	bytes := requestBytes
	if q.outlet.thinLines(now) {
		bytes = min(max(int(q.outlet.peakRate*lineTurn.Seconds()), requestBytes/8), requestBytes)
	}
	q.recentCount, q.recentBytes = q.recentCount*3/4+float64(len(answer.Entries)), q.recentBytes*3/4+float64(size(answer.Entries))
	q.entries = max(uint64(q.recentCount*float64(bytes)/q.recentBytes), 1)
	if q.outlet.thinLines(now) && (now.Sub(sentAt) > mostLineWait || q.links.near(source)) { // a neighbour's answers say nothing of a line
		q.window = max(q.window-1, firstWindow)
	} else if prompt {
		q.window, q.overdue = min(q.window+1, maxWindow), 0
	}
	for i := range q.open {
		if q.open[i].source.Name == from && !q.open[i].sentAt.Before(sentAt) {
			q.open[i].at = now
		}
	}
}
