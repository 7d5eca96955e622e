package outbox

import (
	"errors"
	"io/fs"
	"math"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

const (
	// diskReserve is left free, so that the store can still record commits and write checkpoints.
	diskReserve = 256 << 20
	// stepRows is how many rows one step of a long job looks at.
	stepRows = 512
	// fullRetryMS is the hint that comes with Full.
	fullRetryMS = 1000
)

func (o *Outbox) measureDisk() {
	free, err := o.folder.Free()
	if err != nil { // not every file system tells
		free = math.MaxInt64
	}
	o.diskFree.Store(uint64(free))
}

// fileSizes is what the store's files take. That can be far more than its rows count, since
// one payload that is kept holds on to a whole journal, with all that was cancelled in it.
type fileSizes struct {
	// journal is both copies of the present one, and closed is all the rest.
	journal, closed atomic.Int64
	// known is only for checkpoints. A closed file does not change.
	known map[string]int64
}

// measureFiles is for the end of the checkpoint that began a journal.
func (s *store) measureFiles(names map[string]bool, journal uint32) error {
	sizes, total, open := make(map[string]int64, len(names)), int64(0), mirror.Names(journalName(journal))
	for name := range names {
		if name == open[0] || name == open[1] || name == syncPointName(journal) {
			continue
		}
		size, known := s.files.known[name]
		if !known {
			err := disk.WithFile(s.folder, name, func(_ disk.File, bytes int64) error { size = bytes; return nil })
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			s.progress.Add(1)
		}
		sizes[name], total = size, total+size
	}
	s.files.known = sizes
	s.files.closed.Store(total)
	return nil
}

// outgrows keeps an eighth of twice the limit for commits and checkpoints. Any store needs a few journals.
func (s *store) outgrows(limit, files int64) bool {
	return files/7*4 > limit && files > 4*s.journalBytes
}

// checkRoom returns Full unless so many more bytes fit.
func (o *Outbox) checkRoom(held *summary, bytes int64) error {
	var full *api.Error
	files := o.store.files.closed.Load() + o.store.files.journal.Load()
	switch free := o.diskFree.Load(); {
	case held.Bytes+bytes > o.cfg.MaxBytes:
		full = api.Errorf(Full, "the outbox has reached its limit of %s, with %d transfers waiting and %d others remembered; prune it, or raise the limit",
			humanize.IBytes(uint64(o.cfg.MaxBytes)), held.Waiting, held.rows()-held.Waiting)
	case o.store.outgrows(o.cfg.MaxBytes, files+2*bytes):
		full = api.Errorf(Full, "the outbox's files take %s, which is nearly twice its limit of %s; they shrink as payloads are moved or expire and references are pruned, or raise the limit",
			humanize.IBytes(uint64(files)), humanize.IBytes(uint64(o.cfg.MaxBytes)))
	case free < diskReserve:
		full = api.Errorf(Full, "the outbox's disk has %s free, and it needs %s to spare", humanize.IBytes(free), humanize.IBytes(diskReserve))
	default:
		return nil
	}
	full.RetryAfterMS = fullRetryMS
	return full
}
