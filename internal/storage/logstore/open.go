package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// Recovery is what Open found.
type Recovery struct {
	// Fresh means that the folder has never held an entry or a state.
	Fresh bool
	State State
	// Suspect, unless empty, says why the folder may have forgotten something.
	// State.Counter is then the highest of which there is any trace, and
	// State.Commit is no more than Last. Every Open says so until ClearSuspect.
	Suspect string
	// OnlyMoved means that Suspect has no cause but the birth time, as in any
	// good backup. Vouch would clear it.
	OnlyMoved bool
	// TailCut means that the log ended in rubbish, which may have been a synced
	// append. It is cut off. Every Open says so until ClearTailCut.
	TailCut bool
	// Trimmed is the highest index that TrimAndNote has noted, or zero.
	Trimmed uint64
	// LostStart, unless empty, says why an Archive starts later than it once did.
	LostStart string
	// UnknownStart means that an Archive has been trimmed, and no file says how far.
	UnknownStart bool
}

// Open recovers the log in a folder, or starts one. All that it returns is durable.
//
// It fails only if the disk does, beyond a few bad sectors, or with ErrNewerFormat. Of any other
// folder it keeps the longest good prefix, and sets the other segments aside.
func Open(fs disk.FS, o Options) (*Log, Recovery, error) {
	l, found, err := inspect(fs, o, false)
	if err != nil {
		return nil, Recovery{}, err
	}
	if err := l.mend(found); err != nil {
		l.failure = err
		return nil, Recovery{}, errors.Join(fmt.Errorf("open the log: %w", err), l.Close())
	}
	if cause := found.found.Cause; cause != "" && cause != overwritten {
		l.mends.Add(1)
	}
	return l, found.recovery(), nil
}

// OpenReadOnly is Open for verifying a folder or a backup: it changes nothing,
// and every write fails. One Scrub(math.MaxInt) then checks every entry.
func OpenReadOnly(fs disk.FS, o Options) (*Log, Recovery, error) {
	return openReadOnly(fs, o, true)
}

// Preview is OpenReadOnly, but finds the log that Open would. That goes by the newest
// file's last waypoint, and so keeps the entries after a bad frame that comes before it.
func Preview(fs disk.FS, o Options) (*Log, Recovery, error) {
	return openReadOnly(fs, o, false)
}

func openReadOnly(fs disk.FS, o Options, wholeTail bool) (*Log, Recovery, error) {
	l, found, err := inspect(fs, o, wholeTail)
	if err != nil {
		return nil, Recovery{}, err
	}
	l.failure = ErrReadOnly
	return l, found.recovery(), nil
}

// inspect returns a log that can read what the folder holds.
func inspect(folder disk.FS, o Options, wholeTail bool) (*Log, *survey, error) {
	o, err := o.withDefaults()
	if err != nil {
		return nil, nil, err
	}
	strideBytes := o.strideBytes()
	if wholeTail {
		strideBytes = math.MaxInt64
	}
	fs := &judgedFS{FS: folder}
	found, err := surveyPatiently(fs, strideBytes, o.Archive)
	if err != nil {
		return nil, nil, fmt.Errorf("open the log: %w", err)
	}
	if !o.Archive {
		found.judgeTail(o.SectorBytes)
	}
	suspicion := found.suspicion()
	if suspicion.any() {
		found.state.Commit = min(found.state.Commit, found.tail.last.Index)
	}
	l := &Log{
		fs: fs, options: o,
		writer:    writer{state: found.state},
		counter:   numberFile{prefix: counterPrefix},
		first:     numberFile{prefix: firstPrefix},
		trimmed:   numberFile{prefix: trimmedPrefix},
		segments:  found.chain,
		trimBelow: math.MaxUint64,
		damaged:   found.tail.damaged,
		suspect:   suspicion.any(),
	}
	for _, s := range l.segments {
		l.bytes += s.bytes
	}
	if len(l.segments) == 0 {
		l.segments = []*segment{{}} // It holds nothing, so nothing reads its file.
	}
	return l, found, nil
}

