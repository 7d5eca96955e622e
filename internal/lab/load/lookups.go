package load

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/check"
)

const (
	// sampleWrites is enough that few lookups ask for a write that is still in a cache from an earlier one.
	sampleWrites = 1 << 18
	lookupTick   = time.Millisecond
)

// sample holds an even choice of all the writes that a group has had acknowledged. It is safe for concurrent use.
type sample struct {
	// halvings is how many trailing zeros a write must draw to be kept.
	halvings atomic.Int32
	mu       sync.Mutex
	writes   []sampled
}

type sampled struct {
	check.Attempt
	sender *identity
	id     api.ID
	zeros  int32
}

func (s *sample) offer(w *write, noise uint64) {
	zeros := int32(bits.TrailingZeros64(noise))
	if zeros < s.halvings.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writes = append(s.writes, sampled{w.Attempt, &w.sender.identity, w.id(), zeros}); len(s.writes) >= sampleWrites {
		least := s.halvings.Add(1)
		s.writes = slices.DeleteFunc(s.writes, func(w sampled) bool { return w.zeros < least })
	}
}

func (s *sample) draw(random *rand.Rand) (w sampled, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.writes) == 0 {
		return sampled{}, false
	}
	return s.writes[random.IntN(len(s.writes))], true
}

// lookUp makes a group's lookups until the load ends.
func (g *Generator) lookUp(ctx context.Context, of *group) {
	p := g.options.Population
	random := rand.New(rand.NewPCG(p.scenario.Seed, uint64(of.index)))
	for made := 0; pause.For(ctx, lookupTick) && g.now() < g.schedule.Load().end(); {
		for due := int(g.now().Seconds() * of.LookupsPerSecond * of.share); made < due && ctx.Err() == nil && g.now() < g.schedule.Load().end(); made++ {
			if w, ok := of.sample.draw(random); ok {
				request := api.OwnLookup{Gateway: w.sender.name(), ID: w.id}
				request.Signature = p.sign(w.sender, uint64(made), request.Signed(g.options.LogID))
				g.options.Observer.LookUp(Lookup{w.Attempt, request})
			}
		}
	}
}
