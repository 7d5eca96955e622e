package ingress

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// searching is an ingress that packs, and whose lookups run when the test says.
type searching struct {
	*rig
	jobs []func()
}

func newSearching(t *testing.T) *searching {
	s := &searching{rig: newRig(t, 1000)}
	s.GoLookUp = func(work func()) { s.jobs = append(s.jobs, work) }
	s.FindCopy = func(r *record.Record) uint64 { return uint64(slices.Index(s.logged, r.ID)) } // so the first is a false alarm
	s.session.packedAt = s.now
	s.advance(0)
	return s
}

func (s *searching) resend(count int, order *api.Order) {
	writes := s.genuine(count, 5)
	for _, w := range writes {
		s.logged = append(s.logged, w.ID)
	}
	s.submit(Request{Writes: writes, Order: order})
}

func TestTheLeaderIsToldWhereResendsAreAndNewWritesDoNotWaitForThat(t *testing.T) {
	s := newSearching(t)
	s.resend(3, nil)
	s.submit(Request{Writes: s.genuine(1, 5)})
	if forwards, batches := s.flush(t); len(forwards) != 1 || batches[0].Count != 1 || forwards[0].FoundAt != nil || len(s.jobs) != 1 {
		t.Fatalf("during %d searches it sent %v", len(s.jobs), forwards)
	}
	s.jobs[0]()
	if forwards, _ := s.flush(t); len(forwards) != 1 || forwards[0].First != 1 || !slices.Equal(forwards[0].FoundAt, []uint64{0, 1, 2}) {
		t.Fatalf("after the search it sent %v", forwards)
	}
}

func TestAHungDiskLeavesResendsToTheLeader(t *testing.T) {
	s, sent := newSearching(t), 0
	for range 2 * maxSearches {
		s.resend(1, nil)
		s.advance(maxLinger)
		s.advance(longestSearch)
		forwards, _ := s.flush(t)
		if sent++; len(forwards) != 1 || forwards[0].FoundAt != nil || len(s.jobs) != min(sent, maxSearches) {
			t.Fatalf("resend %d began %d searches in all, and sent %v", sent, len(s.jobs), forwards)
		}
	}
}

func TestAnOrderedResendIsNotOvertaken(t *testing.T) {
	s := newSearching(t)
	s.resend(2, &api.Order{})
	if forwards, _ := s.flush(t); len(forwards) != 1 || len(s.jobs) > 0 {
		t.Fatalf("it began %d searches, and sent %v", len(s.jobs), forwards)
	}
}
