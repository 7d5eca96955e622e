package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

// turnTaker is the part of a node that the ingress's goroutine drives.
type turnTaker interface {
	AdvanceIngress() (next time.Time)
	CloseIngress()
}

// ingressRunner is the goroutine that gives the ingress its turns.
type ingressRunner struct{ wakeUp chan struct{} }

func (r *ingressRunner) wake() { pause.Wake(r.wakeUp) }

// start returns a function that ends the goroutine, once it has answered every write.
func (r *ingressRunner) start(n turnTaker) (stop func()) {
	var stopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		defer n.CloseIngress()
		timer := time.AfterFunc(0, r.wake)
		defer timer.Stop()
		ticks := time.NewTicker(ingress.Tick)
		defer ticks.Stop()
		for due := (time.Time{}); !stopping.Load(); {
			select {
			case <-r.wakeUp:
			case <-ticks.C:
			}
			if next := n.AdvanceIngress(); !next.IsZero() && !next.Equal(due) {
				due = next
				timer.Reset(time.Until(next))
			}
		}
	})
	return func() {
		stopping.Store(true)
		r.wake()
		running.Wait()
	}
}
