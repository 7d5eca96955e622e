package logstore

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxCached is how many closed segments have an open file and slots in memory.
// It leaves room for every other validator to be catching up from its own place.
const maxCached = 32

// ErrUnrepairable reports a closed segment that has lost both its index and some
// frame header, so that its entries cannot be located. The next Open is suspect.
var ErrUnrepairable = errors.New("damaged beyond repair in place")

// sharedFile is closed when its segment and the last reader have released it.
type sharedFile struct {
	disk.File
	holders atomic.Int32
}

func share(f disk.File) *sharedFile { return (&sharedFile{File: f}).hold() }

func (f *sharedFile) hold() *sharedFile {
	f.holders.Add(1)
	return f
}

func (f *sharedFile) release() error {
	if f.holders.Add(-1) > 0 {
		return nil
	}
	return f.Close()
}

// releaseAll is called without mu: to close a removed file frees its blocks, which takes time.
func releaseAll(files []*sharedFile) (err error) {
	for _, f := range files {
		err = errors.Join(err, f.release())
	}
	return err
}

// touch makes a closed segment the most recently used, and returns the files of
// any that this evicts. The caller holds mu.
func (l *Log) touch(s *segment) []*sharedFile {
	if i := slices.Index(l.cache, s); i >= 0 {
		l.cache = slices.Delete(l.cache, i, i+1)
	}
	l.cache = append(l.cache, s)
	if len(l.cache) <= maxCached {
		return nil
	}
	return l.unload(l.cache[0])
}

// unload takes segments out of the cache and returns their files. The caller holds mu.
func (l *Log) unload(segments ...*segment) (files []*sharedFile) {
	for _, s := range segments {
		if s.file != nil {
			files = append(files, s.file)
			s.file, s.slots = nil, nil
		}
	}
	l.cache = slices.DeleteFunc(l.cache, func(s *segment) bool { return s.file == nil })
	return files
}

// withSegment calls use, under mu, on the segment that find returns, once that
// has its file and slots. find also runs under mu, and again after any wait.
func (l *Log) withSegment(find func() (*segment, error), use func(*segment)) error {
	for {
		l.mu.Lock()
		s, err := find()
		if errors.Is(l.failure, ErrClosed) {
			err = ErrClosed
		}
		if err != nil {
			l.mu.Unlock()
			return err
		}
		if s.file != nil {
			if !s.closed.IsZero() {
				l.touch(s) // It is in the cache already, so nothing is evicted.
			}
			use(s)
			l.mu.Unlock()
			return nil
		}
		l.mu.Unlock()
		if err := l.load(s); err != nil {
			return err
		}
	}
}

// load brings a closed segment into the cache, unless it leaves the log meanwhile.
func (l *Log) load(s *segment) error {
	s.loading.Lock()
	defer s.loading.Unlock()
	l.mu.Lock()
	loaded, final := s.file != nil, s.final
	l.mu.Unlock()
	if loaded {
		return nil
	}
	file, found, err := l.openClosed(&s.header, final)

	var unwanted []*sharedFile
	l.mu.Lock()
	switch gone := s.removed || errors.Is(l.failure, ErrClosed); {
	case err != nil && gone:
		err = nil
	case err != nil:
		err = fmt.Errorf("read %s: %w", s.name(), err)
	case gone:
		unwanted = append(unwanted, share(file.File))
	default:
		s.file, s.slots = share(file.File), found.slots[:min(s.count(), found.count())]
		l.setBytes(s, file.size)
		unwanted = l.touch(s)
	}
	l.mu.Unlock()
	return errors.Join(err, releaseAll(unwanted))
}

// openClosed opens a closed segment and reads its contents, slots included.
func (l *Log) openClosed(h *header, final record.Mark) (*closedFile, contents, error) {
	opened, err := l.fs.Open(h.name())
	if err != nil {
		return nil, contents{}, err
	}
	file := &closedFile{File: opened, header: h, final: final}
	var found contents
	if file.size, err = opened.Size(); err == nil {
		found, err = file.readFooter()
	}
	if errors.Is(err, errUnreadable) {
		found, err = l.rebuild(file)
	}
	if err != nil {
		return nil, contents{}, errors.Join(err, opened.Close())
	}
	return file, found, nil
}

// rebuild scans a segment whose footer is damaged, and stores what it learns.
func (l *Log) rebuild(file *closedFile) (contents, error) {
	found, err := file.readFrames()
	mayWrite := l.writable() == nil
	switch {
	case errors.Is(err, errUnreadable) && mayWrite:
		err = errors.Join(ErrUnrepairable, file.spoilFooter())
	case errors.Is(err, errUnreadable):
		err = ErrUnrepairable
	case err == nil && mayWrite:
		file.rewriteFooter(&found)
	}
	return found, err
}
