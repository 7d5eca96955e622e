package report

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/check"
)

// busyPart is one of two parts of a rush with widely spread waits, in which nothing is acknowledged from 30 s to 30.7 s.
func busyPart(number int, length time.Duration) *Run {
	random := rand.New(rand.NewPCG(1, uint64(number)))
	run := part(number, 0)
	run.Groups, run.Phases, run.Chunks = []Group{{"a", 250}, {"b", 250}, {"c", 250}}, []Span{{Name: "rush", End: length}}, nil
	for second := range int(length.Seconds()) {
		for group := range run.Groups {
			t := Tally{Offered: random.Int64N(1e6), Attempts: random.Int64N(1e6), Refused: random.Int64N(1e6), Goodput: random.Int64N(1e6)}
			for _, h := range []*Histogram{&t.Ack, &t.Refusal, &t.Lag, &t.Settle, &t.Demand, &t.FirstTryDemand} {
				for range 40 {
					h.add(bucketOf(uint64(math.Exp(10+random.NormFloat64()/2))), random.Uint64N(5000))
				}
			}
			run.Count(Slot{Second: second, Group: group}, &t)
		}
		run.Outboxes, run.Costs = append(run.Outboxes, random.Int64N(1e9)), append(run.Costs, Cost{CPU: 2 * float64(second+1)})
		run.Samples = append(run.Samples, Sample{FairBytesPerSecond: random.Float64(), CommitDelayMS: random.Float64()})
	}
	for at := time.Duration(0); at < length; at += ms {
		run.Activity.Asked.Set(at)
		if at == 29_999*ms || at == 30_700*ms || (at < 30_000*ms || at > 30_700*ms) && random.IntN(2) == 0 {
			run.Activity.Acked.Set(at)
		}
	}
	for first := uint64(check.ChunkRecords); first < uint64(length.Microseconds()/10); first += check.ChunkRecords {
		run.Cluster.LastPosition = first + check.ChunkRecords - 1
		run.Chunks = append(run.Chunks, check.Chunk{First: first, Last: run.Cluster.LastPosition, Digest: first * first * 0x9e3779b97f4a7c15})
	}
	return run
}

func TestAPartsReportStaysSmallAndMergesToTheSameVerdict(t *testing.T) {
	for _, length := range []time.Duration{90 * time.Second, 40 * time.Minute} {
		var exact, read []*Run
		for number := 1; number <= 2; number++ {
			run, path := busyPart(number, length), filepath.Join(t.TempDir(), "part.json")
			run.Chunks[5000].Digest += uint64(number)
			if err := Build(run).WriteFile(path); err != nil {
				t.Fatal(err)
			}
			if info, err := os.Stat(path); err != nil || info.Size() > 200_000 {
				t.Errorf("%v: the report is %+v, %v", length, info, err)
			}
			saved, err := ReadPart(path)
			if err != nil {
				t.Fatal(err)
			}
			exact, read = append(exact, run), append(read, saved)
		}
		merged := func(parts []*Run) *Report {
			whole, err := Merge(parts)
			if err != nil {
				t.Fatal(err)
			}
			return Build(whole)
		}
		r, want := merged(read), merged(exact).Phases["rush"]
		if got := r.Phases["rush"]; got.Goodput != want.Goodput || *got.AckP99 != *want.AckP99 || *got.RefusalP99 != *want.RefusalP99 || *got.GeneratorCores != 4 {
			t.Errorf("%v: got %+v, want %+v", length, got, want)
		}
		if r.LongestGapMS != 700 || len(r.Violations) != 1 || len(r.Seconds) < 70 {
			t.Errorf("%v: %d rows, a gap of %d ms, and violations %q", length, len(r.Seconds), r.LongestGapMS, r.Violations)
		}
	}
}
