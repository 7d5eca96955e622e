package flow

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// inARush is a quick disk of 10 MiB/s that has been offered twice that for a while.
func inARush(t *testing.T) *script {
	s := newScript(t, 2*ms, 10*mib)
	s.offer(5*mib, 2*second)
	s.offer(20*mib, 3*second)
	return s
}

func TestARushRunsNearTheDisksRateAndEndsByItself(t *testing.T) {
	s := inARush(t)
	between(s, "goodput", s.offer(20*mib, 5*second), 9.3*mib, 10.1*mib)
	between(s, "the longest wait", s.longestWait, 50*ms, DefaultTarget)
	between(s, "all the fair shares", s.gateways*s.Figures().FairRate, 9*mib, 11*mib)
	s.offer(5*mib, 2*second)
	s.offer(5*mib, second)
	s.wantNobodyLimited()
}

func TestASlowSyncAloneLimitsNobody(t *testing.T) {
	s := newScript(t, 50*ms, 1e6*mib)
	for _, load := range []float64{6 * mib, 22 * mib, 60 * mib} {
		s.offer(load, 3*second)
		s.wantNobodyLimited()
	}
}

func TestASyncThatBecomesSlowIsNotTakenForAQueue(t *testing.T) {
	s := inARush(t)
	s.sync, s.rate = 60*ms, 1e6*mib
	s.offer(20*mib, 6*second)
	between(s, "the fixed delay", s.Figures().Fixed, 30*ms, 120*ms)
	s.offer(20*mib, 2*second)
	s.wantNobodyLimited()
}

func TestAQueueIsNotTakenForASlowSync(t *testing.T) {
	s := inARush(t)
	s.rate /= 4
	s.offer(20*mib, 30*second)
	between(s, "the fixed delay", s.Figures().Fixed, 0, 8*ms)
	between(s, "goodput", s.offer(20*mib, 3*second), 2.3*mib, 2.55*mib)
	between(s, "the longest wait", s.longestWait, 50*ms, DefaultTarget)
}

// Gateways with few connections never fill a window that was learnt on a fast disk,
// and their commits then come in lumps of any size.
func TestASlowedDiskIsNoticedWhateverTheLumps(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		within := func(least, most float64) float64 { return least * math.Pow(most/least, random.Float64()) }
		s := newScript(t, 0, 1000*mib)
		load := within(10*mib, 100*mib)
		s.offer(load, 2*second)
		s.sync, s.rate, s.mostHeld = 2*ms, within(mib, 8*mib), within(mib, 10*mib)
		s.offer(load, 2*second+3*Duration(s.mostHeld/s.rate))
		s.offer(load, 2*Duration(s.mostHeld/s.rate))
		if s.longestWait > 3*DefaultTarget {
			t.Errorf("seed %d: writes still wait %v, with %+v", seed, s.longestWait, s.Figures())
		}
	}
}

func TestAWindowForAFastDiskIsNotFilledOnceCommitsAreOverdue(t *testing.T) {
	s := newScript(t, 0, 1000*mib)
	s.offer(20*mib, 2*second)
	s.sync, s.rate = 2*ms, 2*mib
	s.offer(20*mib, 20*second)
	between(s, "the longest wait", s.longestWait, DefaultTarget, 400*ms)
}

func TestALongerRoundTripIsNotTakenForASlowSync(t *testing.T) {
	s := inARush(t)
	s.trip = 120 * ms
	s.offer(20*mib, 12*second)
	between(s, "the longest wait", s.longestWait, s.trip, 450*ms)
	between(s, "the fixed delay", s.Figures().Fixed, 0, 8*ms)
	between(s, "goodput", s.offer(20*mib, 3*second), 9*mib, 10.1*mib)
}

func TestWaitsShortenWhenSyncsBecomeQuick(t *testing.T) {
	s := newScript(t, 50*ms, 10*mib)
	s.offer(20*mib, 10*second)
	s.sync = 2 * ms
	s.offer(20*mib, 20*second)
	s.offer(20*mib, 2*second)
	between(s, "the longest wait", s.longestWait, 50*ms, DefaultTarget)
}

