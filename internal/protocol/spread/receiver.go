package spread

import (
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A run may come this much later than the one after it. Commits may be waiting, so that is short. But when
	// requests go on, the network is full and they fill it further, so patience grows until things are calm.
	leastPatience = 40 * time.Millisecond
	calmAfter     = 500 * time.Millisecond
	// heldBytes has room for all that the leader sends to one that is behind, and for all that it asks for.
	heldBytes = keptBytes + 2*maxWindow*requestBytes
	// appendBytes is about the most that Raft is given at once.
	appendBytes = 1 << 20
)

// receiver is a follower's part, for one term. It puts the runs in order, and finds what is missing.
type receiver struct {
	links  links
	log    Log
	outlet *outlet
	shelf  *shelf

	// held is the runs that Raft cannot have yet, in the order of their starts.
	held  []*wire.Run
	bytes int
	// unfilled is the places in the order whose bodies have not come, by index.
	unfilled []unfilled

	ends
	// rises is when sent rose beyond due.
	rises                 []rise
	lateSince, lastLateAt time.Time
	requests              requests
}

// ends is what is known of the leader's log. It has sent the entries through sent. Those through
// skipped were not for this follower, and those through due are no longer waited for.
type ends struct{ commit, sent, skipped, due uint64 }

type rise struct {
	sent uint64
	at   time.Time
}

func (l *Layer) newReceiver() receiver {
	return receiver{links: l.links, log: l.log, outlet: &l.outlet, shelf: &l.shelf, requests: newRequests(l.links, &l.outlet)}
}

func (r *receiver) onRun(now time.Time, from string, run *wire.Run) {
	r.commit, r.skipped = max(r.commit, run.Commit), max(r.skipped, run.Skipped)
	if run.Answer {
		r.requests.onAnswer(now, from, run)
	} else {
		r.noteSent(now, run.AfterIndex)
	}
	if len(run.Entries) > 0 {
		r.hold(run)
	} else if s := r.log.Standing(); s.Leader != nil && !run.Answer {
		r.log.Append(now, s.Matched, nil, r.commit) // its answer also makes up for a lost one
	}
}

func (r *receiver) noteSent(now time.Time, index uint64) {
	if index > r.sent {
		r.sent, r.rises = index, append(r.rises, rise{index, now})
	}
}

func (r *receiver) hold(run *wire.Run) {
	at := sort.Search(len(r.held), func(i int) bool { return r.held[i].AfterIndex > run.AfterIndex })
	r.held, r.bytes = slices.Insert(r.held, at, run), r.bytes+size(run.Entries)
	for r.bytes > heldBytes {
		last := len(r.held) - 1
		r.bytes -= size(r.held[last].Entries)
		r.held[last], r.held = nil, r.held[:last]
	}
}

// take removes the runs that follow an entry with no gap, and returns their entries after it. It makes
// Raft's check of each, since a peer whose log has forked could bring one that does not follow.
func (r *receiver) take(after record.Mark) (entries []*raftpb.Entry) {
	for taken := 0; len(r.held) > 0 && r.held[0].AfterIndex <= after.Index && taken < appendBytes; {
		run := r.held[0]
		bytes := size(run.Entries)
		r.held[0], r.held, r.bytes = nil, r.held[1:], r.bytes-bytes
		if endOf(run) > after.Index && termAt(run, after.Index) == after.Term {
			entries = append(entries, run.Entries[after.Index-run.AfterIndex:]...)
			after, taken = record.Mark{Index: endOf(run), Term: termAt(run, endOf(run))}, taken+bytes
		}
	}
	return entries
}

func termAt(run *wire.Run, index uint64) uint64 {
	if index == run.AfterIndex {
		return run.AfterTerm
	}
	return run.Entries[index-run.AfterIndex-1].GetTerm()
}

func (r *receiver) advance(now time.Time) {
	s := r.log.Standing()
	for ; s.Leader != nil && !s.Full; s = r.log.Standing() {
		entries := r.take(s.Matched)
		if entries == nil {
			break
		}
		r.outlet.logged.Add(now, size(entries))
		r.log.Append(now, s.Matched, entries, r.commit)
	}
	r.noteDue(now, s)
	r.askEarly(now, s)
	if s.Leader == nil || s.Full {
		return
	}
	if asked := r.requests.advance(now, s, r.held, r.ends); asked > r.skipped {
		if now.Sub(r.lastLateAt) > calmAfter {
			r.lateSince = now
		}
		r.lastLateAt = now
	}
}

func (r *receiver) noteDue(now time.Time, s Standing) {
	patience := leastPatience
	if now.Sub(r.lastLateAt) <= calmAfter {
		patience = max(patience, min(r.lastLateAt.Sub(r.lateSince), r.links.Timeout()/2))
	}
	if s.Leader != nil {
		patience += s.Leader.LeastTrip()/2 + r.outlet.lineDelay()
	}
	r.due = max(r.due, r.skipped, s.Matched.Index)
	passed := 0
	for ; passed < len(r.rises) && (r.rises[passed].sent <= r.due || now.Sub(r.rises[passed].at) > patience); passed++ {
		r.due = max(r.due, r.rises[passed].sent)
	}
	r.rises = slices.Delete(r.rises, 0, passed)
}
