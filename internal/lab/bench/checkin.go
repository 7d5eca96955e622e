package bench

import (
	"context"
	"sync"

	"github.com/weirlog/weir/api"
)

const (
	checkInWorkers = 64
	checkInQueue   = 1024
)

// checkIns sends the reports of gateways that are held back.
type checkIns struct {
	site  *site
	queue chan api.CheckIn
}

func newCheckIns(s *site) *checkIns {
	return &checkIns{site: s, queue: make(chan api.CheckIn, checkInQueue)}
}

// CheckIn implements part of load.Observer.
func (c *checkIns) CheckIn(request api.CheckIn) {
	select {
	case c.queue <- request:
	default: // a later report makes up for it
	}
}

func (c *checkIns) run(ctx context.Context) {
	var workers sync.WaitGroup
	for turn := range checkInWorkers {
		workers.Go(func() {
			for ; ; turn++ {
				select {
				case request := <-c.queue:
					patient, cancel := context.WithTimeout(ctx, answerTimeout)
					_, _ = c.site.validators.at(turn).Call(patient, api.PathCheckIn, request, new(api.CheckInResult))
					cancel()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
}
