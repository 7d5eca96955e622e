package rank

import (
	"testing"
	"time"
)

func TestWhichDelaysAnotherLeaderWouldEscape(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		when string
		symptoms
		harmful bool
	}{
		{"a light load is late between regions", symptoms{delay: 12 * ms, late: 12 * ms, logRate: 1e6, betweenRegions: true, writes: true}, true},
		{"a rush is late between regions", symptoms{delay: 40 * ms, late: 20 * ms, logRate: 90e6, betweenRegions: true, writes: true}, false},
		{"a rush is very late between regions", symptoms{delay: 60 * ms, late: 20 * ms, logRate: 90e6, betweenRegions: true, writes: true}, true},
		{"idle links are late between regions", symptoms{delay: 60 * ms, late: 60 * ms, betweenRegions: true}, false},
		{"a rush makes all its links late", symptoms{delay: 40 * ms, late: 40 * ms, logRate: 1e6, writes: true}, false},
		{"all its links are very late", symptoms{delay: 60 * ms, late: 60 * ms, logRate: 1e6, writes: true}, true},
		{"its own work makes it pause", symptoms{delay: 90 * ms, late: 90 * ms, pauses: 30 * ms, writes: true}, false},
		{"its links queue in a rush", symptoms{delay: 30 * ms, late: 30 * ms, queue: 30 * ms, logRate: 90e6, writes: true}, true},
		{"its links queue only commands", symptoms{delay: 30 * ms, late: 30 * ms, queue: 30 * ms, registering: true}, false},
	} {
		if got := c.symptoms.harmful(); got != c.harmful {
			t.Errorf("when %s: harmful is %v", c.when, got)
		}
	}
}
