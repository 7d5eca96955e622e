package server

import (
	"testing"
	"testing/synctest"

	"github.com/weirlog/weir/internal/protocol/host"
)

func TestLookupsAndCatchUpReadsDoNotWaitForEachOther(t *testing.T) {
	for stuck, other := range map[host.Worker]host.Worker{host.Readers: host.Lookups, host.Lookups: host.Readers} {
		synctest.Test(t, func(t *testing.T) {
			l := newLoop()
			defer l.stop()
			for range readerWorkers + host.LookupWorkers {
				l.Go(stuck, func() { <-l.Stopped }, func() {})
			}
			l.Go(other, func() {}, func() {})
			if synctest.Wait(); len(l.done) != 1 {
				t.Errorf("a job for worker %d waits for worker %d", other, stuck)
			}
		})
	}
}
