package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALoopThatStopsTurningIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLoop()
		defer l.stop()
		time.Sleep(stuckAfter / 2)
		early := l.Healthy()
		if time.Sleep(stuckAfter); !early || l.Healthy() {
			t.Errorf("healthy: %v at first, and %v in the end", early, l.Healthy())
		}
	})
}
