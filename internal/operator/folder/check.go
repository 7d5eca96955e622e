package folder

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/logstore"
)

// ErrGone is how a Source says that it no longer holds an entry.
var ErrGone = errors.New("the cluster has trimmed it")

// Checks is how far a backup has come in reading itself back, a part in each run.
type Checks struct {
	// Retained and Trimmed are the next entries to check, among those that the cluster
	// still holds and those that it does not. Each has its own lap, so that a long
	// history does not delay the check of what can still be mended.
	Retained uint64 `json:"retained,omitempty"`
	Trimmed  uint64 `json:"trimmed,omitempty"`
	// IDBytes is saved up until it covers the ID index, which is read all at once.
	IDBytes int64 `json:"id_bytes,omitempty"`
	// Unmended is a damaged entry that every run must meet again, or zero.
	Unmended uint64 `json:"unmended,omitempty"`
	// Mending is an entry whose mend is not known to be synced, or zero. After a failed
	// sync Linux reads back what it will never write, so no check would find that out.
	Mending uint64 `json:"mending,omitempty"`
}

// Findings is what a check of the log came upon.
type Findings struct {
	Repaired int
	// Unmended names the first damaged entries that the source no longer holds.
	Unmended []string
}

var errBudgetSpent = errors.New("the budget is spent")

// CheckIDs leaves damaged IDs marked, for the next FillIDs.
func (f *Folder) CheckIDs(budgetBytes int64, progress *Progress) error {
	saved := &f.Label.Checks.IDBytes
	if f.index == nil {
		return nil
	}
	if f.index.Stats().Bytes-*saved > budgetBytes {
		*saved += budgetBytes
		return nil
	}
	*saved = 0
	return f.findDamagedIDs(progress)
}

// CheckLog reads on from where it last stopped, and replaces damaged entries by the
// source's. Each of the two laps gets the budget. The caller saves the label.
func (f *Folder) CheckLog(ctx context.Context, source Source, budgetBytes int64, progress *Progress) (Findings, error) {
	c := &logCheck{Folder: f, source: source, progress: progress, seen: map[uint64]bool{}}
	checks, base, last := &f.Label.Checks, f.Log.Base().Index, f.Log.Last().Index
	trim := min(max(f.cluster().Trim.GetIndex(), base), last)
	if unsure := checks.Mending; unsure > base && unsure <= last {
		if err := c.mend(ctx, unsure); err != nil {
			return c.Findings, err
		}
	}
	if known := checks.Unmended; known > base && known <= last {
		if _, err := c.read(ctx, known, known, budgetBytes); err != nil {
			return c.Findings, err
		}
	}
	if err := c.lap(ctx, &checks.Retained, trim+1, last, budgetBytes); err != nil {
		return c.Findings, err
	}
	if err := c.lap(ctx, &checks.Trimmed, base+1, trim, budgetBytes); err != nil {
		return c.Findings, err
	}
	checks.Unmended, checks.Mending = c.firstUnmended, 0
	return c.Findings, nil
}

type logCheck struct {
	*Folder
	Findings
	source        Source
	progress      *Progress
	firstUnmended uint64
	seen          map[uint64]bool // the entries that Unmended names
}

// lap reads from next through last, and then from first, until it is back or the budget is spent.
func (c *logCheck) lap(ctx context.Context, next *uint64, first, last uint64, budgetBytes int64) error {
	start := min(max(*next, first), last+1)
	for _, part := range [][2]uint64{{start, last}, {first, start - 1}} {
		stop, err := c.read(ctx, part[0], part[1], budgetBytes)
		if *next, budgetBytes = stop.next, stop.budgetBytes; err != nil || budgetBytes <= 0 {
			return err
		}
	}
	return nil
}

// pause is where a read stopped, and with how much of its budget left.
type pause struct {
	next        uint64
	budgetBytes int64
}

func (c *logCheck) read(ctx context.Context, from, through uint64, budgetBytes int64) (pause, error) {
	at, report := pause{from, budgetBytes}, c.reporter(c.progress)
	err := c.walkThrough(ctx, from, through, func(entries []*raftpb.Entry) error {
		for _, e := range entries {
			if at = (pause{e.GetIndex() + 1, at.budgetBytes - int64(len(e.Data))}); at.budgetBytes <= 0 {
				return errBudgetSpent
			}
		}
		return report(entries)
	}, func(index uint64) error {
		at.next = index + 1
		return c.mend(ctx, index)
	})
	if err == nil || errors.Is(err, errBudgetSpent) {
		err = c.Log.MendFiles(from, at.next-1)
	}
	return at, err
}

func (c *logCheck) mend(ctx context.Context, index uint64) error {
	entries, err := c.Log.Entries(index, index+1, 0) // an earlier mend may still be in the cache
	if err != nil {
		entries, err = c.source.Entries(ctx, index)
	}
	if err == nil {
		c.Label.Checks.Mending = index
		err = c.Label.Write(c.dir)
	}
	if err == nil {
		err = c.Log.Repair(entries[0])
	}
	switch {
	case err == nil:
		c.Repaired++
	case !errors.Is(err, ErrGone):
		return fmt.Errorf("%s is damaged, and was not repaired: %w", c.describeEntry(index), err)
	case !c.seen[index] && len(c.seen) < maxListedProblems:
		if c.seen[index] = true; c.firstUnmended == 0 {
			c.firstUnmended = index
		}
		c.Unmended = append(c.Unmended, c.describeEntry(index))
	}
	return nil
}

// Broken says why a backup's log ends too early, or has lost a file, if it does.
func (f *Folder) Broken() error {
	if reached, last := f.Snapshot.Checkpoint.GetIndex(), f.Log.Last().Index; reached > last {
		return errors.Join(f.Lost(), fmt.Errorf("the backup once reached entry %d, but now ends at entry %d", reached, last))
	}
	return f.Lost()
}

// NeedsMending is Broken, but also counts the loss of a newest file that held no entry.
// The file before it would otherwise grow past the end that it has in the backup's copies.
func (f *Folder) NeedsMending() error {
	if err := f.Broken(); err != nil || f.Log.NewestFile() >= f.Label.NewestFile {
		return err
	}
	return fmt.Errorf("the backup's log once reached file %d, but now ends with file %d", f.Label.NewestFile, f.Log.NewestFile())
}

// Copied reports that the folder's files were copied from another, or that a broken backup has nothing left to show otherwise.
func (f *Folder) Copied() (bool, error) {
	if f.NeedsMending() == nil || f.Label.Finished.IsZero() {
		return f.found.OnlyMoved, nil
	}
	here, err := logstore.BornHere(f.dir)
	return !here, err
}

// Damaged reports whether any read since the folder was opened has met damage that is not mended.
func (f *Folder) Damaged() bool {
	return len(f.Log.Damaged()) > 0 || f.Label.Checks.Mending != 0 || f.index != nil && (f.index.Damaged() || f.checkSealed() != nil)
}

// ClearBroken ends the suspicion on a backup whose log has been fetched again.
func (f *Folder) ClearBroken() error {
	if f.found.Suspect == "" {
		return nil
	}
	// A backup has no identity, but the log store asks for a new one.
	if err := f.Log.Append(nil, logstore.State{Counter: f.found.State.Counter, Local: []byte{}}); err != nil {
		return err
	}
	if err := f.Log.Sync(); err != nil {
		return err
	}
	if err := f.Log.DropAside(); err != nil {
		return err
	}
	f.found.Suspect = ""
	return f.Log.ClearSuspect()
}
