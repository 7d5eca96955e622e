package reader

import (
	"testing"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestATrimTakesTheCommandsAfterTheLastRecord(t *testing.T) {
	s := newScript(t)
	s.commitStored(record.Date{UnixMilli: origin, Known: true}, []stored{{origin, origin, 1}})
	batch := s.log.Last()
	idle := func(commands int) {
		for range commands {
			s.command(&wire.Command{AgeIdsSeconds: 1})
		}
		s.Publish(s.log.Last())
	}
	want := func(when string, index uint64) *wire.Mark {
		t.Helper()
		mark, err := s.TrimMark(1)
		if s.must(err); mark.Index != index {
			t.Fatalf("%s, the trim ends at entry %d, want %d", when, mark.Index, index)
		}
		return mark
	}
	idle(10)
	want("after a few commands", batch.Index)
	idle(1000)
	s.command(&wire.Command{Trim: want("after many", s.log.Last().Index)})
	idle(1000)
	want("with the record trimmed", s.log.Last().Index)
	s.state.Cluster().BackedUp = 1
	want("beside a backup", 0)
}
