package reader

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// siftBytes bounds the work of one Scan for a gateway, which may find nothing in a
// whole log. It is a fraction of a millisecond's worth from the page cache.
const siftBytes = 1 << 20

// ErrUnknownGateway is only as current as the reader.
var ErrUnknownGateway = &api.Error{Reason: api.UnknownGateway, Field: "gateway", Message: "no gateway of this name is registered"}

// scan is one call of Scan.
type scan struct {
	gateways *state.Gateways
	filter   api.Filter
	only     uint32  // the number of the filter's gateway, or zero
	stretch  stretch // which a scan never leaves
	// tooEarly is set if the stretch was surely written before the range, so that only its dates count.
	tooEarly bool
	through  uint64
	visit    func(*api.Record)

	page                   api.Page
	recordsLeft            int
	pageBytes, siftedBytes int
	out                    api.Record
	gateway                *state.Gateway // of out
}

// Scan is service.Service's.
func (r *Reader) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	if err := r.checkStart(from); err != nil {
		return api.Page{}, err
	}
	last, first := r.applied.Load().shown, r.First()
	if from == 0 {
		from = first
	}
	if from < first {
		return api.Page{}, r.explain(logstore.ErrTrimmed)
	}
	only, err := r.numberOf(filter.Gateway)
	if err != nil {
		return api.Page{}, err
	}
	s := scan{
		gateways: &r.state.Gateways, filter: filter, only: only, stretch: stretch{last: endless}, visit: visit,
		recordsLeft: limit,
	}
	if filter.HasRange() {
		all, err := r.stretches(last)
		if err != nil {
			return api.Page{}, err
		}
		if from, err = r.enter(&s, all, from, last); err != nil {
			return api.Page{}, r.explain(err)
		}
	}
	s.page, s.through = api.Page{Next: from, Last: last}, min(last, s.stretch.last)
	switch {
	case from > last && last >= first && !filter.Until.IsZero():
		var newest record.Description
		newest, err = r.describe(last)
		s.page.Done = last >= s.stretch.first && s.completes(newest.Date)
	case from > last || limit <= 0:
	case only != 0:
		err = r.batches.Sift(from, s.through, only, s.take)
	default:
		s.through = min(s.through, from+uint64(limit)-1)
		err = r.batches.Read(from, s.through, s.take)
	}
	if err != nil && s.page.Next == from {
		return api.Page{}, r.explain(err)
	}
	return s.page, nil
}

// enter sets the stretch in which a scan goes on. One that has come to a new stretch seeks anew.
func (r *Reader) enter(s *scan, all stretches, from, last uint64) (start uint64, err error) {
	if s.stretch = all.from(from)[0]; s.filter.Since.IsZero() {
		return from, nil
	}
	if from == s.stretch.first && from > 1 {
		if from, _, err = r.seekRange(all, from, last, &s.filter); err != nil {
			return 0, err
		}
		s.stretch = all.from(from)[0]
	}
	if s.stretch.last < last {
		_, s.tooEarly, err = r.seekSure(all, s.stretch.last+1, last, s.filter.Since)
	}
	return from, err
}

func (r *Reader) numberOf(gateway string) (uint32, error) {
	if gateway == "" {
		return 0, nil
	}
	if g := r.state.Gateways.ByName(gateway); g != nil {
		return g.Number, nil
	}
	return 0, ErrUnknownGateway
}

// passes reports whether a date is at or after the end of the range.
func (s *scan) passes(d record.Date) bool {
	return !s.filter.Until.IsZero() && reaches(d, s.filter.Until)
}

// completes reports whether no record after a batch can be in the range.
func (s *scan) completes(d record.Date) bool {
	return s.passes(d) && s.stretch.isSure(d)
}

func (s *scan) take(batch *record.Batch) (stoppedAt uint64, err error) {
	var wanted bool
	switch {
	case s.completes(batch.Date):
		s.page.Done = true
		return batch.Last(), nil
	case !s.tooEarly && !s.stretch.isSure(batch.Date):
		wanted = true
	case !s.passes(batch.Date):
		wanted = !datedBefore(batch.Date, s.filter.Since)
	case !s.stretch.unordered:
		s.page.Next = min(s.stretch.last, s.page.Last) + 1
		return batch.Last(), nil
	}
	through := min(batch.Last(), s.through)
	if len(batch.Heads) > 0 && wanted {
		if stoppedAt, err = s.takeRecords(batch, through); stoppedAt != batches.GoOn || err != nil {
			return stoppedAt, err
		}
		s.siftedBytes += batch.RecordBytes
	}
	s.page.Next, s.siftedBytes = through+1, s.siftedBytes+batch.StoredBytes
	if through < batch.Last() || s.only != 0 && s.siftedBytes >= siftBytes {
		return through, nil
	}
	return batches.GoOn, nil
}

func (s *scan) takeRecords(batch *record.Batch, through uint64) (stoppedAt uint64, err error) {
	var committed api.Time
	committed.Time, _ = batch.Date.Time()
	if s.only == 0 && s.page.Next <= through {
		s.gateways.Prefetch(batch.Heads[s.page.Next-batch.First : through+1-batch.First])
	}
	for position := s.page.Next; position <= through; position++ {
		head := &batch.Heads[position-batch.First]
		if s.only != 0 && head.Gateway != s.only {
			continue
		}
		records, err := batch.Records() // so a batch is decompressed only for a match
		if err != nil {
			return 0, err
		}
		stored := records.At(position)
		if s.gateway == nil || s.gateway.Number != stored.Gateway {
			s.gateway = s.gateways.ByNumber(stored.Gateway)
		}
		s.out = api.Record{
			Position: position, Time: committed, Gateway: s.gateway.Name, ID: stored.ID,
			KeyVersion: stored.KeyVersion, Void: stored.Void, Payload: stored.Payload, Signature: stored.Signature,
		}
		s.visit(&s.out)
		s.page.Next, s.recordsLeft, s.pageBytes = position+1, s.recordsLeft-1, s.pageBytes+head.Size()
		if s.recordsLeft == 0 || s.pageBytes >= api.MaxPageBytes {
			return position, nil
		}
	}
	return batches.GoOn, nil
}
