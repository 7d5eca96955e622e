package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// Scavenger finds the intact entries that Open cannot reach: those past a missing
// file or a bad frame, and those set aside. It does not follow cuts, so it suits only
// a log in which no entry was ever replaced, such as a backup's.
type Scavenger struct {
	fs    *judgedFS
	files []scavenged // by where they start
}

type scavenged struct {
	name string
	header
}

// Found is an intact entry, and its place in the log.
type Found struct {
	Entry *raftpb.Entry
	Mark  record.Mark
}

// Scavenge reads the headers of a folder's segments, and changes nothing.
func Scavenge(fs disk.FS) (*Scavenger, error) { return scavenge(fs, segmentPrefix, asidePrefix) }

// AsideHolds reports whether a file that Open has set aside has an intact entry at or after an index.
func AsideHolds(fs disk.FS, index uint64) (bool, error) {
	s, err := scavenge(fs, asidePrefix)
	if err != nil {
		return false, err
	}
	found, err := s.From(index)
	return len(found) > 0, err
}

func scavenge(fs disk.FS, prefixes ...string) (*Scavenger, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	s := &Scavenger{fs: &judgedFS{FS: fs}}
	for _, prefix := range prefixes {
		for _, number := range numbersIn(names, prefix) {
			file := scavenged{name: numberedName(prefix, number)}
			err := s.fs.patiently(func() (bool, error) {
				err := disk.WithFile(s.fs, file.name, func(f disk.File, size int64) (err error) {
					if file.header, err = readHeader(f, size, anySequence); errors.Is(err, errUnreadable) {
						file.header, err = inferHeader(f, size)
					}
					return err
				})
				if err == nil {
					s.files = append(s.files, file)
				} else if errors.Is(err, errUnreadable) {
					return true, nil
				}
				return false, err
			})
			if err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(s.files, func(a, b scavenged) int { return cmp.Compare(a.previous.Index, b.previous.Index) })
	return s, nil
}

// inferHeader gives the seed of a file that has lost its header, and the place before its first intact entry.
func inferHeader(f disk.File, size int64) (h header, err error) {
	data, _, err := readSegment(f, size)
	if err != nil {
		return h, err
	}
	var found bool
	if h.seed, found, err = inferSeed(f, data); err != nil || !found {
		return h, cmp.Or(err, errUnreadable)
	}
	for frame := range goodFrames(data, framesOffset, h.seed) {
		if !frame.kind.isEntry() || !frame.intact(h.seed) {
			continue
		}
		described, err := record.Describe(frame.entry())
		h.previous = record.Mark{Index: frame.mark.Index - 1, Term: frame.mark.Term, Position: frame.mark.Position - uint64(described.Count)}
		return h, err
	}
	return h, errUnreadable
}

// inferSeed reads it from the last state frame, whose checksum of no data is the seed mixed with its offset.
// A payload can look like such a frame, so it counts only if it ends the file, or its seed fits the footer.
func inferSeed(f disk.File, data []byte) (_ seed, found bool, err error) {
	for offset := int64(len(data)) - frameFixedBytes; offset >= framesOffset; offset-- {
		s := seed(binary.LittleEndian.Uint32(data[offset+4:]) ^ uint32(offset))
		if last, ok := parseFrame(data[offset:], s, offset); ok && last.kind.isState() && last.intact(s) {
			if last.end == int64(len(data)) {
				return s, true, nil
			}
			if _, err = readSummary(f, int64(len(data)), s); errors.Is(err, errUnreadable) {
				return 0, false, nil
			}
			return s, err == nil, err
		}
	}
	return 0, false, nil
}

func (f *frame) entry() *raftpb.Entry {
	return &raftpb.Entry{Index: new(f.mark.Index), Term: new(f.mark.Term), Type: raftpb.EntryType(f.kind - kindEntry).Enum(), Data: f.data}
}

// From returns the first intact entry at or after an index, and those that follow
// it in its file without a gap. It returns none if there is no such entry.
func (s *Scavenger) From(index uint64) (best []Found, err error) {
	later, _ := slices.BinarySearchFunc(s.files, index, func(f scavenged, index uint64) int { return cmp.Compare(f.previous.Index, index) })
	// After an unfinished mend, the file that was cut short reaches past its successor.
	for _, file := range s.files[max(later-2, 0):] {
		if len(best) > 0 && file.previous.Index+1 >= best[0].Mark.Index {
			break
		}
		found, err := s.scan(file, index)
		if err != nil {
			return nil, err
		}
		if len(found) > 0 && (len(best) == 0 || found[0].Mark.Index < best[0].Mark.Index) {
			best = found
		}
	}
	return best, nil
}

func (s *Scavenger) scan(file scavenged, from uint64) (found []Found, err error) {
	err = disk.WithFile(s.fs, file.name, func(f disk.File, size int64) error {
		var data []byte
		err := s.fs.patiently(func() (loss bool, err error) {
			data, _, err = readSegment(f, size)
			return true, err
		})
		for frame := range goodFrames(data, framesOffset, file.seed) {
			wanted := len(found) == 0 && frame.mark.Index >= from || len(found) > 0 && frame.mark.Index == found[len(found)-1].Mark.Index+1
			if frame.kind.isEntry() && wanted && frame.intact(file.seed) {
				found = append(found, Found{frame.entry(), frame.mark})
			}
		}
		return err
	})
	return found, err
}

// Start is the place before the oldest file of which anything can be read.
func (s *Scavenger) Start() (start record.Mark, found bool) {
	if len(s.files) == 0 {
		return start, false
	}
	return s.files[0].previous, true
}
