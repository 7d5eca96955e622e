package rush

import (
	"cmp"
	"math"
	"time"
)

const (
	second        = time.Second
	referenceDisk = 11 << 20
	// A record is its payload and about this much more.
	recordOverhead = 90
	typicalRecord  = 250
	diskLimit      = referenceDisk / float64(typicalRecord)
	// timeout is how long a gateway waits for an answer.
	timeout = time.Second
)

// scenario is a cluster and its traffic. Zero values are month-end's.
type scenario struct {
	seed       uint64
	validators int
	machine    // of every validator, unless a change says otherwise
	bound      int64
	// leaderIntake is the bytes of records a second that the leader's link or loop can take. Zero is no limit.
	leaderIntake float64

	merchants int
	// weight is every merchant's, and the rogues' too unless they have their own.
	weight, rogueWeight float64
	// even gives every merchant the same rate.
	even bool
	// recordBytes is the merchants' mean. Large records let a few stand for a fast disk's load.
	recordBytes int
	// batch is the writes in a request, for merchants that ignore hints.
	batch      int
	obeysHints bool
	oneIngress bool
	// largeEvery makes every nth merchant's records 16 times as large.
	largeEvery int
	// burstEvery makes every nth merchant send each second's writes at its start.
	burstEvery int

	// rogues are gateways of equal rates beside the merchants.
	rogues, rogueBytes int
	roguesObey         bool
	wallets            wallets

	phases []phase
	// watch is called as the first phase begins.
	watch func(*traffic)
}

type phase struct {
	length                      time.Duration
	rate, rogueRate, walletRate float64 // writes a second
	// change alters the machines as the phase begins.
	change func(machines []machine)
	// stall stops every disk for this long as the phase begins.
	stall time.Duration
	// frozen stops the validators too, so the requests of the stall reach them all at once as it ends.
	frozen bool
	// down stops every validator for the phase.
	down bool
	// election leaves the phase without a leader. The next has only the last grant to go by.
	election bool
	// unreachable fails every attempt at once, as when the proxies are down.
	unreachable bool
}

func (s scenario) withDefaults() scenario {
	s.validators, s.merchants, s.batch = cmp.Or(s.validators, 9), cmp.Or(s.merchants, 35_000), cmp.Or(s.batch, 1)
	s.roundTrip, s.sync = cmp.Or(s.roundTrip, 300*time.Microsecond), cmp.Or(s.sync, 2*time.Millisecond)
	s.rate, s.recordBytes = cmp.Or(s.rate, referenceDisk), cmp.Or(s.recordBytes, typicalRecord)
	s.rogues, s.rogueBytes = cmp.Or(s.rogues, 10), cmp.Or(s.rogueBytes, s.recordBytes)
	s.weight, s.rogueWeight = cmp.Or(s.weight, 1), cmp.Or(s.rogueWeight, s.weight, 1)
	return s
}

// machines returns the validators as the first phase finds them.
func (s *scenario) machines() []machine {
	machines := make([]machine, s.validators)
	for i := range machines {
		machines[i] = s.machine
	}
	machines[0].roundTrip = 0
	if change := s.phases[0].change; change != nil {
		change(machines)
	}
	return machines
}

func (s *scenario) isTimed(g int) bool { return s.burstEvery > 0 && g%s.burstEvery == 0 }

func (s *scenario) popularity(g int) float64 {
	if s.even {
		return 1
	}
	return math.Pow(float64(g+1), -0.9)
}

func (s *scenario) meanBytes(g int) int {
	switch {
	case g >= s.merchants:
		return s.rogueBytes
	case s.largeEvery > 0 && g%s.largeEvery == 1:
		return 16 * s.recordBytes
	}
	return s.recordBytes
}

func (s *scenario) weightOf(g int) float64 {
	if g >= s.merchants {
		return s.rogueWeight
	}
	return s.weight
}

func everyDisk(change func(*machine)) func([]machine) {
	return func(machines []machine) {
		for i := range machines {
			change(&machines[i])
		}
	}
}

func diskRate(rate float64) func([]machine) { return everyDisk(func(m *machine) { m.rate = rate }) }
