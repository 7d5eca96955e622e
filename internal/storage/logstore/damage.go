package logstore

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// maxDamaged bounds the list of damaged entries, which keeps the lowest.
// Reads and Scrub find the others again.
const maxDamaged = 1024

// DamageError reports an entry that fails its checksum or cannot be read. Repair mends it.
type DamageError struct{ Index, Term uint64 }

func (e *DamageError) Error() string {
	return fmt.Sprintf("log entry %d of term %d is damaged", e.Index, e.Term)
}

// Damaged returns the entries that Open, reads and Scrub have found damaged, by index.
func (l *Log) Damaged() []record.Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.damaged)
}

// GiveUp stops listing damage through an index, which a trim has passed. Reads still fail at it.
func (l *Log) GiveUp(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.givenUp, l.damaged = index, l.damaged[len(marksThrough(l.damaged, index)):]
}

// IsGone reports whether a read failed because its entry was trimmed or given up. Any other failure may pass.
func (l *Log) IsGone(err error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	damage, damaged := errors.AsType[*DamageError](err)
	return errors.Is(err, ErrTrimmed) || damaged && damage.Index <= l.givenUp
}

// noteDamage lists an entry as damaged, and returns the error for its reader.
// If the entry was replaced during the read, its successor gets a needless Repair.
func (l *Log) noteDamage(index uint64) error {
	var mark record.Mark
	err := l.withEntry(index, func(s *segment) {
		mark = s.markAt(index)
		if i := len(marksThrough(l.damaged, index)); index > l.givenUp && (i == 0 || l.damaged[i-1].Index != index) {
			l.damaged = slices.Insert(l.damaged, i, mark)
			l.damaged = l.damaged[:min(len(l.damaged), maxDamaged)]
		}
	})
	if err != nil {
		return err
	}
	return &DamageError{Index: index, Term: mark.Term}
}

// Repair durably writes a peer's copy of an entry over the log's own. The two
// must have the same index and term. To repair an entry that is whole does no harm.
func (l *Log) Repair(e *raftpb.Entry) error {
	// Two syncs of one file must not overlap: only one of them might hear of a failure.
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.writable(); err != nil {
		return err
	}
	if err := l.repair(e); err != nil {
		return fmt.Errorf("repair entry %d of term %d: %w", e.GetIndex(), e.GetTerm(), err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.damaged = slices.DeleteFunc(l.damaged, func(m record.Mark) bool { return m.Index == e.GetIndex() })
	return nil
}

func (l *Log) repair(e *raftpb.Entry) error {
	mark, err := l.MarkAt(e.GetIndex())
	if err != nil {
		return err
	}
	if mark.Term != e.GetTerm() {
		return fmt.Errorf("the log's entry is of term %d", mark.Term)
	}
	run, err := l.stretchFrom(mark.Index, mark.Index+1, 0)
	if err != nil {
		return err
	}
	return errors.Join(l.overwrite(&run, e, mark.Position), run.file.release())
}

// overwrite replaces the one frame of run.
func (l *Log) overwrite(run *stretch, e *raftpb.Entry, position uint64) error {
	var stored []byte
	var bad []int64
	// To write a bad block takes its other entries too, and an archive may hold their only copy.
	err := l.judged().patiently(func() (loss bool, err error) {
		stored, bad, err = run.readEnds()
		return l.options.Archive, err
	})
	if err != nil {
		return err
	}
	mended := entryFrame(e, position)
	old, headerGood := parseFrame(stored, run.seed, run.offset())
	if headerGood {
		// Only bytes that are bad already may change, in case this write is torn.
		mended.synced = old.synced
	}
	p := mended.encode(nil, run.seed, run.offset())
	d, err := record.Describe(e)
	if err != nil || int64(len(p)) != run.bytes() || (d.Kind == record.KindBatch && d.Last() != position) ||
		(headerGood && (old.kind != mended.kind || old.dataSum != mended.dataSum)) {
		return errors.New("the copy differs from what was stored")
	}
	// A bad block loses its state frames, which only a closed segment can do without.
	if len(bad) > 0 && run.sequence == l.writer.segment.sequence {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	p, offset := run.widen(p, bad)
	if _, err := run.file.WriteAt(p, offset); err != nil {
		return err
	}
	if run.sequence != l.writer.segment.sequence {
		return l.mendClosed(run.sequence)
	}
	return l.mustHold(run.file.Sync())
}
