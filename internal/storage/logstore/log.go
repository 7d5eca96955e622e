// Package logstore is the segmented, checksummed log that is both the Raft log
// and what readers read. docs/format-log.md describes its files.
//
// It keeps these promises:
//
//  1. An Append is atomic. After a crash the log is as some Append left it, no
//     earlier than the last that was synced.
//  2. Synced frames are never truncated. A later frame overrides a suffix, so
//     a crash cannot take the term, the vote or the counter back.
//  3. No read returns bytes that fail their checksum. A bad sector counts as such.
//  4. A folder that shows any sign of having forgotten something opens as
//     suspect, and stays so until the caller has taken a new identity.
//  5. A last append that is bad in a way that no tear explains is such a sign. If no
//     frame of it is left, the tail counts as cut, until the caller has its entries again.
//
// It has no goroutines, timers or randomness of its own. One goroutine, the
// writer, calls Append, Sync, Prove, Rotate and Reset. Any goroutine may call
// the rest at the same time; of those only Repair, MendFlaw and Close wait for the writer.
package logstore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// DefaultSegmentBytes is what a zero Options.SegmentBytes means.
	DefaultSegmentBytes = 64 << 20
	// MaxSegmentBytes is the largest Options.SegmentBytes.
	MaxSegmentBytes = 1 << 30
	// MaxLocalBytes is the size of the largest State.Local.
	MaxLocalBytes = 1 << 20

	// maxFrameOffset is as far as appends can take a segment between syncs.
	maxFrameOffset = 1<<31 - 1
)

var (
	// ErrTrimmed reports an index or position at or below Base.
	ErrTrimmed = errors.New("trimmed from the log")
	// ErrBeyondEnd reports an index or position above Last.
	ErrBeyondEnd = errors.New("beyond the end of the log")
	// ErrNewerFormat reports a folder that a later version wrote.
	ErrNewerFormat = errors.New("the log is in a newer format than this version can read")
	// ErrReadOnly reports a write to a log from OpenReadOnly.
	ErrReadOnly = errors.New("the log is open for reading only")
	// ErrClosed reports use of a closed log.
	ErrClosed = errors.New("the log is closed")
)

// Options are the settings of one run. All may change between runs.
type Options struct {
	// SegmentBytes is the size at which a Sync closes the active segment.
	SegmentBytes int64
	// Salt goes into the checksums of new segments. It must be unknown to
	// clients, so that no payload can pass for a frame.
	Salt uint64
	// SectorBytes is the least that a power cut keeps from being written.
	SectorBytes int64
	// Now dates segments. The default is time.Now.
	Now func() time.Time
	// Archive is for a backup. Its folder may be the sum of many copies of it, and so
	// name several starts. What is missing before the last goes in Recovery.LostStart.
	Archive bool
}

