package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/marker"
)

const (
	retimeAbove  = 250 * time.Millisecond
	fullDiskWait = 100 * time.Millisecond
	// delayMemory is the longest that one slow sync shows in the delay.
	delayMemory = 2 * time.Second
)

// Writer is the one way into the log store. Each sync covers what gathered
// during the last. It outlives a Raft, which is made anew when the Raft ID or
// the log is replaced.
type Writer struct {
	log    *logstore.Log
	marker *marker.Marker
	host   host.Host
	now    func() time.Time

	// queue is bounded on a follower by maxQueuedBytes, and on the leader by credit.
	queue       []*change
	queuedBytes int
	handed      int // how many changes at the front have gone to the workers
	jobs        int // of the LogWriter, that have not been heard from
	retryAt     time.Time
	handoff     handoff

	wanted  logstore.State // once the whole queue is written
	durable logstore.State
	local   []byte // to go out with the next change

	lastDelay time.Duration
	// startedAt and finishedAt are those of the last write that succeeded.
	startedAt, finishedAt time.Time
	syncs                 uint64
	err                   error

	// onDurable is the running Raft's, if there is one.
	onDurable func(entries []*raftpb.Entry, responses []*raftpb.Message)
}

// change is one step for the disk, and what may be said once it is there.
type change struct {
	entries   []*raftpb.Entry
	state     logstore.State
	responses []*raftpb.Message
	queuedAt  time.Time
	// then is called once it is durable; alone, if set, runs in its place.
	then  func()
	alone func() error
}

// NewWriter continues from the state that the log was opened with. While a sync is
// under way, it appends for the next whenever aheadBytes have gathered.
func NewWriter(log *logstore.Log, state logstore.State, m *marker.Marker, h host.Host, now func() time.Time, aheadBytes int) *Writer {
	state.Local = nil
	return &Writer{log: log, marker: m, host: h, now: now, wanted: state, durable: state, handoff: handoff{log: log, now: now, aheadBytes: aheadBytes}}
}

// State is the term, vote and commit index, whether durable yet or not.
func (w *Writer) State() logstore.State { return w.wanted }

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

// LastSync is when the last write that succeeded began and ended. A bare sync counts.
func (w *Writer) LastSync() (began, ended time.Time) {
	w.handoff.mu.Lock()
	defer w.handoff.mu.Unlock()
	if g := &w.handoff.gauge; g.timedAt.After(w.finishedAt) {
		return g.timedAt.Add(-flow.Duration(g.lastBare)), g.timedAt
	}
	return w.startedAt, w.finishedAt
}

// Cost is what a sync should take however little it holds, and what the bytes of the latest add to that.
func (w *Writer) Cost() (bare, forBytes time.Duration) {
	w.handoff.mu.Lock()
	defer w.handoff.mu.Unlock()
	g := &w.handoff.gauge
	if d := g.Disk(w.now()); d.Rate > 0 {
		return d.BareSync, flow.Duration(g.bytes / d.Rate)
	}
	return 0, 0
}

// TimeBareSyncs lets it spend a sync now and then on measuring the disk. stagger is a Gauge's.
func (w *Writer) TimeBareSyncs(stagger float64) {
	w.handoff.timesBare, w.handoff.gauge.Stagger = true, stagger
}

// SpareElection puts bare syncs off while it is set, since each would delay a vote.
func (w *Writer) SpareElection(electing bool) { w.handoff.electing.Store(electing) }

// Disk is what it has measured of the disk.
func (w *Writer) Disk() flow.Disk {
	w.handoff.mu.Lock()
	d := w.handoff.gauge.Disk(w.now())
	w.handoff.mu.Unlock()
	if d.Delay = w.Delay(); w.handoff.proves.Load() {
		d.BareSync *= 2
	}
	return d
}

// SetLocal has local saved with the next change, whatever that is.
func (w *Writer) SetLocal(local []byte) { w.local = local }

// Flush saves the commit index and any SetLocal, if no sync is on its way. It also
// times a slow disk again, which in an idle cluster would pass for slow for ever.
func (w *Writer) Flush() {
	if w.Idle() && (w.local != nil || w.wanted.Commit != w.durable.Commit || w.lastDelay > retimeAbove) {
		w.enqueue(&change{})
	}
}

