package outbox

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// A folder that has moved, or whose host has a new name, reports under a new source. It withdraws what it reported
// under the old one. A move looks just like a copy, so it withdraws no report that it cannot have made itself.

const (
	// reportedName lies beside the store's folder. It is not synced, since a stale one only withdraws less.
	reportedName = "reported"
	maxSources   = 16
	// withdrawFor is how long a withdrawal is repeated. Validators save reports only every five seconds, so their crash can undo one.
	withdrawFor = 10 * time.Second
)

// lastReport is the last one that was made under a source. The zero value is none.
type lastReport struct {
	Source uint32
	TimeUS int64
	// Taken is how many rows the store had ever had. One with fewer may lack what the report counted.
	Taken uint64
}

// reported is the file's content, before its checksum. The present source comes first, and then the former ones, newest first.
type reported [maxSources]lastReport

// sources keeps that file.
type sources struct {
	file *os.File
	// changed calls for a save.
	changed chan struct{}

	mu      sync.Mutex
	present lastReport
	former  []lastReport

	// withdrawnAt is when the former sources were first withdrawn. Only withdrawFormerReports uses it.
	withdrawnAt time.Time
}

func openSources(dir string, source uint32, taken uint64) (*sources, error) {
	path := filepath.Join(dir, reportedName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &sources{file: file, changed: make(chan struct{}, 1), present: lastReport{Source: source}}
	var saved reported
	if data, err := os.ReadFile(path); err != nil {
		return nil, errors.Join(err, file.Close())
	} else if _, err := binary.Decode(data, binary.BigEndian, &saved); err != nil || !slices.Equal(data, saved.encode()) {
		return s, nil //nolint:nilerr // it is new or torn
	}
	for _, last := range saved {
		switch {
		case last.TimeUS == 0 || last.Taken > taken:
		case last.Source == source:
			s.present = last
		default:
			s.former = append(s.former, last)
		}
	}
	return s, nil
}

func (r *reported) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, r) // its size is fixed
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// keepSources saves the time of each report, without holding that report up. It can skip none,
// since a withdrawal has no effect if a later report was made, and a kill may follow any.
func (s *sender) keepSources(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.sources.changed:
			s.saveSources()
		case <-ctx.Done():
		}
	}
}

func (s *sender) saveSources() {
	timeUS, taken := s.gateway.LastReportUS(), s.store.summary().Taken
	s.sources.mu.Lock()
	s.sources.present.TimeUS, s.sources.present.Taken = max(s.sources.present.TimeUS, timeUS), taken
	all := reported{s.sources.present}
	copy(all[1:], s.sources.former)
	s.sources.mu.Unlock()
	_, _ = s.sources.file.WriteAt(all.encode(), 0) // a full disk must not stop the outbox for this
}

// withdrawFormerReports must follow a report under the present source, so that what waits is always in one of them.
func (s *sender) withdrawFormerReports(ctx context.Context) {
	s.sources.mu.Lock()
	former := s.sources.former
	s.sources.mu.Unlock()
	began := time.Now()
	for _, last := range former {
		if s.gateway.WithdrawReports(ctx, last.Source, last.TimeUS) != nil {
			return
		}
	}
	if s.sources.withdrawnAt.IsZero() {
		s.sources.withdrawnAt = time.Now()
	} else if len(former) > 0 && began.Sub(s.sources.withdrawnAt) >= withdrawFor {
		s.sources.mu.Lock()
		s.sources.former = nil
		s.sources.mu.Unlock()
		pause.Wake(s.sources.changed)
	}
}
