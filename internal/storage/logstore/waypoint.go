package logstore

import (
	"bytes"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// A waypoint spares Open the scan of a whole segment. It is a state frame whose
// data says what the frames before it hold:
//
//	uvarints: before (3) | last (3) | count of terms | first entry of each term (3 each)
//	          | size of State.Local, plus 1 unless it is nil | State.Local | the footer's index
//
// It is written only where all before it has been synced, so a crash cannot make it
// untrue. Damage before it is found as in a closed segment, by reads and by the
// scrub. Release 0.1.0 takes it for an ordinary state frame.
const (
	// A stride is a quarter of a segment, or this if that is less. Each after the first
	// starts with a waypoint, so a start reads little even from a slow disk.
	longestStride = 4 << 20
	// A waypoint grows with the entries before it, and is left out if it would be more than
	// a part of a stride. The first of each quarter may take a part of that quarter.
	stridePart, quarterPart = 128, 32
	// The disk idles while an append with a waypoint is made, and a fast one fills a stride with each sync.
	// So a waypoint may be put off for this long, and a start then reads that much more of the disk's time.
	waypointPatience = 500 * time.Millisecond
)

func (o *Options) quarterBytes() int64 { return max(o.SegmentBytes/4, 1) }
func (o *Options) strideBytes() int64  { return min(o.quarterBytes(), longestStride) }

// waypointRoom is the most that the waypoint of a stride may take.
func (l *Log) waypointRoom(current stride) int64 {
	o, last := &l.options, l.writer.waypointed
	if last.sequence != current.sequence {
		last.number = 0
	}
	quarterOf := func(s stride) int64 { return s.number * o.strideBytes() / o.quarterBytes() }
	if quarterOf(current) != quarterOf(last) {
		return o.quarterBytes() / quarterPart
	}
	return o.strideBytes() / stridePart
}

// stride is one stride of one segment.
type stride struct {
	sequence uint64
	number   int64
}

func (l *Log) stride() stride {
	return stride{l.writer.segment.sequence, l.writer.end / l.options.strideBytes()}
}

func (l *Log) waypointDue() bool {
	current := l.stride()
	return current != l.writer.waypointed && current.number > 0
}

func (l *Log) waypointOverdue() bool {
	w, now := &l.writer, l.options.Now()
	if !l.waypointDue() || w.putOff != w.waypointed || w.putOffAt.IsZero() {
		w.putOff, w.putOffAt = w.waypointed, now
	}
	return now.Sub(w.putOffAt).Abs() > waypointPatience
}

// dueWaypoint returns the encoded frame that the next append should start with, if
// any, and the stride that then needs no other.
func (l *Log) dueWaypoint() (encoded []byte, served stride) {
	w := &l.writer
	if !l.waypointDue() || w.synced != w.end {
		return nil, w.waypointed
	}
	current := l.stride()
	l.mu.Lock()
	c := w.segment.contents
	l.mu.Unlock()

	data := appendNumbers(appendMark(appendMark(nil, c.before), c.last), uint64(len(c.terms)))
	for _, start := range c.terms {
		data = appendMark(data, start)
	}
	if local := w.state.Local; local == nil {
		data = appendNumbers(data, 0)
	} else {
		data = append(appendNumbers(data, uint64(len(local))+1), local...)
	}
	if data = appendIndex(data, &c); int64(len(data)) > l.waypointRoom(current) {
		return nil, current
	}
	f := frame{kind: kindState, synced: w.synced, state: w.state, data: data}
	return l.encode(nil, &f, w.segment.seed, w.end), current
}

// asWaypoint returns what a frame says of all before it, if it is a whole waypoint.
func (f *frame) asWaypoint(s seed) (p prefix, ok bool) {
	if f.kind != kindState || f.synced != f.offset || len(f.data) == 0 || !f.intact(s) {
		return p, false
	}
	r := numberReader{rest: f.data}
	p = prefix{contents: contents{before: r.mark(), last: r.mark()}, state: f.state, end: f.end}
	for terms := r.next(); terms > 0 && !r.failed; terms-- {
		p.terms = append(p.terms, r.mark())
	}
	if size := r.next(); size > uint64(len(r.rest))+1 {
		return p, false
	} else if size > 0 {
		p.state.Local, r.rest = bytes.Clone(r.rest[:size-1]), r.rest[size-1:]
	}
	return p, !r.failed && p.count() <= uint64(len(r.rest)) && p.decodeIndex(r.rest)
}

// scanFromWaypoint is scanTail from the last waypoint on. It gives up if there is
// none, or if anything is amiss, which only a whole scan can judge.
func scanFromWaypoint(f disk.File, s *segment, strideBytes int64) (t tail, ok bool) {
	if s.bytes <= strideBytes || s.bytes > maxFrameOffset {
		return t, false
	}
	data := make([]byte, s.bytes)
	for end := s.bytes; end > strideBytes; {
		start := (end - 1) / strideBytes * strideBytes
		if n, _ := f.ReadAt(data[start:end], start); int64(n) < end-start {
			return t, false
		}
		end = start
		for frame := range goodFrames(data, start, s.seed) {
			if p, found := frame.asWaypoint(s.seed); found {
				t.evidence = gatherEvidence(data, frame.offset, s.seed)
				t.prefix = p.extended(data, s.seed, t.proven)
				var err error
				t.data = data
				t.born, err = birthOf(f)
				return t, err == nil && t.end >= t.proven
			}
		}
	}
	return t, false
}
