package reader

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// siftBytes bounds the work of one filtered Scan, which may find nothing in a
// whole log. It is a fraction of a millisecond's worth from the page cache.
const siftBytes = 1 << 20

// sharedPositions is the longest stretch of one gateway's whose batches are kept for other readers. A longer one is a busy gateway's, and would flush the cache.
const sharedPositions = 4 * timeindex.DefaultBlock

// mostOvertakings is how many trims one Scan may step over.
const mostOvertakings = 3

// ErrUnknownGateway is only as current as the reader.
var ErrUnknownGateway = &api.Error{Reason: api.UnknownGateway, Field: "gateway", Message: "no gateway of this name is registered"}

// scan is one call of Scan.
type scan struct {
	gateways *state.Gateways
	filter   api.Filter
	only     uint32 // the number of the filter's gateway, or zero
	through  uint64
	// listed says that the positions up to through are known to hold the gateway.
	listed bool
	visit  func(*api.Record)
	// findAround is as timeindex.FindAround, and around its last answer.
	findAround    func(position uint64) (timeindex.Around, uint64)
	around        timeindex.Around
	aroundThrough uint64

	page                   api.Page
	recordsLeft            int
	pageBytes, siftedBytes int
	out                    api.Record
}

// Scan is service.Service's.
func (r *Reader) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	first := r.First()
	page, err := r.scanFrom(from, limit, filter, visit)
	// A trim can overtake a range at any moment, and may have taken nothing of it.
	for range mostOvertakings {
		if !filter.HasRange() || api.ReasonOf(err) != api.Trimmed || first == r.First() {
			break
		}
		first = r.First()
		page, err = r.scanFrom(from, limit, filter, visit)
	}
	return page, err
}

// scanFrom has visited nothing if it fails.
func (r *Reader) scanFrom(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	if err := r.checkStart(from); err != nil {
		return api.Page{}, err
	}
	last, first := r.applied.Load().shown, r.First()
	if from == 0 {
		from = first
	}
	only, err := NumberOf(&r.state.Gateways, filter.Gateway)
	if err != nil {
		return api.Page{}, err
	}
	s := scan{
		gateways: &r.state.Gateways, filter: filter, only: only, through: last, visit: visit,
		page: api.Page{Next: from, Last: last}, recordsLeft: limit,
		findAround: func(position uint64) (timeindex.Around, uint64) { return r.times.Around(position, last) },
	}
	if from < first {
		if !filter.HasRange() {
			return api.Page{}, r.explain(logstore.ErrTrimmed)
		}
		if err := r.passTrimmed(&s, first); err != nil {
			return api.Page{}, err
		}
	}
	from = s.page.Next
	r.skip(&s)
	start := s.page.Next
	if err = s.read(r.batches); err != nil && s.page.Next == from {
		return api.Page{}, r.explain(err)
	}
	if only != 0 && start <= s.through && s.page.Next > s.through { // so that the reader can take its next turn with others near there
		r.skip(&s)
	}
	return s.page, nil
}

// skip moves a scan on to the next stretch that may hold a record for it, as far as a bounded search gets.
func (r *Reader) skip(s *scan) {
	from, last := s.page.Next, s.page.Last
	var next timeindex.Stretch
	switch {
	case from > last || s.recordsLeft <= 0 || r.times == nil:
		return
	case s.only != 0:
		if next, s.listed = r.watches.next(s.only, from, last); !s.listed {
			next, s.listed = r.times.NextOf(from, last, &s.filter, s.only)
		}
	case s.filter.HasRange():
		next = r.times.Next(from, last, &s.filter, 0)
	default:
		return
	}
	s.page.Next, s.page.Undated, s.through = next.From, s.page.Undated+next.Undated, next.Through
}

