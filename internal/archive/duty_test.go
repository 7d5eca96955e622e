package archive_test

import (
	"maps"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/archive"
)

func TestValidatorsJoinInOneAtATimeWhileNobodyReports(t *testing.T) {
	for _, c := range []struct {
		name       string
		batches    int
		candidates []string // the last leads, and v1 has last uploaded
		seconds    map[string]int
	}{
		{"the uploader hangs", 1, []string{"v0", "v1", "v2"}, map[string]int{"v1": 0, "v0": 15, "v2": 18}},
		{"the uploader is down", 1, []string{"v0", "v2"}, map[string]int{"v0": 0, "v2": 3}},
		{"the uploader leads", 1, []string{"v0", "v2", "v1"}, map[string]int{"v0": 0, "v2": 3, "v1": 6}},
		{"the log is idle", 0, []string{"v0", "v1", "v2"}, map[string]int{"v1": 60, "v0": 74, "v2": 77}},
	} {
		w, got := archived(t, 0), map[string]int{}
		w.write(c.batches)
		for _, name := range []string{"v0", "v1", "v2"} {
			duty := archive.Duty{Name: name}
			for second := range 100 {
				if duty.Due(founding.Add(time.Duration(second)*time.Second), new(w.source()), c.candidates, c.candidates[len(c.candidates)-1], false) {
					got[name] = second
					break
				}
			}
		}
		if !maps.Equal(got, c.seconds) {
			t.Errorf("when %s, the first rounds begin after %v seconds", c.name, got)
		}
	}
}

func TestLagIsNeverUnderstated(t *testing.T) {
	var lag archive.Lag
	at := func(second, archived uint64) time.Duration {
		return lag.Observe(founding.Add(time.Duration(second)*time.Second), min(second, 10_000), archived)
	}
	for second := uint64(1); second <= 10_000; second++ {
		if got := at(second, 0); got != time.Duration(second-1)*time.Second {
			t.Fatalf("%d seconds into an outage, the lag is %v", second, got)
		}
	}
	if half, nearly, all := at(10_000, 5_000), at(10_000, 9_997), at(20_000, 10_000); half < 4_999*time.Second || nearly != 2*time.Second || all != 0 {
		t.Fatalf("while it catches up, the lag is %v, %v and %v", half, nearly, all)
	}
}
