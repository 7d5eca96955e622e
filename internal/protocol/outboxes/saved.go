package outboxes

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/weirlog/weir/api"
)

// Saved is a report that outlives a process. It names its gateway, since a new epoch can give a number to another.
type Saved struct {
	Gateway                   string
	source, waiting, oldestMS uint32
	madeUS, heardUS           int64
	flags                     flags
}

// HasMemory reports whether enough other tables have been copied to say how far back this one goes.
func (t *Table) HasMemory(now time.Time) bool { return t.known(now) > 0 }

// Save takes a step of a walk that begins at zero, and ends when next is zero.
func (t *Table) Save(at time.Time, from uint32, name Namer) (saved []Saved, next uint32) {
	now := t.moment(at)
	next = t.walk(from, func(gateway uint32) bool {
		for r := range t.rows(gateway) {
			if r.source != 0 || r.waiting > 0 || r.flags&hadBacklog != 0 {
				saved = append(saved, Saved{name(gateway), r.source, r.waiting, r.oldestMS, r.madeUS, now.unixMicro - (now.sinceOrigin - r.heard).Microseconds(), t.flagsOf(r) &^ own})
			}
		}
		return len(saved) < maxSent
	})
	return saved, next
}

// Recall takes a saved report as it would a peer's, so a later one wins. The table's memory goes no
// further back for that, since an outbox that first reported after the save is missing.
func (t *Table) Recall(at time.Time, gateway uint32, s Saved) {
	now := t.moment(at)
	age := time.Duration(min(max(now.unixMicro-s.heardUS, 0)/1000, math.MaxUint32)) * time.Millisecond
	t.merge(gateway, row{madeUS: s.madeUS, heard: now.sinceOrigin - age, waiting: s.waiting, oldestMS: s.oldestMS, source: s.source, flags: s.flags & (exchanged | hadBacklog)})
}

// SavedHeader begins the file of a log's reports, which were heard in an epoch or are doubted. Each report then has a line.
func SavedHeader(log api.LogID, epoch uint64) []byte {
	return fmt.Appendln(nil, "weir-reports", 2, log, epoch)
}

// Append appends the report's line.
func (s *Saved) Append(file []byte) []byte {
	if s.Gateway == "" { // a new epoch has dropped it
		return file
	}
	return fmt.Appendln(file, s.Gateway, s.source, s.waiting, s.oldestMS, s.madeUS, s.heardUS, s.flags)
}

// ParseSaved reads a file of reports, and doubts them unless it is of the present epoch. Version 1 names none.
func ParseSaved(file []byte, log api.LogID, epoch uint64) (saved []Saved, err error) {
	header, rest, _ := bytes.Cut(file, []byte("\n"))
	var doubt flags
	switch first := fmt.Sprint("weir-reports 1 ", log); {
	case bytes.HasPrefix(file, SavedHeader(log, epoch)), string(header) == first && epoch == api.FirstEpoch:
	case bytes.HasPrefix(header, fmt.Append(nil, "weir-reports 2 ", log, " ")), string(header) == first:
		doubt = doubted
	default:
		return nil, fmt.Errorf("it is not version 1 or 2 of the reports of log %s", log)
	}
	lines := bufio.NewScanner(bytes.NewReader(rest))
	for lines.Scan() {
		var s Saved
		if _, err := fmt.Sscanln(lines.Text(), &s.Gateway, &s.source, &s.waiting, &s.oldestMS, &s.madeUS, &s.heardUS, &s.flags); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(saved)+2, err)
		}
		s.flags |= doubt
		saved = append(saved, s)
	}
	return saved, lines.Err()
}
