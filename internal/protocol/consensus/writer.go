package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

const (
	// A validator that is catching up still syncs, and so answers, regularly.
	maxSyncBytes = 4 << 20
	retimeAbove  = 250 * time.Millisecond
	fullDiskWait = 100 * time.Millisecond
	// delayMemory is the longest that one slow sync shows in the delay.
	delayMemory = 2 * time.Second
)

// Writer is the one way into the log store. Each sync covers what gathered
// during the last. It outlives a Raft, which is made anew when the Raft ID or
// the log is replaced.
type Writer struct {
	log  *logstore.Log
	host host.Host
	now  func() time.Time

	// queue is bounded by the leader's limit on what is in flight to a follower,
	// and on the leader by credit.
	queue   []*change
	writing int // how many changes at the front are with the worker
	retryAt time.Time
	spacing Spacing

	wanted  logstore.State // once the whole queue is written
	durable logstore.State
	local   []byte // to go out with the next sync
	unsaved []byte // what the sync under way took of that

	lastDelay time.Duration
	// startedAt and finishedAt are those of the last write that succeeded.
	startedAt, finishedAt time.Time
	syncs                 uint64
	err                   error

	holdEntries bool
	// onDurable is the running Raft's, if there is one.
	onDurable func(entries []*raftpb.Entry, responses []*raftpb.Message)
}

// change is one step for the disk, and what may be said once it is there.
type change struct {
	entries   []*raftpb.Entry
	state     logstore.State
	responses []*raftpb.Message
	queuedAt  time.Time
	// promise is set if the change holds something that peers will rely on.
	promise bool
	sync    bool
	// then is called once it is durable; alone, if set, runs in its place.
	then  func()
	alone func() error
}

// NewWriter continues from the state that the log was opened with.
func NewWriter(log *logstore.Log, state logstore.State, h host.Host, now func() time.Time) *Writer {
	state.Local = nil
	return &Writer{log: log, host: h, now: now, wanted: state, durable: state}
}

// State is the term, vote and commit index, whether durable yet or not.
func (w *Writer) State() logstore.State { return w.wanted }

// Counter is the durable counter, which may be announced.
func (w *Writer) Counter() uint64 { return w.durable.Counter }

// Durable is the state on disk.
func (w *Writer) Durable() logstore.State { return w.durable }

// Syncs counts the syncs so far.
func (w *Writer) Syncs() uint64 { return w.syncs }

// Err is set once the disk has failed. Nothing more is written or confirmed.
func (w *Writer) Err() error { return w.err }

// Idle reports whether everything has been written.
func (w *Writer) Idle() bool { return len(w.queue) == 0 }

// Stalled is how long the oldest unwritten change has waited.
func (w *Writer) Stalled() time.Duration {
	if w.Idle() {
		return 0
	}
	return w.now().Sub(w.queue[0].queuedAt)
}

// Delay is how long a change takes to become durable, at present.
// A backlog does not count beyond one sync: that of a catch-up says nothing of the disk.
func (w *Writer) Delay() time.Duration {
	return max(w.lastDelay, min(w.Stalled(), w.now().Sub(w.startedAt)))
}

// SetLocal has local saved by the next sync, whatever causes that.
func (w *Writer) SetLocal(local []byte) { w.local = local }

// Flush saves the commit index and any SetLocal, if no sync is on its way. It also
// times a slow disk again, which in an idle cluster would pass for slow for ever.
func (w *Writer) Flush() {
	if w.Idle() && (w.local != nil || w.wanted.Commit != w.durable.Commit || w.lastDelay > retimeAbove) {
		w.enqueue(&change{sync: true})
	}
}

// Save makes a term, vote and commit index durable, with any SetLocal, and then
// calls then. No Raft may be running.
func (w *Writer) Save(term, vote, commit uint64, then func()) {
	w.wanted.Term, w.wanted.Vote, w.wanted.Commit = term, vote, commit
	w.enqueue(&change{promise: true, sync: true, then: then})
}

// Alone runs work on the log once all before it is written, and then calls then.
func (w *Writer) Alone(work func() error, then func()) {
	w.enqueue(&change{sync: true, alone: work, then: then})
}

