package ids

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/storage/disk"
)

// File names are a prefix and the first and last position. A run takes its
// final name only once it is whole and synced.
const (
	filePrefix   = "ids-"
	sealedPrefix = filePrefix + "sealed"
	coarsePrefix = filePrefix + "derived"
	// Release 0.1.0 passes over these names when it opens a folder, but removes them with its own.
	derivedPrefix   = coarsePrefix + "-exact"
	outlinePrefix   = coarsePrefix + "-outline"
	tombstonePrefix = filePrefix + "tombstone"
	// A run that was made ahead of its trim is derived data until it is put to use.
	stagedPrefix   = coarsePrefix + "-ahead"
	incomingPrefix = filePrefix + "incoming"
	tempSuffix     = ".tmp"
)

func (e extent) nameWith(prefix string) string {
	return fmt.Sprintf("%s-%016d-%016d", prefix, e.first, e.last)
}

var prefixes = map[kind]string{sealed: sealedPrefix, tombstone: tombstonePrefix, derived: derivedPrefix, outline: outlinePrefix, coarse: coarsePrefix}

func (s shape) fileName() string { return s.nameWith(prefixes[s.kind]) }

func parseRunName(name string) (shape, bool) {
	for k, prefix := range prefixes {
		if s, ok := parseName(name, prefix, k); ok {
			return s, true
		}
	}
	return shape{}, false
}

func parseName(name, prefix string, k kind) (s shape, ok bool) {
	s.kind = k
	_, err := fmt.Sscanf(name, prefix+"-%d-%d", &s.first, &s.last)
	return s, err == nil && s.valid() && name == s.nameWith(prefix)
}

// RemoveDerived durably deletes the runs that the log can rebuild. No Index may be at work.
func RemoveDerived(fs disk.FS) error { return removeFiles(fs, coarsePrefix) }

// RemoveTops durably deletes the saved tops, which only speed up a start. No Index may be at work.
func RemoveTops(fs disk.FS) error { return removeFiles(fs, topsName) }

// RemoveAll durably deletes the whole index. No Index may be at work.
func RemoveAll(fs disk.FS) error { return removeFiles(fs, filePrefix) }

func removeFiles(fs disk.FS, prefix string) error {
	err := disk.RemoveMatching(fs, func(name string) bool { return strings.HasPrefix(name, prefix) })
	return errors.Join(err, fs.SyncDir())
}

// readFolder makes the longest tiling that the files allow.
func (x *Index) readFolder() (*view, error) {
	names, err := x.fs.List()
	if err != nil {
		return nil, err
	}
	v := &view{}
	var runs []*run
	var unreadable []shape
	for _, name := range names {
		if !strings.HasPrefix(name, filePrefix) {
			continue
		}
		s, ok := parseRunName(name)
		if !ok {
			x.noteUnfinished(v, name)
			continue
		}
		switch r, err := x.readRun(s); {
		case err == nil:
			runs = append(runs, r)
		case errors.Is(err, ErrDamaged):
			unreadable = append(unreadable, s)
		default:
			return nil, err
		}
	}
	v.tiling, x.passedOver = tilingOf(runs), len(unreadable) > 0
	for _, r := range runs {
		if !v.tiling.hasFile(r.name) {
			v.garbage = append(v.garbage, r.name)
		}
	}
	for _, s := range unreadable {
		// Primary data, even unreadable, is kept until something has replaced it.
		if !s.kind.primary() || v.tiling.seals(s.extent) {
			v.garbage = append(v.garbage, s.fileName())
		}
	}
	// A forced recovery goes by the tiling to see whether the index is ahead of the log.
	x.worker.ahead.staged = slices.DeleteFunc(x.worker.ahead.staged, func(s shape) bool {
		if s.last > v.tiling.end() {
			v.garbage = append(v.garbage, s.stagedName())
		}
		return s.last > v.tiling.end()
	})
	if len(runs) == 0 {
		return v, nil
	}
	// A crash may have come between a run's renaming and the sync of its name.
	return v, x.fs.SyncDir()
}

// noteUnfinished keeps the staged tombstones and one interrupted transfer, and discards the rest.
func (x *Index) noteUnfinished(v *view, name string) {
	if s, ok := parseName(name, stagedPrefix, tombstone); ok {
		x.worker.ahead.addStaged(s)
	}
	s, incoming := parseName(name, incomingPrefix, sealed)
	if incoming && x.worker.interrupted == nil {
		x.worker.interrupted = &s
	} else if incoming || strings.HasSuffix(name, tempSuffix) {
		v.garbage = append(v.garbage, name)
	}
}

// seals reports that intact primary data holds all of e.
func (c tiling) seals(e extent) bool {
	c = c.overlapping(e)
	return c.end() >= e.last && c[len(c)-1].run.kind.primary() && !c.damaged()
}

// tilingOf prefers primary runs, then those that reach furthest. A gap before a
// primary run is missing data. Derived runs after a gap are left out.
func tilingOf(runs []*run) tiling {
	slices.SortFunc(runs, func(a, b *run) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(a.kind, b.kind))
	})
	var c tiling
	for _, primary := range []bool{true, false} {
		for _, r := range runs {
			if r.kind.primary() != primary || r.last <= c.end() || !primary && r.first > c.end()+1 {
				continue
			}
			if gap := (extent{c.end() + 1, r.first - 1}); gap.first <= gap.last {
				c = append(c, piece{gap, missingRun(gap)})
			}
			c = append(c, piece{extent{c.end() + 1, r.last}, r})
		}
	}
	return c
}