func (o Options) withDefaults() (Options, error) {
	if o.SegmentBytes < 0 || o.SegmentBytes > MaxSegmentBytes {
		return o, fmt.Errorf("segment size %d is outside 1 to %d bytes", o.SegmentBytes, MaxSegmentBytes)
	}
	if o.SegmentBytes == 0 {
		o.SegmentBytes = DefaultSegmentBytes
	}
	if o.SectorBytes == 0 {
		o.SectorBytes = DefaultSectorBytes
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	return o, nil
}

// State is what a validator stores beside its entries.
type State struct {
	Term, Vote, Commit uint64
	// Counter never goes back. See Announce.
	Counter uint64
	// Local is a small blob of the caller's. In Append, nil leaves it unchanged.
	Local []byte
}

// SegmentInfo describes one segment, for retention by size and age.
type SegmentInfo struct {
	// Last is what Base becomes if this segment is trimmed.
	Last  record.Mark
	Bytes int64
	// Closed is zero for a segment that cannot be trimmed yet.
	Closed time.Time
	// Committed is the State's Commit at the time when it was closed, or zero if that is lost.
	Committed uint64
}

// segment is one file of the log.
type segment struct {
	header // never changes
	// openingCommit is the Commit of the state that it starts with, or zero if that is damaged.
	openingCommit uint64

	// loading is held while the segment is brought into the cache.
	loading sync.Mutex

	// The rest is guarded by Log.mu.

	// contents leaves out the entries that later segments override.
	contents
	// final is the log's last entry at the time when the segment was closed.
	final  record.Mark
	closed time.Time
	// closingCommit is the successor's openingCommit.
	closingCommit uint64
	bytes         int64
	// file is nil, and so are the slots, while the segment is out of the cache.
	file    *sharedFile
	removed bool
}

// Log is an open log. Locks are taken in the order of its fields.
type Log struct {
	fs      disk.FS
	options Options

	writing sync.Mutex
	writer  writer
	// Sync lends the writer to AppendDuringSync, while it waits for the disk.
	lending sync.Mutex
	lent    bool

	announcing sync.Mutex
	counter    numberFile

	// trimming is held while segments are removed, and guards first, trimmed and leftovers.
	trimming sync.Mutex
	first    numberFile
	trimmed  numberFile
	// leftovers are the segments that have left the log, but whose files could not be removed yet.
	leftovers []uint64

	// mu is never held across a read, a write or a sync.
	mu sync.Mutex
	// segments is never empty. Each one's before is the previous one's last.
	segments []*segment
	bytes    int64
	cache    []*segment // closed segments with an open file, least recently used first
	// overrides counts the times that entries were replaced, so that a read
	// across segments can notice.
	overrides uint64
	// trimBelow is the lowest index that an unsynced override kept. A crash
	// would bring back what followed it, so a segment that ends there must stay.
	trimBelow uint64
	damaged   []record.Mark // by index
	givenUp   uint64
	mends     atomic.Uint64
	flawed    uint64 // the sequence of a segment that awaits MendFlaw, or zero
	// suspect is whether the folder holds a suspicion, and renewed whether a
	// new State.Local has been synced since Open.
	suspect, renewed bool
	syncedCounter    uint64
	// failure is why nothing more may be written.
	failure error
}

func (l *Log) active() *segment { return l.segments[len(l.segments)-1] }

// Base is the place just before the first entry. It is zero until a trim or a Reset.
func (l *Log) Base() record.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments[0].before
}

// Last is the last entry appended, synced or not. With no entries it is Base.
func (l *Log) Last() record.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.active().last
}

// Terms returns the first entry above Base of each term, in order.
func (l *Log) Terms() []record.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	var terms []record.Mark
	for _, s := range l.segments {
		for _, start := range s.terms {
			terms = extendTerms(terms, start)
		}
	}
	return terms
}

// Segments describes the segments, oldest first.
func (l *Log) Segments() []SegmentInfo {
	l.mu.Lock()
	defer l.mu.Unlock()
	infos := make([]SegmentInfo, len(l.segments))
	for i, s := range l.segments {
		infos[i] = SegmentInfo{Last: s.last, Bytes: s.bytes, Closed: s.closed, Committed: s.closingCommit}
	}
	return infos
}

// Bytes is the total size of the segments.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// setBytes records the size of a segment's file. The caller holds mu.
func (l *Log) setBytes(s *segment, bytes int64) {
	if !s.removed {
		l.bytes += bytes - s.bytes
	}
	s.bytes = bytes
}

func (l *Log) writable() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

// mustHold passes on the result of an operation whose failure leaves the disk
// in an unknown state, such as a sync. If it failed, so does every later write.
func (l *Log) mustHold(err error) error {
	if err == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		// The cause is not wrapped. Were it ENOSPC, callers would wait for space.
		l.failure = errors.New("the log takes no more writes until it is reopened: " + err.Error())
	}
	return l.failure
}

// Close syncs the log, unless it has failed, and closes its files.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var err error
	if l.writable() == nil {
		err = l.finish()
	}
	l.trimming.Lock()
	defer l.trimming.Unlock()
	l.mu.Lock()
	l.failure = ErrClosed
	files := l.unload(l.segments...)
	l.mu.Unlock()
	return errors.Join(err, releaseAll(files))
}