func (s *survey) recovery() Recovery {
	suspicion := s.suspicion()
	state := s.state
	state.Local = bytes.Clone(state.Local)
	blank := state.Term|state.Vote|state.Commit|state.Counter == 0 && state.Local == nil
	return Recovery{
		Fresh:        !suspicion.any() && blank && s.tail.last == record.Mark{},
		State:        state,
		Suspect:      suspicion.String(),
		OnlyMoved:    suspicion.Moved && suspicion.Cause == "",
		TailCut:      s.garbled || slices.Contains(s.names, tailCutName),
		Trimmed:      slices.Max(append(numbersIn(s.names, trimmedPrefix), 0)),
		LostStart:    s.lostStart,
		UnknownStart: s.archive && len(s.firsts) == 0 && len(s.chain) > 0 && !s.chain[0].restarts,
	}
}

// mend makes the folder agree with the survey. A crash may strike at any step,
// so a suspicion is stored before any sign of it is removed.
func (l *Log) mend(found *survey) error {
	if found.found.any() {
		if err := found.suspicion().write(l.fs); err != nil {
			return err
		}
	}
	if found.garbled {
		if err := l.storeTailCut(); err != nil {
			return err
		}
	}
	if err := l.clearAway(found); err != nil {
		return err
	}
	if l.options.Archive {
		slices.Reverse(found.firsts) // so that the earliest start is the one to stay
	}
	if err := errors.Join(l.counter.adopt(l.fs, found.counters), l.first.adopt(l.fs, found.firsts),
		l.trimmed.adopt(l.fs, numbersIn(found.names, trimmedPrefix))); err != nil {
		return err
	}
	if len(found.chain) == 0 {
		l.segments = nil
		return l.restart(1, record.Mark{})
	}
	if err := l.removeBefore(found.chain[0].sequence, found.obsolete); err != nil {
		return err
	}
	if found.pruning() {
		if err := l.endPrune(); err != nil {
			return err
		}
	}
	if err := l.resume(found); err != nil {
		return err
	}
	for _, s := range found.footerless {
		if err := l.load(s); err != nil { // Loading writes its footer again.
			return err
		}
	}
	return nil
}

// clearAway removes an unpublished segment, and renames the unusable ones.
func (l *Log) clearAway(found *survey) error {
	if slices.Contains(found.names, unpublishedName) {
		if err := l.fs.Remove(unpublishedName); err != nil {
			return err
		}
	}
	aside := found.unusable
	if found.found.any() || len(found.chain) == 0 {
		// In such a folder even the record of a trim is not to be trusted.
		aside, found.obsolete = slices.Concat(found.obsolete, aside), nil
	}
	if len(aside) == 0 {
		return nil
	}
	next := uint64(1)
	if taken := numbersIn(found.names, asidePrefix); len(taken) > 0 {
		next = taken[len(taken)-1] + 1
	}
	for i, sequence := range aside {
		if err := l.fs.Rename(segmentName(sequence), numberedName(asidePrefix, next+uint64(i))); err != nil {
			return err
		}
	}
	return l.fs.SyncDir()
}

// resume makes the tail durable, and points the writer at its end.
func (l *Log) resume(found *survey) error {
	w, t := &l.writer, &found.tail
	w.segment, w.published = l.active(), true
	file := w.segment.file
	// After a failed sync, Linux keeps pages that read back well but are not on
	// the disk, and that no later sync would write.
	if _, err := file.WriteAt(t.unproven(), min(t.proven, t.end)); err != nil {
		return err
	}
	// What follows the prefix is a torn tail. After a loss it may be more, so there it stays, and the log goes on
	// in a new segment. After a mere move it must go: with a footer behind it, it would no longer look torn.
	if found.found.Cause == "" && w.segment.bytes > t.end {
		if err := file.Truncate(t.end); err != nil {
			return err
		}
		l.setBytes(w.segment, t.end)
	}
	if last := blockOf(w.segment.bytes - 1); slices.Contains(t.bad, last) && last >= t.end {
		// Nothing can be appended to a bad block.
		if _, err := file.WriteAt(make([]byte, blockBytes), last); err != nil {
			return err
		}
		l.setBytes(w.segment, last+blockBytes)
	}
	w.end = w.segment.bytes
	if err := l.sync(); err != nil || !found.found.any() {
		return err
	}
	return l.rotate()
}
