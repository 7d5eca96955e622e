package flow

import (
	"testing"
	"time"
)

func TestFastDisksThatSlowDownBuildNoLongQueue(t *testing.T) {
	s := newScript(t, 100*time.Microsecond, 2000*mib)
	s.offer(450*mib, 15*time.Second)
	s.offer(450*mib, time.Second)
	s.wantNobodyLimited()

	s.rate, s.syncEnds = 200*mib, s.now // syncs shorter than a tick have left the disk with time in hand
	between(s, "goodput as they slow down", s.offer(450*mib, 3*time.Second), 0.9*s.rate, 1.05*s.rate)
	between(s, "the longest wait", s.longestWait, 0, DefaultTarget)

	s.rate = 2000 * mib
	s.offer(450*mib, 3*time.Second)
	between(s, "goodput once they recover", s.offer(450*mib, time.Second), 440*mib, 460*mib)
}
