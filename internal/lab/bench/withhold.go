package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// noise draws the pauses of a busy host. Short ones are many and long ones few, so that
// each doubling of their length takes an equal part of the time.
type noise struct {
	random            *rand.Rand
	shortest, longest float64
	part              float64
}

func (n *noise) pause() time.Duration {
	return time.Duration(1 / (1/n.shortest - n.random.Float64()*(1/n.shortest-1/n.longest)))
}

// spell is how long the host runs between two pauses.
func (n *noise) spell() time.Duration {
	meanPause := n.shortest
	if n.longest > n.shortest {
		meanPause = math.Log(n.longest/n.shortest) / (1/n.shortest - 1/n.longest)
	}
	return time.Duration(n.random.ExpFloat64() * meanPause * (1 - n.part) / n.part)
}

// withhold stops each of a fault's validators at random, until it is undone.
func (p *faults) withhold(ctx context.Context, f *fault) (undo func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var hosts sync.WaitGroup
	var withheld atomic.Int64
	began := time.Now()
	for _, i := range f.nodes {
		n := noise{rand.New(rand.NewPCG(f.seed, uint64(i))), float64(f.Pauses[0]), float64(f.Pauses[1]), f.Part}
		hosts.Go(func() {
			for pause.For(ctx, n.spell()) {
				withheld.Add(int64(p.cluster.Withhold(i, n.pause())))
			}
		})
	}
	return func() error {
		cancel()
		hosts.Wait()
		part := float64(withheld.Load()) / float64(time.Since(began)) / float64(max(len(f.nodes), 1))
		f.event.Withheld = math.Round(1000*part) / 1000
		return nil
	}
}
