package sim

import (
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

const ms = time.Millisecond

// plan is the shape of one run.
type plan struct {
	validators   int
	bound        api.Bound
	retention    api.Retention
	segmentBytes int64
	indexSpan    int
	// These are so few in most runs that ingresses pack Forwards, and workers open them.
	packBytes, workerBytes int
	// lightRate is so low in many runs that entries and bodies go through relays.
	lightRate float64
	// trustOwnDisk is never drawn, since it is not safe beside rollbacks.
	trustOwnDisk bool
	// listsEveryPeer puts each new machine into the configurations of the older ones too.
	listsEveryPeer bool

	latency time.Duration // one way
	// distant puts machines at a second site.
	distant [maxMachines]bool
	// farther is added to the way between the sites, in each direction.
	farther time.Duration
	regions [maxMachines]region
	// grain is the longest that a loop takes to get round to Advance.
	grain time.Duration
	// encode sends messages through their wire format, which is slow.
	encode bool

	syncDelay      time.Duration
	evenSyncs      bool // or else each takes up to half more or less
	bytesPerSecond int
	// cachesAll gives each machine a page cache that holds its whole disk.
	cachesAll bool

	payloadBytes int
	// allDated gives every write a UUIDv7, which lets the index hold its runs in memory.
	allDated bool
	// These two are never drawn, so that each seed can be played both ways.
	bundles, deadlines bool
	requestGap         time.Duration // the mean, in a rush

	foundingFaults int
	storm          time.Duration
	faultGap       time.Duration
	// ambushes is the chance of a further fault after each line that a validator logs.
	ambushes float64
	// faults is a random part of all the kinds, so that some runs go deep in a few.
	faults []fault
}

// region is a named place. The way between two is the longer of their delays.
type region struct {
	name  string
	delay time.Duration
}

var regions = []region{{"home", 0}, {"near", 5 * ms}, {"far", 15 * ms}}

func drawPlan(random *rand.Rand) plan {
	p := plan{
		validators:     pick(random, 3, 3, 3, 5, 5, 9),
		segmentBytes:   pick[int64](random, 2<<10, 8<<10, 8<<10, 32<<10, 1<<20),
		indexSpan:      pick(random, 32, 128, 1024),
		latency:        pick(random, ms/10, ms, 5*ms, 40*ms),
		grain:          pick(random, ms/10, ms, 3*ms),
		encode:         random.IntN(8) == 0,
		syncDelay:      pick(random, ms, 4*ms, 10*ms, 30*ms),
		payloadBytes:   pick(random, 16, 16, 200, 2000),
		foundingFaults: pick(random, 0, 0, 0, 3),
		faultGap:       pick(random, 150*ms, 300*ms, 700*ms, 1500*ms),
	}
	p.ambushes = pick(random, 0, 0.3, 1) / float64(p.validators)
	p.storm = pick[time.Duration](random, 20, 36, 36, 100) * time.Second / time.Duration(p.validators)
	p.requestGap = pick(random, 2*ms, 5*ms) * time.Duration(p.validators)
	p.bytesPerSecond = pick(random, 100, 400, 100_000) * (p.payloadBytes + 200)
	p.bound = drawBound(random, p.validators)
	if random.IntN(2) == 0 {
		p.retention = drawRetention(random)
	}
	if random.IntN(5) == 0 {
		for i := range p.distant {
			p.distant[i] = random.IntN(3) == 0
		}
	}
	share := pick(random, 0.25, 0.5, 1)
	for len(p.faults) == 0 {
		for _, f := range faults {
			if random.Float64() < share {
				p.faults = append(p.faults, f)
			}
		}
	}
	p.allDated = random.IntN(3) == 0
	p.packBytes, p.workerBytes = pick(random, 1, 400, 0), pick(random, 1, 400, 0)
	p.lightRate = pick[float64](random, 1, 1, 0)
	return p
}

func drawBound(random *rand.Rand, validators int) api.Bound {
	listed := int64(validators + maxAdded)
	return api.Bound{MaxBacklog: listed * pick[int64](random, 1, 3, 10, 1000), MaxBacklogBytes: listed * int64(record.MaxBytes)}
}

func drawRetention(random *rand.Rand) api.Retention {
	return pick(random, api.Retention{MaxBytes: 1}, api.Retention{MaxBytes: 16 << 10}, api.Retention{MaxSeconds: 1})
}