func (s *scan) read(from *batches.Store) error {
	next := s.page.Next
	switch {
	case next > s.through || s.recordsLeft <= 0:
		return nil
	case s.listed && s.through-next < sharedPositions:
		return from.SiftShared(next, s.through, s.only, s.take)
	case s.only != 0:
		return from.Sift(next, s.through, s.only, s.take)
	case s.filter.Shard.Of > 1:
		return from.ReadSome(next, s.through, s.holdsShard, s.take)
	case s.filter.IsZero():
		s.through = min(s.through, next+uint64(s.recordsLeft)-1)
	}
	return from.Read(next, s.through, s.take)
}

func (s *scan) holdsShard(batch *record.Batch) bool {
	for i := range batch.Heads {
		if gateway := batch.Heads[i].Gateway; (i == 0 || gateway != batch.Heads[i-1].Gateway) && state.InShard(gateway, s.filter.Shard) {
			return true
		}
	}
	return false
}

// NumberOf is that of a filter's gateway, or zero if it names none.
func NumberOf(gateways *state.Gateways, gateway string) (uint32, error) {
	if gateway == "" {
		return 0, nil
	}
	if number := gateways.View().Number(gateway); number != 0 {
		return number, nil
	}
	return 0, ErrUnknownGateway
}

func (s *scan) take(batch *record.Batch) (stoppedAt uint64, err error) {
	through := min(batch.Last(), s.through)
	if len(batch.Heads) > 0 && !s.liesOutside(batch) {
		if stoppedAt, err = s.takeRecords(batch, through); stoppedAt != batches.GoOn || err != nil {
			return stoppedAt, err
		}
		s.siftedBytes += batch.RecordBytes
	}
	s.page.Next, s.siftedBytes = through+1, s.siftedBytes+batch.StoredBytes
	if through < batch.Last() || !s.filter.IsZero() && s.siftedBytes >= siftBytes {
		return through, nil
	}
	return batches.GoOn, nil
}

// liesOutside reports whether a batch has no time, and cannot belong to the filter's range.
func (s *scan) liesOutside(batch *record.Batch) bool {
	if batch.Date.Known || !timeindex.Matters(&s.filter) {
		return false
	}
	if position := max(batch.First, s.page.Next); position > s.aroundThrough {
		s.around, s.aroundThrough = s.findAround(position)
	}
	return !s.around.Meets(s.filter.TimeRange())
}

func (s *scan) takeRecords(batch *record.Batch, through uint64) (stoppedAt uint64, err error) {
	var committed api.Time
	committed.Time, _ = batch.Date.Time()
	ranged := s.filter.HasRange()
	gateways := s.gateways.View()
	if s.only == 0 && s.filter.Shard.Of <= 1 && s.page.Next <= through {
		gateways.PrefetchNames(batch.Heads[s.page.Next-batch.First : through+1-batch.First])
	}
	for position := s.page.Next; position <= through; position++ {
		head := &batch.Heads[position-batch.First]
		if !picks(s.only, s.filter.Shard, head.Gateway) {
			continue
		}
		if ranged {
			picked, undated := s.filter.TestTimes(committed, head.ID)
			if undated {
				s.page.Next, s.page.Undated = position+1, s.page.Undated+1
			}
			if !picked {
				continue
			}
			if s.page.Undated > 0 { // this record's cursor must not get ahead of the count
				s.page.Next = position
				return position - 1, nil
			}
		}
		records, err := batch.Records() // so a batch is decompressed only for a match
		if err != nil {
			return 0, err
		}
		stored := records.At(position)
		s.out = api.Record{
			Position: position, Time: committed, Gateway: gateways.Name(stored.Gateway), ID: stored.ID,
			KeyVersion: stored.KeyVersion, Void: stored.Void, Bundle: stored.Bundle, Payload: stored.Payload, Signature: stored.Signature,
		}
		s.visit(&s.out)
		s.page.Next, s.recordsLeft, s.pageBytes = position+1, s.recordsLeft-1, s.pageBytes+head.Size()
		if s.recordsLeft == 0 || s.pageBytes >= api.MaxPageBytes {
			return position, nil
		}
	}
	return batches.GoOn, nil
}
