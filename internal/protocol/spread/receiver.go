package spread

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// A relay may be this late, beyond the round trip to it. Every follower waits
	// for it, so that is short. But when all are late the network is full, and
	// resends would fill it further, so patience doubles until things are calm.
	leastPatience = 40 * time.Millisecond
	calmAfter     = 500 * time.Millisecond
	// maxWaiting is twice the appends that Raft keeps in flight, which also
	// bounds their bytes.
	maxWaiting = 8192
)

// receiver is a follower's half.
type receiver struct {
	network Network
	step    func(now time.Time, from string, m *raftpb.Message)

	term  uint64 // the newest heard of
	cache cache
	// waiting starts with an append that lacks an entry. Raft would reject any
	// that overtook it.
	waiting []*pending

	patience time.Duration
	askedAt  time.Time
}

// pending is an append that Raft has not seen yet.
type pending struct {
	from    string
	message *raftpb.Message
	relays  []string // by entry; empty once it is whole
	at      time.Time
	asked   uint64 // the index last reported missing
}

// current reports whether a term is the newest, and forgets any before it.
func (r *receiver) current(term uint64) bool {
	if term > r.term {
		r.term, r.cache, r.waiting = term, cache{}, nil
	}
	return term == r.term
}

func (r *receiver) onRelayed(now time.Time, relayed *wire.Relayed) {
	if relayed.Entry == nil || !r.current(relayed.Entry.GetTerm()) {
		return
	}
	for _, name := range relayed.PassTo {
		r.network.Send(name, &wire.Message{Relayed: &wire.Relayed{Entry: relayed.Entry}})
	}
	r.cache.add(&relayedEntry{entry: relayed.Entry, at: now})
	r.release(now)
}

func (r *receiver) onAppend(now time.Time, from string, m *raftpb.Message, relays []string) {
	current := r.current(m.GetTerm())
	switch {
	case relays == nil && (!current || len(r.waiting) == 0):
		r.step(now, from, m)
		return
	case !current || len(r.waiting) == maxWaiting || relays != nil && len(relays) != len(m.GetEntries()):
		return
	case relays != nil:
		m, relays = withEntries(m, slices.Clone(m.Entries)), slices.Clone(relays)
	}
	r.waiting = append(r.waiting, &pending{from: from, message: m, relays: relays, at: now})
	r.release(now)
}

// release gives Raft the appends that are whole, in order.
func (r *receiver) release(now time.Time) {
	for len(r.waiting) > 0 && r.fill(r.waiting[0]) < 0 {
		next := r.waiting[0]
		r.waiting[0] = nil
		r.waiting = r.waiting[1:]
		end := next.message.GetIndex() + uint64(len(next.message.GetEntries()))
		r.cache.dropWhile(func(p *relayedEntry) bool { return p.entry.GetIndex() <= end })
		r.step(now, next.from, next.message)
	}
}

// fill puts back the entries that have come, and returns the place of the first
// that has not, or -1.
func (r *receiver) fill(w *pending) (gap int) {
	for i, relay := range w.relays {
		if relay == "" {
			continue
		}
		named := w.message.Entries[i]
		p := r.cache.find(named.GetTerm(), named.GetIndex())
		if p == nil {
			return i
		}
		w.message.Entries[i], w.relays[i] = p.entry, ""
	}
	return -1
}

// advance turns to the leader for an entry that is late. If that fails too it
// drops all that waits, and Raft finds the gap and sends it again.
func (r *receiver) advance(now time.Time) {
	r.cache.trim(now, receiverCacheBytes)
	if len(r.waiting) == 0 {
		return
	}
	w := r.waiting[0]
	gap := r.fill(w)
	index, waited := w.message.Entries[gap].GetIndex(), now.Sub(w.at)
	roundTrip, reachable := r.network.Reach(now, w.relays[gap])
	if now.Sub(r.askedAt) > calmAfter {
		r.patience = leastPatience
	}
	toLeader, _ := r.network.Reach(now, w.from)
	switch {
	case waited > r.network.Timeout()+toLeader:
		r.waiting = nil
	case w.asked != index && (!reachable || waited > roundTrip+r.patience):
		w.asked, r.askedAt, r.patience = index, now, min(2*r.patience, r.network.Timeout()/2)
		r.network.Send(w.from, &wire.Message{Missing: &wire.Missing{Term: r.term, Index: index}})
	}
}
