package logstore

import (
	"errors"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// Body is the records of a placed batch. It lies in a frame of its own among the
// entries, so that one sync covers both.
type Body struct {
	record.BodyID
	Data []byte
}

// bodySlot locates a body's frame in its segment.
type bodySlot struct{ offset, size uint32 }

func bodyFrame(b Body) frame {
	return frame{kind: kindBody, mark: record.Mark{Index: b.Serial, Term: b.Term}, data: b.Data}
}

func (f *frame) bodyID() record.BodyID { return record.BodyID{Term: f.mark.Term, Serial: f.mark.Index} }

// noteBody remembers where a frame is, if it is a body. The caller holds mu.
func (s *segment) noteBody(f *frame) {
	if f.kind != kindBody {
		return
	}
	if s.bodies == nil {
		s.bodies = map[record.BodyID]bodySlot{}
	}
	s.bodies[f.bodyID()] = bodySlot{uint32(f.offset), uint32(f.end - f.offset)}
}

// Body reads a body that was appended since Open. Finding the others is left out.
func (l *Log) Body(id record.BodyID) ([]byte, error) {
	var at bodySlot
	var file *sharedFile
	var s seed
	err := l.withSegment(func() (*segment, error) {
		for _, segment := range l.segments {
			if _, ok := segment.bodies[id]; ok {
				return segment, nil
			}
		}
		return nil, record.ErrNoBody
	}, func(segment *segment) { at, file, s = segment.bodies[id], segment.file.hold(), segment.seed })
	if err != nil {
		return nil, err
	}
	data, err := readAt(file, int64(at.offset), int64(at.size))
	if err = errors.Join(err, file.release()); err != nil {
		return nil, err
	}
	if f, ok := parseFrame(data, s, int64(at.offset)); ok && f.intact(s) {
		return f.data, nil
	}
	return nil, record.ErrNoBody
}

// ScanBodies reads every segment of a log that nobody is writing, and visits each intact body.
func (l *Log) ScanBodies(visit func(Body)) error {
	for _, s := range l.segments {
		var data []byte
		err := disk.WithFile(l.fs, s.name(), func(f disk.File, size int64) (err error) {
			data, err = readAt(f, 0, size)
			return err
		})
		if err != nil {
			return err
		}
		for f := range goodFrames(data, framesOffset, s.seed) {
			if f.kind == kindBody && f.intact(s.seed) {
				visit(Body{f.bodyID(), f.data})
			}
		}
	}
	return nil
}
