package ids

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// transferSpans is the most that one run of a transfer holds: the largest merge.
const transferSpans = 2 * mergeRatio * mergeRatio

// incoming is a primary run that is being received.
type incoming struct {
	*writer
	source  uint64 // the salt of the peer's tombstone
	reached entry  // every entry up to here has come
}

// missing is the first range, up to a position, that lacks intact primary data.
func (v *view) missing(through uint64) (e extent, ok bool) {
	e = extent{v.intact + 1, through}
	if v.intact < v.sealed {
		e.last = min(through, v.tiling.overlapping(extent{e.first, e.first})[0].last)
	}
	return e, e.first <= e.last
}

// Want returns a request for primary data that is missing or damaged up to a
// position, normally the log's trim point, or nil if none is. Unless it returns
// nil it may wait for the disk, and after a restart it reads what had arrived.
func (x *Index) Want(through uint64) []byte {
	if x.view.Load().trimmed != through {
		x.update(func(v *view) { v.trimmed = through })
	}
	if _, ok := x.view.Load().missing(through); !ok {
		return nil
	}
	x.working.Lock()
	defer x.working.Unlock()
	e, ok := x.view.Load().missing(through)
	if !ok {
		return nil
	}
	w := &x.worker
	if s := w.interrupted; s != nil && s.first == e.first && s.last <= through {
		w.incoming, w.interrupted = x.resume(*s), nil
	}
	if in := w.incoming; in != nil && in.run.first == e.first && in.run.last <= through {
		return x.encodeRequest(request{in.run.shape, in.source, in.reached})
	}
	if e.first <= x.plan.Load().Horizon { // a tombstone may cover any number of positions
		return x.encodeRequest(request{shape: shape{tombstone, e}})
	}
	e.last = min(e.last, e.first+transferSpans*x.span-1)
	return x.encodeRequest(request{shape: shape{sealed, e}})
}

// resume passes the intact pages of an interrupted transfer through a new
// writer, which makes the same bytes again. It gives nil to start afresh.
func (x *Index) resume(s shape) *incoming {
	name := s.nameWith(incomingPrefix)
	file, err := x.fs.Open(name)
	if err != nil {
		return nil
	}
	w := x.newWriter(s, name, file)
	size, err := file.Size()
	c := x.newCursor(piece{s.extent, &run{shape: s, name: name, pages: uint32(size / pageBytes)}}, readAheadPages)
	defer c.release()
	for c.next() {
		w.add(c.entry())
		w.advance(len(w.pending))
	}
	// The last reply's pages may have failed to sync and yet read back, so they
	// are written again. Earlier ones were synced before it was asked for.
	tail := make([]byte, min(w.offset, 2*replyEntryBytes))
	w.offset -= int64(len(tail))
	if err = errors.Join(err, x.readAt(w.run, file, tail, w.offset), file.Truncate(w.offset+int64(len(tail)))); err != nil {
		w.discard()
		return nil
	}
	w.pending = tail
	return &incoming{writer: w, reached: w.last}
}

// Serve answers a peer's request with at most 1 MiB.
func (x *Index) Serve(message []byte) ([]byte, error) {
	q, rest, err := x.decodeHeader(message, typeRequest)
	if err != nil {
		return nil, err
	}
	if len(rest.data) > 0 {
		return nil, errBadMessage
	}
	for {
		v := x.view.Load()
		r, err := x.answer(v, q)
		if err == nil {
			return x.encodeReply(r), nil
		}
		x.noteDamage(err)
		if slices.Equal(v.tiling, x.view.Load().tiling) { // else a merge may have removed a run
			return nil, err
		}
	}
}

// Refused is the highest position that Serve was asked for before it had been sealed.
func (x *Index) Refused() uint64 { return x.refused.Load() }

