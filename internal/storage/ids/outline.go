package ids

import (
	"bytes"
	"fmt"
	"io"
	"slices"
)

// In a rush the disk has no time for derived runs, and with a short retention they are
// of no use once it ends. So a run may be held in memory, with only its outline on disk:
// the times that it covers, and its watermarks. Spare time writes the rest.
//
// After a restart an outline still shows that later IDs are new, so nothing more is replayed.
// Its entries are read from the log again when a lookup needs them, or in spare time.

// ErrRebuilding fails a lookup until Work has read a part of the log again.
var ErrRebuilding = fmt.Errorf("%w: it is reading a part of the log again after a restart", ErrBusy)

// These, times the span, bound the bytes of the held runs and the lean filters together. No run
// is held above the first, and above the second some are written even in a rush.
const holdBudget, spillBudget = 68, 76

func (r *run) held() bool { return r.memory != nil }

// lacksEntries reports an outline from before the last start.
func (r *run) lacksEntries() bool { return r.kind == outline && !r.held() }

// runFile is where a run's bytes are read from.
type runFile interface {
	io.ReaderAt
	io.Closer
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error { return nil }

// mayHoldRun is false for keys that no watermark bounds, since after a restart each of their kind would wait.
func (x *Index) mayHoldRun(v *view, s summary) bool {
	return x.plan.Load().Hold && !s.unbounded && v.memory < holdBudget*int64(x.span)
}

// keepInMemory takes a whole run that is pending, and leaves only its outline to be written.
func (w *writer) keepInMemory() {
	r := w.run
	r.memory = slices.Clone(w.pending)
	onDisk := &run{shape: r.shape, watermarkBytes: r.watermarkBytes, watermarkChecksum: r.watermarkChecksum, cover: r.cover}
	w.pending = w.store.appendFooter(slices.Clone(w.pending[int(r.pages)*pageBytes:][:r.watermarkBytes]), onDisk)
	r.size = int64(len(w.pending))
}

// firstHeld is the oldest neighbours that are held, as many as make up a span.
func (c tiling) firstHeld(span uint64) tiling {
	start := slices.IndexFunc(c, func(p piece) bool { return p.run.held() && !p.run.damaged.Load() })
	if start < 0 {
		return nil
	}
	end := start + 1
	for end < len(c) && end-start < maxMergeRuns && c[end].run.held() && c[end].last-c[start].first < span {
		end++
	}
	return c[start:end]
}

func (x *Index) spillDue(v *view) bool {
	return v.toWrite != nil && v.memory > spillBudget*int64(x.span)
}

// inOutline notes a piece whose entries the lookup would need. Rising IDs are in the oldest such piece.
func (l *lookup) inOutline(p piece) {
	keySketches := p.run.watermarks.Load()
	if keySketches == nil {
		read, err := l.readWatermarks(p.run)
		if err != nil {
			l.failures = append(l.failures, err)
			return
		}
		keySketches = &read
		p.run.watermarks.Store(keySketches)
	}
	if keySketches.mayHold(l.probe.gateway, l.probe.cell) {
		l.lacking = p.run
	}
}
