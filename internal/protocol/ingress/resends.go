package ingress

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/storage/record"
)

// A resend that is signed anew can be told from a conflict only by unpacking its first copy's whole batch. One resend
// in a thousand writes then has most of the log unpacked. So a busy ingress looks scattered resends up in its
// own log, and tells the leader where they are. Whatever it has not found in time is left to the leader.
const (
	// More than this in one Forward are a stretch of a backlog, whose records share their batches.
	mostSearched = 256
	// maxSearches also bounds the workers that a hung disk can hold.
	maxSearches   = 3
	longestSearch = 20 * time.Millisecond
)

// search is the lookups for one Forward.
type search struct {
	until time.Time
	done  atomic.Bool
	// foundAt belongs to a worker until done is set.
	foundAt []uint64
}

// startSearch leaves out ordered requests, since later Forwards may overtake one that is being searched.
func (in *Ingress) startSearch(now time.Time, f *forward) {
	if in.FindCopy == nil || !in.packsLately.Load() || len(f.chains) > 0 || len(f.slots) > mostSearched || in.searches.Load() >= maxSearches {
		return
	}
	s, rows := &search{until: now.Add(longestSearch)}, bytes.Clone(f.rows) // which may be reused before it ends
	f.search = s
	in.searches.Add(1)
	in.GoLookUp(func() {
		batch, err := record.OpenRows(rows)
		if err != nil {
			panic(err) // the ingress has encoded them
		}
		records, _ := batch.Records() // rows are not compressed
		for _, r := range records.From(0) {
			s.foundAt = append(s.foundAt, in.FindCopy(r))
		}
		s.done.Store(true)
		in.searches.Add(-1)
		in.Wake()
	})
}

// isAwaited and findings also take nil.
func (s *search) isAwaited(now time.Time) bool {
	return s != nil && !s.done.Load() && now.Before(s.until)
}

func (s *search) findings() []uint64 {
	if s == nil || !s.done.Load() {
		return nil
	}
	return s.foundAt
}