func TestALongerTargetBuysGoodput(t *testing.T) {
	s := newScript(t, 8*ms, 10*mib)
	s.Controller = New(s.now, 4*DefaultTarget, s.sync, Figures{})
	s.offer(20*mib, 8*second)
	between(s, "goodput", s.offer(20*mib, 10*second), 9.3*mib, 10.1*mib)
	between(s, "the longest wait", s.longestWait, 2*DefaultTarget, 5*DefaultTarget)
}

func TestABurstIsTakenAndALargerOneOnceBurstsAreKnown(t *testing.T) {
	s := newScript(t, 2*ms, 10*mib)
	s.offer(5*mib, 3*second)
	for _, burst := range []float64{1.8 * mib, 4 * mib} {
		s.offer(burst/0.02, 20*ms)
		s.wantNobodyLimited()
		s.offer(2*mib, second)
		s.wantNobodyLimited()
	}
}

func TestWithNoCommitsThereIsSoonNoCredit(t *testing.T) {
	s := inARush(t)
	s.syncEnds = s.now.Add(time.Hour)
	s.offer(20*mib, 10*second)
	between(s, "bytes held", float64(s.usage.Held), 0, 3*mib)
	between(s, "credit left", s.Credit(&s.usage).Most-float64(s.usage.Held), -3*mib, 1)
}

func TestSlackGivesUpAFifthAndTakesItBack(t *testing.T) {
	s := inARush(t)
	full := s.offer(20*mib, 3*second)
	s.slack = 0.2
	s.offer(20*mib, 2*second)
	between(s, "goodput with slack", s.offer(20*mib, 20*second), 0.76*full, 0.86*full)
	s.slack = 0
	s.offer(20*mib, second)
	between(s, "goodput afterwards", s.offer(20*mib, 2*second), 0.97*full, 1.03*full)
}

func TestTheNextLeaderStartsFromTheLastGrant(t *testing.T) {
	s := inARush(t)
	var grant wire.Grant
	s.Fill(&grant, &s.usage)
	// Its first entry waited behind the last term's.
	next := newScript(t, s.sync, s.rate)
	next.Controller = New(next.now, DefaultTarget, 300*ms, FiguresOf(&grant))
	between(next, "goodput in the first second", next.offer(20*mib, second), 8.5*mib, 10.1*mib)
	between(next, "the longest wait", next.longestWait, 0, 3*DefaultTarget/2)
}

func TestAFarIngressGetsCreditForItsRoundTrip(t *testing.T) {
	s := inARush(t)
	near, far := &Usage{}, &Usage{RoundTrip: 150 * ms}
	s.Advance(s.now, Situation{Usages: []*Usage{near, far}})
	s.OnReport(near, &wire.Forward{WantedBytes: mib})
	s.OnReport(far, &wire.Forward{WantedBytes: mib})
	onItsWay := s.Credit(far).Rate * 0.150
	between(s, "half of capacity", s.Credit(far).Rate, 4.5*mib, 5.2*mib)
	between(s, "its extra credit", s.Credit(far).Open-s.Credit(near).Open, onItsWay-1, onItsWay+1)
}

func TestAFirstSyncThatMetABusyDiskIsSoonForgotten(t *testing.T) {
	s := newScript(t, 150*ms, mib/2)
	s.offer(mib, 3*second)
	s.sync = 10 * ms
	s.offer(mib, 25*second)
	between(s, "the fixed delay", s.Figures().Fixed, 0, 14*ms)
}

func TestTheNextLeaderKeepsTheFairRateWhileOnlyLightGatewaysAreBack(t *testing.T) {
	s := newScript(t, ms, 100*mib)
	s.Controller = New(s.now, DefaultTarget, ms, Figures{Window: 10 * mib, Turnaround: 100 * ms, FairRate: 40 * mib})
	s.offer(15*mib, 500*ms)
	between(s, "the fair rate", s.Figures().FairRate, 39*mib, 41*mib)
}

// Registering gateways measures the disks, but earns no room.
func TestALoadThatBeginsFromNothingGetsCreditByWhatTheDisksHaveMeasured(t *testing.T) {
	s := newScript(t, 2*ms, 125*mib)
	s.trip, s.knownTrip, s.disk = 40*ms, 40*ms, Disk{BareSync: s.sync, Rate: s.rate}
	s.offer(0, second)
	s.offer(36*mib, second)
	s.wantNobodyLimited()
}
