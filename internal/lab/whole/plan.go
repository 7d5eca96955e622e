package whole

import (
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// plan is what stays the same through a run.
type plan struct {
	seed       uint64
	validators int
	// length is that of the load and the faults, and gap is the mean time between two acts of one kind.
	length, gap time.Duration
	// delay is the least that a packet takes.
	delay time.Duration
	// A sync of the log takes syncTime, and so long for its bytes.
	syncTime           time.Duration
	diskBytesPerSecond int
	segmentBytes       int64
	indexSpan          int
	bound              int64
	scheme             api.Scheme
	// turn is the outboxes' after a restore.
	turn time.Duration
	// fastClocks is never drawn, since it takes away the checks that go by the validators' time.
	fastClocks bool
}

func drawPlan(seed uint64) plan {
	const ms = time.Millisecond
	d := plan{seed: seed}.dice("plan")
	return plan{
		seed: seed, validators: pick(d, 3, 3, 3, 3, 5),
		length: d.between(20*time.Second, 45*time.Second), gap: pick(d, time.Second, 3*time.Second, 6*time.Second),
		delay:    pick(d, ms/5, ms/5, 2*ms, 15*ms),
		syncTime: pick(d, ms/2, 5*ms, 30*ms), diskBytesPerSecond: pick(d, 100<<10, 1<<20, 100<<20),
		segmentBytes: pick[int64](d, 16<<10, 64<<10, 1<<20), indexSpan: pick(d, 128, 1024),
		bound:  pick[int64](d, 120, 1000, api.DefaultMaxBacklog),
		scheme: pick(d, api.Synthetic, api.Synthetic, api.Synthetic, api.Ed25519),
		turn:   pick(d, 2*time.Second, api.TurnLength, api.TurnLength),
	}
}

// dice is safe for concurrent use.
type dice struct {
	mu     sync.Mutex
	random *rand.Rand
}

// dice gives each purpose numbers of its own, so that the order of goroutines, or a new feature, changes few draws.
func (p plan) dice(purpose string) *dice {
	h := fnv.New64a()
	h.Write([]byte(purpose))
	return &dice{random: rand.New(rand.NewPCG(p.seed, h.Sum64()))}
}

// Uint64 implements rand.Source.
func (d *dice) Uint64() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.random.Uint64()
}

// fork is for a goroutine that a user starts.
func (d *dice) fork() *dice { return &dice{random: rand.New(rand.NewPCG(d.Uint64(), d.Uint64()))} }

// upTo is below n.
func (d *dice) upTo(n int) int { return int(d.Uint64() % uint64(n)) }

func (d *dice) chance(p float64) bool { return float64(d.upTo(1e6)) < p*1e6 }

func (d *dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Uint64()%uint64(most-least+1))
}

func pick[T any](d *dice, from ...T) T { return from[d.upTo(len(from))] }

func shuffled[T any](d *dice, all []T) []T {
	mixed := make([]T, len(all))
	for i, from := range rand.New(d).Perm(len(all)) {
		mixed[i] = all[from]
	}
	return mixed
}
