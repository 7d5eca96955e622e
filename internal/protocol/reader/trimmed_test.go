package reader

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

func (s *script) noted(through uint64, maxBytes int) *wire.TrimmedTimes {
	times, err := s.TrimmedTimes(through, maxBytes)
	s.must(err)
	return times
}

// failingLog cannot be read past its first block while it has a failure.
type failingLog struct {
	timeindex.Log
	failure *error
}

func (l failingLog) Walk(from, through uint64, visit batches.Visitor) error {
	if *l.failure != nil && through > testBlock {
		return *l.failure
	}
	return l.Log.Walk(from, through, visit)
}

func TestOnlyRecordsThatAreGoneAreTakenToBeOfAnyTime(t *testing.T) {
	for _, failure := range []error{errors.New("too many open files"), &logstore.DamageError{Index: 2}} {
		s, later := newScript(t), query{created: [2]int64{origin + hour}}.filter()
		for range testBlock + 2 {
			s.commitStored(record.Date{UnixMilli: origin, Known: true}, []stored{{origin, origin, 1}})
		}
		through := s.log.Last()
		s.command(&wire.Command{Trim: wire.MarkOf(through)})
		s.times = timeindex.New(s.disk, failingLog{s.batches, &failure}, testBlock)

		times, err := s.TrimmedTimes(through.Position, trimBytes)
		if times.Through != testBlock || !errors.Is(err, failure) {
			t.Fatalf("after %q the times are noted through %d, with %v", failure, times.Through, err)
		}
		s.state.SetTrimmedTimes(times)
		if _, _, err := s.search(0, 1, later); api.ReasonOf(err) != api.Repairing {
			t.Errorf("meanwhile a later range gave %v", err)
		}
		if _, err := s.TimesOfExactly(through.Position); err == nil {
			t.Error("meanwhile an archive got a summary")
		}
		if damage, ok := errors.AsType[*logstore.DamageError](failure); ok {
			s.log.GiveUp(damage.Index)
			if times := s.noted(through.Position, trimBytes); times.Through != through.Position {
				t.Errorf("damage that was given up holds the times at %d", times.Through)
			}
		}
		failure = nil
		s.state.SetTrimmedTimes(s.noted(through.Position, trimBytes))
		if _, _, err := s.search(0, 1, later); err != nil {
			t.Errorf("afterwards a later range gave %v", err)
		}
	}
}

func TestATrimmedIDOfAnUnlikelyDateIsNotPassedInSilence(t *testing.T) {
	s := newScript(t)
	s.commitStored(record.Date{UnixMilli: origin, Known: true}, []stored{{origin, origin, 1}, {origin, origin / second << 12, 1}})
	s.command(&wire.Command{Trim: wire.MarkOf(s.log.Last())})
	month := query{created: [2]int64{origin + hour, origin + 2*hour}}.filter()
	if page, err := s.Scan(1, 1, month, nil); err != nil || !page.UndatedUnknown {
		t.Errorf("it gave %+v, %v", page, err)
	}
	month.IncludeUndated = true
	if _, err := s.Scan(1, 1, month, nil); api.ReasonOf(err) != api.Trimmed {
		t.Errorf("with undated records included it gave %v", err)
	}
}
