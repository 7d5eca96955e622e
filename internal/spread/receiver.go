package spread

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/wire"
)

const (
	// patience is how late a relay may be, beyond the round trip to it. Every
	// follower waits for every relay, so it is short.
	patience = 60 * time.Millisecond
	// maxWaiting is twice the appends that Raft keeps in flight, which also
	// bounds their bytes.
	maxWaiting = 8192
)

// receiver is a follower's half.
type receiver struct {
	network Network
	step    func(now time.Time, from string, m *raftpb.Message)

	term    uint64 // the newest heard of
	shelf   shelf
	batches batches
	// waiting starts with an append that lacks an entry. Raft would reject any
	// that overtook it.
	waiting []*pending
}

// pending is an append that Raft has not seen yet.
type pending struct {
	from    string
	message *raftpb.Message
	recipes []*wire.Recipe // by entry; empty once it is whole
	at      time.Time
	asked   uint64 // the index last reported missing
}

// current reports whether a term is the newest, and forgets any before it.
func (r *receiver) current(term uint64) bool {
	if term > r.term {
		r.term, r.shelf, r.waiting = term, shelf{}, nil
	}
	return term == r.term
}

func (r *receiver) onRelayed(now time.Time, relayed *wire.Relayed) {
	if relayed.Entry == nil || !r.current(relayed.Entry.GetTerm()) {
		return
	}
	r.shelf.add(&parcel{entry: relayed.Entry, at: now})
	r.release(now)
}

func (r *receiver) onAppend(now time.Time, from string, m *raftpb.Message, recipes []*wire.Recipe) {
	current := r.current(m.GetTerm())
	switch {
	case recipes == nil && (!current || len(r.waiting) == 0):
		r.step(now, from, m)
		return
	case !current || len(r.waiting) == maxWaiting || recipes != nil && len(recipes) != len(m.GetEntries()):
		return
	case recipes != nil:
		m, recipes = withEntries(m, slices.Clone(m.Entries)), slices.Clone(recipes)
	}
	r.waiting = append(r.waiting, &pending{from: from, message: m, recipes: recipes, at: now})
	r.release(now)
}

// release gives Raft the appends that are whole, in order.
func (r *receiver) release(now time.Time) {
	for len(r.waiting) > 0 && r.fill(r.waiting[0]) < 0 {
		next := r.waiting[0]
		r.waiting[0] = nil
		r.waiting = r.waiting[1:]
		end := next.message.GetIndex() + uint64(len(next.message.GetEntries()))
		r.shelf.dropWhile(func(p *parcel) bool { return p.entry.GetIndex() <= end })
		r.step(now, next.from, next.message)
	}
}

// fill puts back the entries that have come, and returns the place of the first
// that has not, or -1.
func (r *receiver) fill(w *pending) (gap int) {
	for i, recipe := range w.recipes {
		if len(recipe.GetPieces()) == 0 {
			continue
		}
		named := w.message.Entries[i]
		if p := r.shelf.find(named.GetTerm(), named.GetIndex()); p != nil {
			w.message.Entries[i] = p.entry
		} else if data := r.batches.assemble(recipe); data != nil {
			w.message.Entries[i] = &raftpb.Entry{Type: raftpb.EntryNormal.Enum(), Term: named.Term, Index: named.Index, Data: data}
		} else {
			return i
		}
		w.recipes[i] = nil
	}
	return -1
}

// advance turns to the leader for an entry that is late. If that fails too it
// drops all that waits, and Raft finds the gap and sends it again.
func (r *receiver) advance(now time.Time) {
	r.shelf.trim(now, receiverShelfBytes)
	r.batches.trim(now)
	if r.release(now); len(r.waiting) == 0 {
		return
	}
	w := r.waiting[0]
	gap := r.fill(w)
	index, waited := w.message.Entries[gap].GetIndex(), now.Sub(w.at)
	roundTrip, reachable := r.network.Reach(now, w.from)
	switch {
	case waited > r.network.Timeout():
		r.waiting = nil
	case w.asked != index && (!reachable || waited > roundTrip+patience):
		w.asked = index
		r.network.Send(w.from, &wire.Message{Missing: &wire.Missing{Term: r.term, Index: index}})
	}
}
