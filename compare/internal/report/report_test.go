package report

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/compare/internal/machine"
	"github.com/weirlog/weir/compare/internal/plan"
)

// oneRun is ten seconds on two servers, of which sampled used a core each.
func oneRun(minute int64, committed int64, sampled int, check load.Check) Results {
	from := time.Unix(60*minute, 0)
	to := from.Add(10 * time.Second)
	r := Results{Runs: []Run{{
		Trial: plan.Trial{System: plan.Etcd, Mode: plan.Put}, Servers: 2, Check: &check,
		Measures: []load.Measure{{Load: plan.Load{Batch: 1, Window: 8}, From: from, To: to, Committed: committed, P99: time.Duration(minute) * time.Millisecond}},
	}}}
	for range sampled {
		r.Usage = append(r.Usage, machine.Usage{Samples: []machine.Sample{{At: from.Add(-time.Second)}, {At: to.Add(time.Second), Seconds: 12}}})
	}
	return r
}

func TestTheTableGivesMedianAndWorst(t *testing.T) {
	path := filepath.Join(t.TempDir(), "results.jsonl")
	for _, r := range []Results{
		oneRun(1, 100_000, 2, load.Check{}),
		oneRun(2, 400_000, 2, load.Check{Violations: []string{"lost_write"}}),
		oneRun(3, 200_000, 1, load.Check{}), // its CPU is not known, so must not count
	} {
		if err := r.Append(path); err != nil {
			t.Fatal(err)
		}
	}
	results, err := Read(path)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	results.WriteTable(&table)
	for _, want := range []string{"| etcd × 2, put | batch 1, window 8 | 20000 (10000) | 2 (3) | 125.0 (200.0) |", "| 2 of 3 |"} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("no %q in\n%s", want, &table)
		}
	}
}
