package logstore

import (
	"bytes"
	"iter"

	"github.com/weirlog/weir/internal/storage/record"
)

// evidence is what a segment's frames say, those beyond a bad one included.
type evidence struct {
	// proven is how much of the file some frame shows to have been synced.
	proven int64
	// newest is the last state that can be read, if stated.
	newest State
	stated bool
}

// goodFrames yields every frame from an offset on whose header is good. After a bad one
// it tries each offset; the seed keeps it from taking a payload for a frame.
func goodFrames(data []byte, from int64, s seed) iter.Seq[*frame] {
	return func(yield func(*frame) bool) {
		var f frame
		var ok bool
		for offset := from; offset < int64(len(data)); {
			if f, ok = parseFrame(data[offset:], s, offset); !ok {
				offset++
				continue
			}
			if offset = f.end; !yield(&f) {
				return
			}
		}
	}
}

func gatherEvidence(data []byte, from int64, s seed) evidence {
	var found evidence
	for f := range goodFrames(data, from, s) {
		found.proven = max(found.proven, f.synced)
		if f.kind.isState() && f.intact(s) {
			found.newest, found.stated = f.stateAfter(found.newest), true
		}
	}
	return found
}

// stateAfter returns the state that results from a state frame.
func (f *frame) stateAfter(previous State) State {
	next := f.state
	next.Local = previous.Local
	if f.kind == kindStateLocal {
		next.Local = bytes.Clone(f.data)
	}
	return next
}

// prefix is the result of a segment's whole appends, up to the first flaw.
type prefix struct {
	contents
	state State
	// end is the offset after the last whole append, or 0 if there is none.
	end int64
	// flaw is the offset of the first frame that is bad or missing.
	flaw int64
	// preface is that of the append in which the flaw lies, if it comes before the flaw.
	preface *preface
	// damaged lists the entries whose data has gone bad since it was synced.
	damaged []record.Mark
}

// replay applies a segment's appends. An entry with bad data is damage if it
// lies below synced, and otherwise ends the prefix, as does any other flaw. It may mend data.
func replay(data []byte, h *header, synced int64) prefix {
	return prefix{contents: emptyAfter(h.previous)}.extended(data, h.seed, synced)
}

// extended is replay from the end of a prefix on.
func (p prefix) extended(data []byte, s seed, synced int64) prefix {
	type pendingFrame struct {
		frame
		damaged bool
	}
	var pending []pendingFrame
	last := p.last
	for p.flaw = max(p.end, framesOffset); p.flaw < int64(len(data)); {
		f, ok := parseFrame(data[p.flaw:], s, p.flaw)
		damaged := !ok || !f.intact(s)
		if damaged && p.preface != nil && p.preface.from >= synced && p.preface.restore(data) {
			continue // Open writes it again, with all that is not known to be synced
		}
		if !ok || !f.follows(last) || damaged && (!f.kind.isEntry() || f.end > synced) {
			break
		}
		p.flaw = f.end
		if opening, ok := f.asPreface(); ok {
			p.preface = opening
			continue
		}
		if !f.kind.isState() {
			pending, last = append(pending, pendingFrame{f, damaged}), f.mark
			continue
		}
		for i := range pending {
			p.take(&pending[i].frame, pending[i].damaged)
		}
		p.state, p.end, p.preface, pending = f.stateAfter(p.state), f.end, nil, pending[:0]
	}
	return p
}

// follows reports whether the frame can come when last is the log's last entry.
func (f *frame) follows(last record.Mark) bool {
	switch {
	case f.kind.isEntry():
		return f.mark.Index == last.Index+1 && f.mark.Position >= last.Position
	case f.kind == kindCut:
		return f.mark.Index < last.Index && f.mark.Position <= last.Position
	}
	return true
}

func (p *prefix) take(f *frame, damaged bool) {
	p.apply(f)
	switch {
	case f.kind == kindCut:
		p.damaged = marksThrough(p.damaged, f.mark.Index)
	case damaged && len(p.damaged) < maxDamaged:
		p.damaged = append(p.damaged, f.mark)
	}
}
