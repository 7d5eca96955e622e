package batches

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// script is a Store over a real log, whose reads it counts.
type script struct {
	*logstore.Log
	t     *testing.T
	store *Store
	reads int
}

const payloadBytes = 1000

func newScript(t *testing.T, cacheBytes int) *script {
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	s := &script{Log: log, t: t}
	s.must(err)
	s.store = New(s, cacheBytes)
	return s
}

func (s *script) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *script) Entries(lo, hi uint64, maxBytes int) ([]*raftpb.Entry, error) {
	s.reads++
	return s.Log.Entries(lo, hi, maxBytes)
}

func payloadAt(position uint64) string { return fmt.Sprintf("%*d", payloadBytes, position) }

func (s *script) appendData(data []byte) *raftpb.Entry {
	e := &raftpb.Entry{Index: new(s.Last().Index + 1), Term: new(uint64(1)), Data: data}
	s.must(s.Append([]*raftpb.Entry{e}, logstore.State{Term: 1}))
	return e
}

// append stores a batch of so many records, or for none an empty entry.
func (s *script) append(count int) *raftpb.Entry {
	if count == 0 {
		return s.appendData(nil)
	}
	first, data := s.Last().Position+1, make([]byte, record.RowsHeaderBytes)
	for i := range uint64(count) {
		r := record.Record{Signature: make([]byte, api.SignatureBytes), Payload: []byte(payloadAt(first + i))}
		data = r.Append(data)
	}
	record.PutRowsHeader(data, first, uint32(count))
	return s.appendData(data)
}

// holds stores batches as an earlier run would have left them.
func (s *script) holds(counts ...int) {
	for _, count := range counts {
		s.store.SetReadable(s.append(count).GetIndex())
	}
}

// applies stores batches as a running validator does.
func (s *script) applies(counts ...int) {
	for _, count := range counts {
		_, err := s.store.OpenNext(s.append(count))
		s.must(err)
	}
}

func (s *script) scan(from, through uint64) (last uint64, err error) {
	s.t.Helper()
	last = from - 1
	err = s.store.Scan(from, through, func(position uint64, r *record.Record) bool {
		if last++; position != last || string(r.Payload) != payloadAt(position) {
			s.t.Errorf("position %d came in place of %d, with %s", position, last, strings.TrimSpace(string(r.Payload)))
		}
		return true
	})
	return last, err
}

func (s *script) scanCosts(from, through uint64, reads int) {
	s.t.Helper()
	s.reads = 0
	if last, err := s.scan(from, through); err != nil || last != through || s.reads != reads {
		s.t.Errorf("scanning %d to %d reached %d in %d reads, want %d reads; %v", from, through, last, s.reads, reads, err)
	}
}

func (s *script) scanFailsAfter(from, through, reached uint64) error {
	s.t.Helper()
	last, err := s.scan(from, through)
	if err == nil || last != reached {
		s.t.Errorf("scanning %d to %d reached %d, want a failure after %d; %v", from, through, last, reached, err)
	}
	return err
}

func TestATailNeverReadsTheDisk(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.applies(3, 0, 0, 4, 1)
	s.scanCosts(1, 8, 0)
	s.scanCosts(3, 4, 0)
}

func TestAReadThatResumesInsideABatchDoesNotFetchItAgain(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(10, 10)
	s.scanCosts(1, 4, 1)
	s.scanCosts(5, 10, 0)
	s.scanCosts(11, 20, 1)
	s.scanCosts(11, 20, 1) // a batch that was read to its end is not worth keeping
}

func TestAReplayReadsAheadAndALonePageDoesNot(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(10, 10, 0, 10, 10, 10)
	s.scanCosts(1, 7, 1)
	s.scanCosts(8, 14, 1)
	s.scanCosts(15, 30, 0)
	s.scanCosts(31, 50, 0)
}

func TestTheNewestBatchesAreBoundedInBytesAndNoReplayPushesThemOut(t *testing.T) {
	s := newScript(t, 25*payloadBytes)
	s.applies(10, 10, 10, 10, 10)
	for _, from := range []uint64{1, 11, 21} {
		s.scanCosts(from, from+4, 1)
	}
	s.scanCosts(31, 50, 0)
	s.scanCosts(16, 20, 0)
	s.scanCosts(6, 10, 1) // the replay's cache is bounded too, and drops the least recently used
}

func TestABusyLogKeepsItsLastHalfSecondWithinALimit(t *testing.T) {
	size := new(record.Batch).MemoryBytes()
	for millisApart, want := range map[int64]int{0: 4 * mostGrowth, 50: recentMillis / 50, 1000: 4} {
		r := recent{usualBytes: 4 * size}
		for index := range int64(1000) {
			r.add(uint64(index), &record.Batch{Description: record.Description{Count: 1, Date: record.Date{UnixMilli: 1 + index*millisApart}}})
		}
		if len(r.slots) != want || r.get(999) == nil || r.get(999-uint64(want)) != nil {
			t.Errorf("of batches %d ms apart, it keeps %d, and not %d", millisApart, len(r.slots), want)
		}
	}
}

func TestNothingUncommittedIsRead(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(2)
	s.append(2)
	_ = s.scanFailsAfter(1, 4, 2)
}

func TestAMalformedBatchIsAnErrorAndYieldsNoRecord(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(2)
	whole := newScript(t, 0).append(2).Data
	record.PutRowsHeader(whole, 3, 2)
	cut := s.appendData(whole[:len(whole)-1])
	if _, err := s.store.OpenNext(cut); !errors.Is(err, record.ErrMalformed) {
		t.Errorf("admitting it gave %v", err)
	}
	s.store.SetReadable(cut.GetIndex())
	if err := s.scanFailsAfter(1, 4, 2); !errors.Is(err, record.ErrMalformed) {
		t.Errorf("reading it gave %v", err)
	}
}

func TestAWalkVisitsOnlyTheBatchesThatHoldItsPositions(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(2, 3, 0, 3, 2)
	var firsts []uint64
	s.must(s.store.Walk(4, 6, func(b *record.Batch) (uint64, error) {
		firsts = append(firsts, b.First)
		return GoOn, nil
	}))
	if !slices.Equal(firsts, []uint64{3, 6}) {
		t.Errorf("it visited the batches at %v", firsts)
	}
}

func TestReadersOfSomeRecordsShareOneReadOfTheLog(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(slices.Repeat([]int{100}, 20)...)
	read := func() (batches []*record.Batch) {
		s.must(s.store.ReadSome(1, 2000, func(*record.Batch) bool { return true }, func(b *record.Batch) (uint64, error) {
			batches = append(batches, b)
			return GoOn, nil
		}))
		return batches
	}
	first, reads := read(), s.reads
	if !slices.Equal(first, read()) || s.reads != reads {
		t.Fatalf("the second reader opened batches of its own, in %d reads", s.reads-reads)
	}
}
