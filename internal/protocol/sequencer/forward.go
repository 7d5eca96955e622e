package sequencer

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxOpening is how many Forwards workers may have at once.
const maxOpening = 128

// forward is the writes of one Forward. A worker does all for them that needs nothing of
// the sequencer's. The loop then takes each session's Forwards in the order in which they came.
type forward struct {
	session *session
	message *wire.Forward
	arrived time.Time
	// The worker goes by these gateways, and by an index that has at least the entries through this one.
	gateways *state.Registry
	lost     *wire.LostIDs
	applied  uint64
	// Forwards are begun in the order in which they came.
	begun, opened bool

	err   error
	batch *record.Batch
	// draft is the entry that the ingress has made of the writes, for as long as that may be proposed as it is.
	draft  *record.Draft
	hashes []uint32 // of the keys, for the pending set
	isNew  []bool   // by the index
	runs   []*run

	// See alarms.go.
	alarms            []alarm
	clearingUntil     time.Time
	clearing, cleared bool
}

// arrivals is the Forwards that the loop has yet to take. Their ingresses' ceilings bound them.
type arrivals struct {
	forwards []*forward
	waiting  []*session // scratch space
	clearing int        // how many workers are looking up alarms
}

// OnForward takes an ingress's writes and its report of demand. A Forward of any other
// session is ignored: its writes have been answered as unknown, or soon will be.
func (s *Sequencer) OnForward(now time.Time, from string, m *wire.Forward) {
	if session := s.sessionOf(from); session != nil && session.id == m.Session {
		session.heard, session.drain.seen, session.drain.holding = now, m.GrantSeen, m.Holding
		s.arrivals.forwards = append(s.arrivals.forwards, &forward{session: session, message: m, arrived: now})
		s.advanceArrivals(now)
	}
}

// advanceArrivals keeps only each session's order, so a worker that has lost its core holds up one ingress and not all.
func (s *Sequencer) advanceArrivals(now time.Time) {
	a, opening := &s.arrivals, 0
	a.waiting = a.waiting[:0]
	left := a.forwards[:0]
	for _, f := range a.forwards {
		if !f.begun && opening < maxOpening {
			f.gateways, f.lost, f.applied, f.begun = s.State.Gateways.View(), s.State.Cluster().GetLostIds(), s.applied, true
			s.work(host.Openers, len(f.message.Records)+len(f.message.Packed), func() { f.err = f.open(s.Index) }, &f.opened)
		}
		if f.begun && !f.opened {
			opening++
		}
		switch ready := f.opened && !s.awaitsClearing(now, f); {
		case slices.Contains(a.waiting, f.session):
			left = append(left, f)
		case ready:
			s.take(now, f)
		default:
			left, a.waiting = append(left, f), append(a.waiting, f.session)
		}
	}
	clear(a.forwards[len(left):])
	a.forwards = left
}

// work has a worker do a job on so many bytes, unless that would take longer than to do it here.
func (s *Sequencer) work(worker host.Worker, bytes int, job func(), done *bool) {
	if *done = bytes < s.WorkerBytes; *done {
		job()
	} else {
		s.Go(worker, job, func() { *done = true })
	}
}

// seenByAll is the last entry whose IDs every worker's answer takes account of. The pending set must keep the rest.
func (a *arrivals) seenByAll(applied uint64) uint64 {
	if len(a.forwards) > 0 && a.forwards[0].begun {
		return a.forwards[0].applied
	}
	return applied
}

func (s *Sequencer) take(now time.Time, f *forward) {
	session := f.session
	if !session.open() || f.message.First < session.next {
		return
	}
	if f.err != nil || f.message.First > session.next || f.batch.Level > s.State.Level() {
		s.close(session.account) // some writes would never get their receipt
		return
	}
	for _, r := range f.runs {
		session.held, session.account.held = session.held.Plus(r.size()), session.account.held.Plus(r.size())
	}
	session.next += uint64(f.batch.Count)
	s.onReport(session, f.message)
	for _, r := range f.runs {
		if r.chain == nil {
			s.check(r)
		} else if r.number() == r.chain.number {
			s.onChain(now, r.chain)
		}
	}
	for _, b := range f.message.Breaks {
		s.onBreak(now, b)
	}
}

// open is the worker's part.
func (f *forward) open(index IDIndex) (err error) {
	if len(f.message.Packed) > 0 {
		f.batch, f.draft, err = record.OpenDraft(f.message.Packed)
	} else {
		f.batch, err = record.OpenRows(f.message.Records)
	}
	if err != nil {
		return err
	}
	heads := f.batch.Heads
	if found := len(f.message.FoundAt); found != 0 && found != len(heads) {
		return record.ErrMalformed
	}
	f.hashes, f.isNew = make([]uint32, len(heads)), make([]bool, len(heads))
	for i := range heads {
		f.hashes[i] = hashOf(&heads[i].Key)
	}
	index.AreNew(heads, f.isNew)
	if err = f.makeRuns(); err == nil {
		f.noteAlarms()
	}
	return err
}

func (f *forward) makeRuns() error {
	heads, next := f.batch.Heads, 0
	f.runs = nil
	for _, described := range f.message.Chains {
		from, to := int(described.At), int(described.At)+int(described.Count)
		name, err := uuid.FromBytes(described.Sequence)
		if err != nil || from < next || from >= to || to > len(heads) || !f.startsUnit(from) || !f.startsUnit(to) {
			return errBadChain
		}
		f.addRuns(next, from, nil)
		c := &chain{key: sequenceKey{heads[from].Gateway, name}, offset: described.Offset, number: f.message.First + uint64(from)}
		c.runs, next = f.addRuns(from, to, c), to
	}
	f.addRuns(next, len(heads), nil)
	return nil
}

// addRuns makes the longest runs that it can of some writes, and returns them.
func (f *forward) addRuns(from, end int, c *chain) []*run {
	before := len(f.runs)
	for from < end {
		_, to := f.batch.SignedWith(from)
		to = max(to, from+f.countPlain(from, end, f.gateways))
		f.runs = append(f.runs, &run{forward: f, from: from, to: to, chain: c, sizes: sizesOf(f.batch.Heads[from:to], f.gateways)})
		from = to
	}
	return slices.Clip(f.runs[before:])
}

// countPlain counts the writes, from one on, that nothing but another attempt in flight could keep out of the log.
// It counts only whole bundles.
func (f *forward) countPlain(from, end int, gateways *state.Registry) int {
	for i := from; i < end; {
		first, next := f.batch.SignedWith(i)
		if keyVerdict(&f.batch.Heads[i], gateways) != wire.Receipt_COMMITTED { // which a bundle's writes share
			return first - from
		}
		for ; i < min(next, end); i++ {
			if h := &f.batch.Heads[i]; f.needsLookup(i, gateways) || h.Void || api.IsRawHash(h.ID) {
				return first - from
			}
		}
	}
	return end - from
}

// record may have to decompress the payloads. Any goroutine may call it.
func (f *forward) record(i int) (record.Record, error) {
	records, err := f.batch.Records()
	if err != nil {
		return record.Record{}, err
	}
	return records.At(f.batch.First + uint64(i)), nil
}
