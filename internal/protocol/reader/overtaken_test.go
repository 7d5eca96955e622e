package reader

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestATrimThatOvertakesARangeFailsItOnlyIfItMayHaveTakenAMatch(t *testing.T) {
	for since, want := range map[int64][]uint64{origin: nil, origin + hour: {2}} {
		s, filter := newScript(t), api.Filter{Since: time.UnixMilli(since)}
		s.addShops()
		commitAt := func(at int64) {
			s.commitStored(record.Date{UnixMilli: at, Known: true}, []stored{{at, at, 1}})
		}
		commitAt(origin)
		through := s.log.Last()
		commitAt(origin + hour)
		from, err := s.Seek(0, filter)
		s.must(err)
		s.command(&wire.Command{Trim: wire.MarkOf(through)})

		var got []uint64
		_, err = s.Scan(from, 10, filter, func(r *api.Record) { got = append(got, r.Position) })
		if !slices.Equal(got, want) || (api.ReasonOf(err) == api.Trimmed) != (want == nil) {
			t.Errorf("since %d: got %v and %v, want %v", since, got, err, want)
		}
	}
}
