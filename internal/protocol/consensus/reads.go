package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	maxWaitingReads = 16384
	// sweepEvery spaces the looks at deadlines, since each visits every reader.
	sweepEvery = 20 * time.Millisecond
)

// reads batches read indexes. One request is in flight, unless its answer is
// overdue, and a reader shares only requests that were issued after it arrived.
type reads struct {
	queued []reader // for the next request
	asked  []reader
	// A request's context is life, which is random, and then its number.
	life     []byte
	requests uint64
	askedAt  time.Time
	// answered readers wait for their index to be applied.
	answered []reader
	sweptAt  time.Time

	// caughtUp is set once a read index obtained in this life has been applied.
	caughtUp bool
}

type reader struct {
	request  uint64 // the first that it may share
	index    uint64
	deadline time.Time // zero for none
	// indexOnly is set if it need not wait for its index to be applied.
	indexOnly bool
	since     time.Time // when it came, if so
	done      func(ok bool)
}

// Barrier calls done(true) once every write acknowledged before the call has
// been applied here, or done(false) at the deadline. That is put off by the time that the network takes:
// to the leader and on to its majority, both for this request and for the one in flight before it.
func (r *Raft) Barrier(deadline time.Time, done func(ok bool)) {
	if !deadline.IsZero() {
		deadline = deadline.Add(4 * max(r.Peers.RoundTrip(), r.roundTripTo(r.leader)))
	}
	r.reads.add(reader{deadline: deadline, done: done})
}

// roundTripTo is zero for this validator, and for one out of reach.
func (r *Raft) roundTripTo(id uint64) time.Duration {
	if p := r.Peers.WithID(id); p != nil {
		return p.RoundTrip
	}
	return 0
}

// ConfirmLeader calls done(true) once a majority has known no later term at some time
// after the call, or done(false) at the deadline. Unlike Barrier, it waits for no disk.
func (r *Raft) ConfirmLeader(deadline time.Time, done func(ok bool)) {
	r.reads.add(reader{deadline: deadline, indexOnly: true, since: r.Writer.now(), done: done})
}

func (q *reads) add(next reader) {
	if len(q.queued)+len(q.asked)+len(q.answered) >= maxWaitingReads {
		next.done(false)
		return
	}
	next.request = q.requests + 1
	q.queued = append(q.queued, next)
}

// CaughtUp reports whether this node has applied all that was committed when it started.
func (r *Raft) CaughtUp() bool { return r.reads.caughtUp }

func (q *reads) advance(now time.Time, r *Raft) {
	q.onApplied(r.Applied.Index)
	if now.Sub(q.sweptAt) >= sweepEvery {
		q.sweptAt = now
		q.finish(false, func(waiting reader) bool { return !waiting.deadline.IsZero() && now.After(waiting.deadline) })
	}
	if r.Leading() && !r.Established() { // Raft gives no index yet, so the pulses must do
		q.finish(true, func(waiting reader) bool { return waiting.indexOnly && r.Peers.InTermSince(now, waiting.since, r.term) })
	}
	// Raft drops a request without a word when there is no leader, or a new one.
	inFlight := len(q.asked) > 0 && now.Sub(q.askedAt) < r.Peers.Timeout()/4+r.Peers.RoundTrip()*2
	canAnswer := r.leader != raft.None && (!r.Leading() || r.Established())
	if inFlight || !canAnswer || len(q.queued)+len(q.asked) == 0 {
		return
	}
	q.asked, q.queued = append(q.asked, q.queued...), nil
	q.requests, q.askedAt = q.requests+1, now
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(slices.Clip(q.life), q.requests))
}

func (q *reads) onLeaderChange() { q.askedAt = time.Time{} }

// onIndexes takes overdue answers too. From a distant leader, every one is.
func (q *reads) onIndexes(states []raft.ReadState) {
	for _, state := range states {
		number, ours := bytes.CutPrefix(state.RequestCtx, q.life)
		for ours && len(q.asked) > 0 && q.asked[0].request <= binary.LittleEndian.Uint64(number) {
			next := q.asked[0]
			if next.index, q.asked = state.Index, q.asked[1:]; next.indexOnly {
				next.done(true)
			} else {
				q.answered = append(q.answered, next)
			}
		}
	}
}

func (q *reads) onApplied(applied uint64) {
	for len(q.answered) > 0 && q.answered[0].index <= applied {
		q.answered[0].done(true)
		q.answered = q.answered[1:]
	}
}

func (q *reads) failAll() { q.finish(false, func(reader) bool { return true }) }

func (q *reads) finish(ok bool, which func(reader) bool) {
	for _, list := range []*[]reader{&q.queued, &q.asked, &q.answered} {
		*list = slices.DeleteFunc(*list, func(waiting reader) bool {
			if !which(waiting) {
				return false
			}
			waiting.done(ok)
			return true
		})
	}
}
