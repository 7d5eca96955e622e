package logstore

import (
	"cmp"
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
func Scavenge(fs disk.FS) (*Scavenger, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	s := &Scavenger{fs: &judgedFS{FS: fs}}
	for _, prefix := range []string{segmentPrefix, asidePrefix} {
		for _, number := range numbersIn(names, prefix) {
			file := scavenged{name: numberedName(prefix, number)}
			err := s.fs.patiently(func() (bool, error) {
				err := disk.WithFile(s.fs, file.name, func(f disk.File, size int64) (err error) {
					file.header, err = readHeader(f, size, anySequence)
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
				e := &raftpb.Entry{Index: new(frame.mark.Index), Term: new(frame.mark.Term), Data: frame.data}
				e.Type = raftpb.EntryType(frame.kind - kindEntry).Enum()
				found = append(found, Found{e, frame.mark})
			}
		}
		return err
	})
	return found, err
}

// Start is the place before the oldest file that has a good header.
func (s *Scavenger) Start() (start record.Mark, found bool) {
	if len(s.files) == 0 {
		return start, false
	}
	return s.files[0].previous, true
}