// Save makes a term, vote and commit index durable, with any SetLocal, and then
// calls then. No Raft may be running.
func (w *Writer) Save(term, vote, commit uint64, then func()) {
	w.wanted.Term, w.wanted.Vote, w.wanted.Commit = term, vote, commit
	w.promise(&change{then: then})
}

// Alone runs work on the log once all before it is written, and then calls then.
func (w *Writer) Alone(work func() error, then func()) {
	w.enqueue(&change{alone: work, then: then})
}

// append takes a MsgStorageAppend, with any other messages that must wait for it.
func (w *Writer) append(m *raftpb.Message, responses []*raftpb.Message) {
	promises := len(m.GetEntries()) > 0
	if m.Term != nil {
		promises = promises || m.GetTerm() != w.wanted.Term || m.GetVote() != w.wanted.Vote
		w.wanted.Term, w.wanted.Vote, w.wanted.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	switch {
	case promises:
		w.promise(&change{entries: m.GetEntries(), responses: supersede(nil, responses)})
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

// promise queues a change that peers will rely on. Only those raise the counter.
func (w *Writer) promise(c *change) {
	w.wanted.Counter++
	w.enqueue(c)
}

func (w *Writer) enqueue(c *change) {
	c.state, c.queuedAt = w.wanted, w.now()
	if c.alone == nil {
		c.state.Local, w.local = w.local, nil
	}
	w.queue, w.queuedBytes = append(w.queue, c), w.queuedBytes+size(c.entries)
}

// Advance gives the workers what they may take, and returns when it must next be called,
// or the zero time. holdEntries keeps entries off a disk that is nearly full.
func (w *Writer) Advance(holdEntries bool) (next time.Time) {
	if w.Idle() || w.err != nil || w.now().Before(w.retryAt) {
		return time.Time{}
	}
	if first := w.queue[0]; first.alone != nil {
		if w.jobs == 0 {
			w.run(func() (int, error) { return 1, first.alone() })
		}
		return time.Time{}
	}
	for ; w.handed < len(w.queue); w.handed++ {
		if c := w.queue[w.handed]; c.alone != nil || holdEntries && len(c.entries) > 0 || !w.handoff.add(c) {
			break
		}
	}
	work := w.handoff.takeWork(w.jobs > 0)
	if work.sync {
		w.run(w.handoff.sync)
	}
	if work.ahead {
		w.host.Go(host.LogAhead, w.handoff.appendAhead, nil)
	}
	return work.syncAt
}

// run gives the worker a job, which makes some changes at the front of the queue durable.
// On a full disk they stay queued and are tried again; any other failure is final.
func (w *Writer) run(job func() (changes int, err error)) {
	w.jobs++
	var (
		startedAt time.Time
		changes   int
		err       error
	)
	w.host.Go(host.LogWriter, func() {
		startedAt = w.now()
		changes, err = job()
	}, func() {
		w.jobs--
		switch {
		case disk.IsFull(err):
			w.retryAt = w.now().Add(fullDiskWait)
		case err != nil:
			w.err = cmp.Or(w.err, err)
		case changes > 0:
			w.finish(changes, startedAt)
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
	if last := done[count-1]; last.alone == nil {
		if counter := last.state.Counter; counter > w.durable.Counter && w.handoff.unannounced.Swap(counter) == 0 {
			w.host.Go(host.LogAhead, w.handoff.announce, nil)
		}
		w.handed, w.syncs = w.handed-count, w.syncs+1
		w.durable, w.durable.Local = last.state, nil
		w.marker.Advance(last.state.Counter)
	}

	var entries []*raftpb.Entry
	var responses []*raftpb.Message
	for _, c := range done {
		entries, responses = extend(entries, c.entries), supersede(responses, c.responses)
		w.queuedBytes -= size(c.entries)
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

// queued returns the newest entry at an index that waits for the disk, or nil.
func (w *Writer) queued(index uint64) *raftpb.Entry {
	for _, c := range slices.Backward(w.queue) {
		if i := slices.IndexFunc(c.entries, func(e *raftpb.Entry) bool { return e.GetIndex() == index }); i >= 0 {
			return c.entries[i]
		}
	}
	return nil
}
