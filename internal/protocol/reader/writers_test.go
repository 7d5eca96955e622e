package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// writtenBy commits one batch, and returns its end.
func (s *script) writtenBy(gateways ...uint32) record.Mark {
	records := make([]stored, len(gateways))
	for i, gateway := range gateways {
		records[i].gateway = gateway
	}
	s.commitStored(record.Date{}, records)
	return s.log.Last()
}

func TestATrimIsPassedByJustTheShardsThatLostNothingToIt(t *testing.T) {
	for seed := range uint64(40) {
		random, s, exact, folder := rand.New(rand.NewPCG(seed, 1)), newScript(t), seed%4 > 0, memdisk.New()
		s.IndexTimes(folder, testBlock)
		var log []uint32
		var ends []record.Mark
		check := func(noted bool) {
			trim := s.First() - 1
			for position := range trim {
				shard := api.Shard{Index: random.Uint32N(5), Of: 5}
				quiet := !slices.ContainsFunc(log[position:trim], func(gateway uint32) bool { return state.InShard(gateway, shard) })
				got, err := s.PassTrimmed(shard, position)
				if passed := got != position; passed && (!quiet || got != trim) || quiet && !passed && exact && err == nil || err != nil && noted {
					t.Fatalf("seed %d: shard %v went from %d to %d, with %v, over %v", seed, shard, position, got, err, log[position:trim])
				}
			}
		}
		for range 60 {
			gateways := make([]uint32, 1+random.IntN(4))
			for i := range gateways {
				gateways[i] = 1 + random.Uint32N(1+random.Uint32N(1+random.Uint32N(10)))
			}
			if log, ends = append(log, gateways...), append(ends, s.writtenBy(gateways...)); random.IntN(15) == 0 {
				s.lasts = lastRecords{} // as by a restart
				s.IndexTimes(folder, testBlock)
			}
			if random.IntN(6) > 0 {
				continue
			}
			at := random.IntN(len(ends))
			through := ends[at]
			ends = ends[at+1:]
			s.command(&wire.Command{Trim: wire.MarkOf(through)})
			check(false)
			for next := uint64(1); next <= s.Committed() && random.IntN(8) > 0; {
				var err error
				if next, err = s.times.Fill(next, s.Committed(), trimBytes); err != nil {
					t.Fatal(err)
				}
			}
			for s.state.TrimmedTimes().GetThrough() < through.Position {
				noted := s.noted(through.Position, 1+random.IntN(1000))
				if !exact && random.IntN(10) == 0 {
					noted.Writers = nil // as from a peer of the release before
				}
				s.state.SetTrimmedTimes(noted)
			}
			check(true)
		}
	}
}

func TestATrimAfterARestartLearnsItsWritersFromTheIndexAlone(t *testing.T) {
	s, folder := newScript(t), memdisk.New()
	s.IndexTimes(folder, testBlock)
	const parts, part = 3, testBlock * testBlock
	through := s.writtenBy(1, 2)
	for through.Position < parts*part {
		through = s.writtenBy(1)
	}
	s.writtenBy(2)
	for first := uint64(1); first < through.Position; first += part {
		if _, err := s.times.Fill(first, s.Committed(), trimBytes); err != nil {
			t.Fatal(err)
		}
	}
	s.command(&wire.Command{Trim: wire.MarkOf(through)})
	log := &walkedLog{Log: s.batches}
	s.lasts, s.times = lastRecords{}, timeindex.New(folder, log, testBlock)
	for range parts {
		s.state.SetTrimmedTimes(s.noted(through.Position, 1))
	}
	if log.records != parts {
		t.Errorf("it read %d records, and needs only the one that seals each file", log.records)
	}
	for from, want := range map[uint64]uint64{1: 1, 2: through.Position} {
		if got, err := s.PassTrimmed(api.Shard{Index: 1, Of: 2}, from); got != want || err != nil {
			t.Errorf("the shard went from %d to %d, with %v", from, got, err)
		}
	}
}

type walkedLog struct {
	timeindex.Log
	records uint64
}

func (l *walkedLog) Walk(from, through uint64, visit batches.Visitor) error {
	l.records += through + 1 - from
	return l.Log.Walk(from, through, visit)
}

func TestATrimRemembersOnlyTheLatestOfManyWriters(t *testing.T) {
	s := newScript(t)
	s.IndexTimes(memdisk.New(), testBlock)
	const gateways = 3 * maxWriters
	var through record.Mark
	for first := uint32(1); first <= gateways; first += api.MaxShards {
		batch := make([]uint32, api.MaxShards)
		for i := range batch {
			batch[i] = first + uint32(i)
		}
		through = s.writtenBy(batch...)
	}
	if w := s.noted(through.Position, trimBytes).Writers; len(w.Lasts) != maxWriters || w.UnknownThrough != gateways-maxWriters || w.Lasts[0].Position != gateways {
		t.Errorf("it remembers %d gateways, from %v back to position %d", len(w.Lasts), w.Lasts[0], w.UnknownThrough)
	}
}

// BenchmarkNotingAMillionWriters is a trim's step of 128 MiB, with each record from another gateway.
func BenchmarkNotingAMillionWriters(b *testing.B) {
	const records = 600_000
	for b.Loop() {
		var w writers
		for position := range uint64(records) {
			w.add(uint32(position*7919%1_000_000), position+1)
		}
		w.prune()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/records, "ns/record")
}