// append takes a MsgStorageAppend, with any other messages that must wait for it.
func (w *Writer) append(m *raftpb.Message, responses []*raftpb.Message) {
	c := &change{entries: m.GetEntries(), promise: len(m.GetEntries()) > 0}
	if m.Term != nil {
		c.promise = c.promise || m.GetTerm() != w.wanted.Term || m.GetVote() != w.wanted.Vote
		w.wanted.Term, w.wanted.Vote, w.wanted.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	c.sync = c.promise
	switch {
	case c.sync:
		c.responses = supersede(nil, responses)
		w.enqueue(c)
	case w.Idle():
		w.onDurable(nil, responses)
	default:
		last := w.queue[len(w.queue)-1]
		last.responses = supersede(last.responses, responses)
	}
}

// supersede adds responses, each in place of an older one of its kind. That
// bounds them while the disk hangs, and turns a sync's many acknowledgements
// into one.
func supersede(older, newer []*raftpb.Message) []*raftpb.Message {
	for _, m := range newer {
		i := slices.IndexFunc(older, func(old *raftpb.Message) bool {
			return old.GetType() == m.GetType() && old.GetTo() == m.GetTo() && old.GetReject() == m.GetReject()
		})
		switch {
		case i < 0:
			older = append(older, m)
		case m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetTerm() != older[i].GetTerm() || m.GetIndex() > older[i].GetIndex():
			older[i] = m
		}
	}
	return older
}

func (w *Writer) enqueue(c *change) {
	c.state, c.queuedAt = w.wanted, w.now()
	w.queue = append(w.queue, c)
}

// Advance starts the next sync, if there is none under way. holdEntries keeps
// entries off a disk that is nearly full, until a call says otherwise.
func (w *Writer) Advance(holdEntries bool) {
	w.holdEntries = holdEntries
	w.writeNext()
}

// Due is when Advance must be called for a sync that is being spaced from the
// last. It is zero if there is none.
func (w *Writer) Due() time.Time {
	if next := w.spacing.Next(); w.writing == 0 && !w.Idle() && w.now().Before(next) && w.queuedBytes() < UnspacedBytes {
		return next
	}
	return time.Time{}
}

func (w *Writer) writeNext() {
	if w.writing > 0 || w.Idle() || w.err != nil || w.now().Before(w.retryAt) {
		return
	}
	if first := w.queue[0]; first.alone != nil {
		w.run(1, first.alone, func() {})
		return
	}
	if !w.Due().IsZero() {
		return
	}
	count, entries, promise := w.nextGroup()
	if w.holdEntries && len(entries) > 0 {
		return
	}
	state := w.queue[count-1].state
	if count == len(w.queue) {
		state.Commit = w.wanted.Commit
	}
	state.Counter, state.Local, w.local = w.durable.Counter, w.local, nil
	if promise {
		// Saving notes must not raise the counter, or peers would never stop saving theirs.
		state.Counter++
	}
	w.spacing.Start(w.now(), size(entries))
	w.run(count, func() error {
		if err := w.log.Append(entries, state); err != nil {
			return err
		}
		if err := w.log.Sync(); err != nil {
			return fmt.Errorf("%w: %s", errSyncFailed, err.Error()) // not wrapped: even ENOSPC is final here
		}
		return nil
	}, func() {
		w.syncs++
		w.spacing.Finish(w.now())
		w.durable, w.durable.Local = state, nil
		if promise {
			// A failure only weakens one of the ways in which a restore shows.
			w.host.Go(host.LogWriter, func() { _ = w.log.Announce(state.Counter) }, func() {})
		}
	})
	w.unsaved = state.Local
}

var errSyncFailed = errors.New("a sync failed, so the disk may not hold what was written")

// nextGroup merges the changes that one sync will cover.
func (w *Writer) nextGroup() (count int, entries []*raftpb.Entry, promise bool) {
	bytes := 0
	for _, c := range w.queue {
		if c.alone != nil || bytes >= maxSyncBytes {
			break
		}
		entries = extend(entries, c.entries)
		bytes += size(c.entries)
		promise = promise || c.promise
		count++
	}
	return count, entries, promise
}

// run gives the worker the first count changes. On a full disk they stay queued
// and are tried again; any other failure is final.
func (w *Writer) run(count int, work func() error, succeeded func()) {
	w.writing = count
	startedAt := w.now()
	var err error
	w.host.Go(host.LogWriter, func() { err = work() }, func() {
		w.writing = 0
		unsaved := w.unsaved
		w.unsaved = nil
		switch {
		case disk.IsFull(err):
			w.retryAt = w.now().Add(fullDiskWait)
			if w.local == nil {
				w.local = unsaved
			}
		case err != nil:
			w.err = err
		default:
			succeeded()
			w.finish(count, startedAt)
		}
	})
}

// finish says what the first count changes have made true.
func (w *Writer) finish(count int, startedAt time.Time) {
	done := slices.Clone(w.queue[:count])
	w.queue = slices.Delete(w.queue, 0, count)
	// It falls no faster than time passes: a short sync after a long one does not make a fast disk.
	now := w.now()
	w.lastDelay = max(min(now.Sub(done[0].queuedAt), now.Sub(w.startedAt)), min(w.lastDelay, delayMemory)-now.Sub(w.finishedAt))
	w.startedAt, w.finishedAt = startedAt, now
	w.writeNext() // the disk is the limit, so it gets its next work first

	var entries []*raftpb.Entry
	var responses []*raftpb.Message
	for _, c := range done {
		entries, responses = extend(entries, c.entries), supersede(responses, c.responses)
	}
	if w.onDurable != nil {
		w.onDurable(entries, responses)
	}
	for _, c := range done {
		if c.then != nil {
			c.then()
		}
	}
}

// extend appends entries, in place of any with the same or a later index.
func extend(log, entries []*raftpb.Entry) []*raftpb.Entry {
	if len(log) > 0 && len(entries) > 0 {
		keep := max(entries[0].GetIndex(), log[0].GetIndex()) - log[0].GetIndex()
		if keep < uint64(len(log)) {
			log = log[:keep:keep] // those cut may still be in a message on its way out
		}
	}
	return append(log, entries...)
}

func size(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data) + entryOverhead
	}
	return bytes
}

// entryOverhead is about what an entry costs in memory beyond its data.
const entryOverhead = 128

func (w *Writer) queuedBytes() (bytes int) {
	for _, c := range w.queue {
		bytes += size(c.entries)
	}
	return bytes
}
