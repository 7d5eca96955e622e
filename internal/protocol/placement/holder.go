package placement

import (
	"sync"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// recentBytes of bodies stay in memory, for tails.
	recentBytes = 32 << 20
	// reportFor is how long after the last body every sync is reported to the leader.
	reportFor = time.Second
	// mostReads bounds the peers' requests that wait for this disk.
	mostReads = 128
)

// Holder is every validator's part: it syncs the bodies that it is asked to, and gives
// them to readers. Only Local may be called off the loop.
type Holder struct {
	Log    *logstore.Log
	Writer *consensus.Writer
	Go     func(worker host.Worker, work, done func())
	Send   func(peer string, lane wire.Lane, m *wire.Message)

	leader     string
	term, seen uint64
	heardAt    time.Time
	synced     []uint64
	syncs      uint64 // the writer's, at the last report

	reads       int
	lastRequest uint64
	requests    map[uint64]request

	mu     sync.Mutex
	recent map[record.BodyID][]byte
	order  []record.BodyID
	bytes  int
}

type request struct {
	peer string
	done func(data []byte)
}

// OnBody takes a body from the leader of its term.
func (h *Holder) OnBody(now time.Time, from string, m *wire.Body) {
	if m.Term < h.term {
		return
	}
	if m.Term > h.term {
		h.leader, h.term, h.seen, h.synced = from, m.Term, 0, nil
	}
	h.heardAt, h.seen = now, max(h.seen, m.Serial)
	id := record.BodyID{Term: m.Term, Serial: m.Serial}
	h.remember(id, m.Data)
	if m.Hold {
		h.Writer.Hold(logstore.Body{BodyID: id, Data: m.Data}, func() {
			if h.term == id.Term {
				h.synced = append(h.synced, id.Serial)
			}
		})
	}
}

func (h *Holder) remember(id record.BodyID, data []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.recent == nil {
		h.recent = map[record.BodyID][]byte{}
	}
	if h.recent[id] != nil {
		return
	}
	h.recent[id], h.order, h.bytes = data, append(h.order, id), h.bytes+len(data)
	for ; h.bytes > recentBytes; h.order = h.order[1:] {
		h.bytes -= len(h.recent[h.order[0]])
		delete(h.recent, h.order[0])
	}
}

// Advance tells the leader what the last sync covered, and how the disk's queue stands.
func (h *Holder) Advance(now time.Time) {
	if h.syncs == h.Writer.Syncs() || len(h.synced) == 0 && now.Sub(h.heardAt) > reportFor {
		return
	}
	nextSync, waiting, rate := h.Writer.Outlook()
	h.Send(h.leader, wire.Control, &wire.Message{Held: &wire.Held{
		Term: h.term, Serials: h.synced, Seen: h.seen,
		NextSyncMicros: nextSync.Microseconds(), WaitingBytes: int64(waiting), BytesPerSecond: rate,
	}})
	h.syncs, h.synced = h.Writer.Syncs(), nil
}

// Local returns a body from this validator's memory or disk.
func (h *Holder) Local(id record.BodyID) ([]byte, error) {
	h.mu.Lock()
	data := h.recent[id]
	h.mu.Unlock()
	if data != nil {
		return data, nil
	}
	return h.Log.Body(id)
}

// Fetch asks a peer for the body on its disk. done gets nil if there is none.
func (h *Holder) Fetch(peer string, id record.BodyID, done func(data []byte)) {
	if h.requests == nil {
		h.requests = map[uint64]request{}
	}
	h.lastRequest++
	h.requests[h.lastRequest] = request{peer, done}
	h.Send(peer, wire.Control, &wire.Message{BodyRequest: &wire.BodyRequest{Request: h.lastRequest, Term: id.Term, Serial: id.Serial}})
}

// OnRequest answers a Fetch, from the disk and never from memory.
func (h *Holder) OnRequest(from string, m *wire.BodyRequest) {
	answer := &wire.BodyAnswer{Request: m.Request}
	send := func() { h.Send(from, wire.Bulk, &wire.Message{BodyAnswer: answer}) }
	if h.reads >= mostReads {
		send()
		return
	}
	h.reads++
	h.Go(host.Readers, func() { answer.Data, _ = h.Log.Body(record.BodyID{Term: m.Term, Serial: m.Serial}) }, func() {
		h.reads--
		send()
	})
}

// OnAnswer ends a Fetch.
func (h *Holder) OnAnswer(m *wire.BodyAnswer) {
	if r, ok := h.requests[m.Request]; ok {
		delete(h.requests, m.Request)
		r.done(m.Data)
	}
}

// OnLinkDown ends every Fetch from a peer.
func (h *Holder) OnLinkDown(peer string) {
	for number, r := range h.requests {
		if r.peer == peer {
			h.OnAnswer(&wire.BodyAnswer{Request: number})
		}
	}
}
