package flow

import "time"

const (
	// DefaultTarget is about the longest that a write waits in a rush, on a disk whose syncs are quick.
	DefaultTarget = 105 * time.Millisecond
	// TypicalWrite stands for the mean size of a write, in bytes, until that is known.
	TypicalWrite = 250.0
)

// Every number in the laws, with its unit. A "wait" is the mean delay at the disks
// that is worth having. journal/flow-controller.md says how they were chosen.
const (
	// The wait.
	waitOfTarget = 0.56  // of the target delay, at least
	syncsOfWait  = 12.0  // fixed delays that a slow sync is worth waiting for
	hostNoise    = 0.003 // seconds of fixed delay that are worth no longer wait
	slowSyncWait = 0.185 // seconds beyond two fixed delays, at most

	// Capacity.
	startRate     = 6291456.0 // bytes a second, until commits say otherwise
	startWait     = 0.09      // seconds; a longer wait lowers that in proportion
	earnedRoom    = 2.0       // bytes of burst room, for each byte committed in the term
	leastRate     = 65536.0   // bytes a second
	mostHeadroom  = 8.0       // times the present rate, that capacity may be taken to be
	timerNoise    = 0.001     // seconds
	commitMemory  = 3.0       // commit delays
	stallSpacing  = 4.0       // times a long gap; another that begins sooner after it counts against capacity
	leastMemory   = 0.02      // seconds
	slackRecovery = 1.0       // seconds of quick commits, in which it makes up most of a fall during slack

	// The dip.
	dipAbove   = 0.6  // waits of delay, below which there is no need for one
	dipDepth   = 0.2  // of the bytes at the disks, that it leaves
	dipLength  = 0.11 // seconds, at least: longer than a throttle's slice
	dipError   = 0.3  // of the delay that it finds
	dipChange  = 1.3  // times; a change of capacity that calls for another
	dipSpacing = 5.0  // horizons, at least
	dipEvery   = 50.0 // seconds, at most
	dipCalm    = 1.5  // seconds of short delays, that make one needless where syncs are slow

	// The queue.
	shortWaits   = 0.7   // waits, below which even a write over its share is taken
	openWaits    = 1.45  // waits, up to which any write within its share is taken
	gradedWaits  = 1.68  // waits; up to here, the less a gateway has written the further it may go
	chanceWrites = 140.0 // more for both, in a queue of few writes
	chanceFades  = 0.2   // waits less, so that a queue of many gets none
	lightChances = 4.0   // times that, for light gateways beyond the burst room
	longWaits    = 1.7   // waits, beyond which the queue is long
	longWrites   = 7.0   // writes more, since a few large ones make no overload

	// Pressure, which tells a burst from overload.
	firstBurst     = 0.26  // seconds of work that a burst may queue
	laterBursts    = 0.7   // the same, where bursts have been seen
	burstSpike     = 2.5   // times capacity, at least, that a burst arrives at
	burstMemory    = 600.0 // seconds
	standingWaits  = 0.32  // for which a long queue must grow, to be overload
	spikePower     = 2.7   // the power of a spike by which that grows
	overflowWaits  = 0.85  // the same, for writes that find the burst room full
	drainBursts    = 2.5   // times its length, that a burst may take to drain
	slowedHorizons = 2.0   // of delay that no burst explains, which show that the disks have slowed
	calmWaits      = 9.5   // for the pressure to fall by 1
	calmStarved    = 0.06  // of the demand, below which it falls
	firstLightUse  = 4.0   // writes, that a gateway may have made lately to be light as overload begins
	lightUseSlope  = 3.3   // that falls by e to this power as the pressure rises by 1
	closedWaits    = 0.45  // that a closed burst room takes from the queue

	// The fair rate.
	firstFairRate  = 0.04  // of capacity
	leastFairRate  = 25.0  // bytes a second
	queueGain      = 0.5   // of capacity, for each wait that the queue is too long or short
	nearGain       = 0.15  // of that, when the queue is nearly right
	steerGain      = 1.8   // times the change that is wanted, for each lag before it shows
	starvedGain    = 10.0  // times the part of the demand that finds no credit
	passingGain    = 2.0   // the same, with no pressure: a short stall says little of shares
	mostCut        = 0.7   // of the load, that this may cut it by
	largeShare     = 0.095 // of capacity; a fair rate beyond it counts paused gateways as demand
	pausedHorizons = 2.0   // for which it counts them
	lagWrites      = 2.0   // of each heavy gateway, before a new rate shows
	heavyLag       = 5.0   // horizons more, when all of the load follows the rate
	busyHorizons   = 3.0   // for which a lull is not taken for idleness, in a queue of few writes
	lullAfterBurst = 1.0   // seconds, for which the rate rises more slowly
	riseAfterBurst = 0.4   // of its usual speed
	leastHeavy     = 0.25  // of the load, that is taken to follow the rate
	loadMemory     = 0.35  // waits
	targetFullness = 0.75  // of a validator's ceiling, or of its queue of signature checks

	// The split among validators.
	demandMemory = 0.07     // seconds
	leastWrites  = 40.0     // of an empty queue, that any validator may take
	tripMargin   = 1.25     // times what is expected to be on its way from a validator
	leastPart    = 0.015625 // of the demand, for a quiet validator
	slackRate    = 0.8      // of capacity, while a validator needs room to catch up

	// The gate.
	bucketWrites      = 7.0  // a bucket's depth, beyond one horizon at the fair rate
	mostDebt          = 2.0  // depths of its bucket, that a gateway may owe
	overdraftHorizons = 4.0  // at the fair rate, that it may owe if that is more
	useMemory         = 2.0  // seconds
	gradedSpan        = 7.0  // across the graded credit, the use allowed falls by e to this power
	gradedFullness    = 0.85 // of the ceiling, above which that is graded too
	lightPart         = 0.44 // of the fair rate

	// Hints.
	findingHorizons = 4.8  // that the fair rate takes to find its level
	foresight       = 5.0  // times as long as limiting has lasted, that a hint trusts it to last
	returnRate      = 0.38 // of capacity, for gateways told to come back for credit
	longestQueue    = 2.0  // seconds, of those gateways
	longestHint     = 60.0 // seconds
)