func (x *Index) answer(v *view, q request) (reply, error) {
	if pieces := v.tiling.overlapping(q.extent); q.first <= v.sealed && !q.continuesIn(pieces) {
		// Following this index's own runs lets it read each of them once.
		p := pieces[0]
		q = request{shape: shape{p.run.kind, extent{q.first, min(q.last, p.last)}}, salt: p.run.salt}
	}
	if q.last > v.sealed {
		raise(&x.refused, q.last)
		return reply{}, fmt.Errorf("the ID index is sealed only through position %d, not %d", v.sealed, q.last)
	}
	r := reply{request: q, reached: q.after}
	entries := x.newMerger(v.tiling.within(q.extent), q.after.sortKey)
	out := leafWriter{leafCodec: q.codec(), limit: replyEntryBytes}
	var added entry
	for passed := 0; ; passed++ {
		e, wanted, ok := entries.next()
		if !ok {
			r.done = true
			break
		}
		if e.compare(q.after) <= 0 {
			continue
		}
		// Overlapping runs can give an entry twice, once unwanted. The boundary may
		// only stand on it after both.
		if passed >= stepEntries && e.compare(r.reached) > 0 {
			break
		}
		if wanted && !out.add(e) {
			r.reached = added
			break
		}
		if r.reached = *e; wanted {
			added = *e
		}
	}
	r.count, r.entries = out.count, out.data
	return r, entries.err()
}

// continuesIn reports whether a transfer has begun, and some pieces hold the rest of it.
func (q request) continuesIn(pieces tiling) bool {
	return q.after != entry{} && !slices.ContainsFunc(pieces, func(p piece) bool {
		return p.run.kind.primary() && (p.run.kind != q.kind || p.run.salt != q.salt)
	})
}

// Accept stores a peer's reply to the latest Want, and ignores one that is out
// of date. Sealed and Covered may then have moved ahead.
func (x *Index) Accept(message []byte) error {
	r, err := x.decodeReply(message)
	if err != nil {
		return err
	}
	x.working.Lock()
	defer x.working.Unlock()
	if err := errors.Join(x.receive(r), x.tidy()); err != nil {
		return fmt.Errorf("receive positions %d to %d of the ID index: %w", r.first, r.last, err)
	}
	return nil
}

func (x *Index) receive(r reply) error {
	if r.first != x.view.Load().intact+1 {
		return nil
	}
	in := x.worker.incoming
	if in == nil || in.run.shape != r.shape || in.source != r.salt {
		if r.after != (entry{}) {
			return nil
		}
		x.dropIncoming()
		if err := x.tidy(); err != nil { // the new file may have the same name
			return err
		}
		name := r.nameWith(incomingPrefix)
		if r.kind == tombstone { // after a restart its source would not be known
			name += tempSuffix
		}
		w, err := x.createWriter(r.shape, name)
		if err != nil {
			return err
		}
		in = &incoming{writer: w, source: r.salt}
		x.worker.incoming = in
	}
	if r.after.compare(in.reached) != 0 {
		return nil
	}
	if err := in.take(r); err != nil {
		x.dropIncoming()
		return err
	}
	if r.done {
		x.worker.incoming = nil
		x.install(in.run)
	}
	return nil
}

func (in *incoming) take(r reply) error {
	for entries := r.reader(); entries.next(); {
		in.add(&entries.previous)
	}
	if r.done && in.entries == 0 || r.kind == sealed && (in.entries > r.extent.count() || r.done && in.entries < r.extent.count()) {
		return fmt.Errorf("got %d entries for %d positions", in.entries, r.extent.count())
	}
	in.reached = r.reached
	if r.done {
		in.end()
	}
	if _, err := in.flush(math.MaxInt); err != nil {
		return err
	}
	switch {
	case r.done:
		return in.commit(in.run.name)
	case r.after == entry{}:
		return in.store.fs.SyncDir() // so that the file is there to resume
	}
	return nil
}

// dropIncoming gives up any unfinished transfer.
func (x *Index) dropIncoming() {
	w := &x.worker
	if w.incoming != nil {
		w.incoming.discard()
	}
	if s := w.interrupted; s != nil {
		x.update(func(v *view) { v.garbage = append(slices.Clip(v.garbage), s.nameWith(incomingPrefix)) })
	}
	w.incoming, w.interrupted = nil, nil
}
