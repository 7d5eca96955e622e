package rush

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

const (
	rogues = 10
	// diskLimit is the reference disk's rate over (mean payload + 90 bytes).
	diskLimit = referenceDisk / 250.0
)

// scenario is a cluster and its traffic. Zero values are month-end's.
type scenario struct {
	seed      uint64
	roundTrip time.Duration
	sync      time.Duration
	diskRate  func(now time.Duration) float64
	bound     int64
	// quota makes the disks take their bytes in slices of this length, as a cloud's throttle does.
	quota time.Duration
	// stall stops every disk for this long, once.
	stall, stallAt time.Duration

	merchants int
	// even gives every merchant the same rate.
	even bool
	// scale makes every record this many times as large, so that fewer stand for a fast disk's load.
	scale int

	obeysHints bool
	oneIngress bool
	// largeEvery makes every nth merchant's records 16 times as large.
	largeEvery int
	// burstEvery makes every nth merchant send each second's writes at its start.
	burstEvery int
	phases     []phase
}

type phase struct {
	length          time.Duration
	rate, rogueRate float64
	// down stops every validator for the phase.
	down bool
}

// figures describes one phase.
type figures struct {
	seconds                     float64
	committed, bytes, refused   int
	rogueCommitted              int
	light, lightFirstTry        int
	returns, acceptedOnReturn   int
	waits                       []time.Duration
	settledAfter, lastRefusalAt time.Duration
}

func (f *figures) goodput() float64       { return float64(f.committed) / f.seconds }
func (f *figures) lightFraction() float64 { return float64(f.lightFirstTry) / float64(f.light) }
func (f *figures) onReturn() float64      { return float64(f.acceptedOnReturn) / float64(f.returns) }

func (f *figures) wait(quantile float64) time.Duration {
	if len(f.waits) == 0 {
		return 0
	}
	slices.Sort(f.waits)
	return f.waits[int(quantile*float64(len(f.waits)-1))]
}

func (f *figures) String() string {
	return fmt.Sprintf("goodput %5.0f (%4.1f%% by bytes) refused/s %5.0f p50 %3d p99 %3d light %.4f return %.3f settled %.0fs last refusal %.1fs",
		f.goodput(), 100*float64(f.bytes)/f.seconds/referenceDisk, float64(f.refused)/f.seconds, f.wait(0.5).Milliseconds(), f.wait(0.99).Milliseconds(),
		f.lightFraction(), f.onReturn(), f.settledAfter.Seconds(), f.lastRefusalAt.Seconds())
}

type gateway struct {
	name    string
	pacer   pace.Pacer
	outbox  int
	wakeAt  time.Duration
	refused bool // its next attempt obeys a hint
}

// traffic is Poisson gateways with Zipf 0.9 rates.
type traffic struct {
	*cluster
	gateways   []gateway
	cumulative []float64 // the merchants' shares of the load
	firstLight int       // the first merchant that asks for under half the fair share
	signer     api.Signer
	sequence   uint64
	outboxes   int
	started    time.Duration
	figures    *figures
}

func run(t *testing.T, s scenario) []*figures {
	s.roundTrip, s.sync = cmp.Or(s.roundTrip, 300*time.Microsecond), cmp.Or(s.sync, 2*time.Millisecond)
	s.merchants, s.scale = cmp.Or(s.merchants, 35_000), cmp.Or(s.scale, 1)
	if s.diskRate == nil {
		s.diskRate = diskOf(referenceDisk)
	}
	tr := &traffic{cluster: newCluster(t, s), signer: api.NewSigner(api.Synthetic, [api.KeyBytes]byte{})}
	sum := 0.0
	for g := range s.merchants + rogues {
		tr.gateways = append(tr.gateways, gateway{name: fmt.Sprint(g)})
		if g < s.merchants {
			sum += s.popularity(g)
			tr.cumulative = append(tr.cumulative, sum)
		}
	}
	tr.runUntil(time.Second)
	var all []*figures
	for _, p := range s.phases {
		all = append(all, tr.runPhase(p))
	}
	tr.figures = &figures{}
	tr.runUntil(tr.now + timeout)
	for i, f := range all {
		t.Logf("phase %d: %v", i, f)
	}
	return all
}

func (tr *traffic) runPhase(p phase) *figures {
	tr.figures, tr.started = &figures{seconds: p.length.Seconds()}, tr.now
	tr.firstLight = tr.findFirstLight(p)
	if p.down {
		tr.leader = ingress.Leader{}
		defer tr.boot()
	}
	if tr.burstEvery > 0 {
		for at := time.Duration(0); at < p.length; at += time.Second {
			tr.after(at, func() { tr.burst(p) })
		}
	}
	for offset := 0.0; offset < p.length.Seconds(); offset += tr.random.ExpFloat64() / (p.rate + p.rogueRate) {
		at := time.Duration(offset * float64(time.Second))
		tr.runUntil(tr.started + at)
		if tr.random.Float64()*(p.rate+p.rogueRate) < p.rogueRate {
			tr.attempt(tr.merchants+tr.random.IntN(rogues), false)
		} else if g := tr.drawMerchant(); !tr.isTimed(g) {
			tr.arrive(g)
		}
		if tr.outboxes > int(p.rate/10) {
			tr.figures.settledAfter = tr.now - tr.started
		}
	}
	tr.runUntil(tr.started + p.length)
	return tr.figures
}

// burst brings a second's writes of the timed merchants within 10 ms.
func (tr *traffic) burst(p phase) {
	for range int(p.rate) {
		if g := tr.drawMerchant(); tr.isTimed(g) {
			tr.after(time.Duration(tr.random.Int64N(int64(10*time.Millisecond))), func() { tr.arrive(g) })
		}
	}
}

func (s *scenario) isTimed(g int) bool { return s.burstEvery > 0 && g%s.burstEvery == 0 }

func (s *scenario) popularity(g int) float64 {
	if s.even {
		return 1
	}
	return math.Pow(float64(g+1), -0.9)
}

func (tr *traffic) drawMerchant() int {
	return sort.SearchFloat64s(tr.cumulative, tr.random.Float64()*tr.cumulative[tr.merchants-1])
}

func (tr *traffic) rateOf(g int, p phase) float64 {
	return p.rate * tr.popularity(g) / tr.cumulative[tr.merchants-1]
}

func (tr *traffic) findFirstLight(p phase) int {
	left, sharers := tr.diskRate(tr.now)/float64(250*tr.scale), tr.merchants
	if p.rogueRate > 0 {
		sharers += rogues
	}
	for g := tr.merchants - 1; g >= 0 && tr.rateOf(g, p) < left/float64(sharers); g-- {
		left, sharers = left-tr.rateOf(g, p), sharers-1
	}
	share := left / float64(sharers)
	return sort.Search(tr.merchants, func(g int) bool { return tr.rateOf(g, p) < share/2 })
}

func (tr *traffic) arrive(g int) {
	gw, light := &tr.gateways[g], g >= tr.firstLight
	if light {
		tr.figures.light++
	}
	if !tr.obeysHints {
		tr.attempt(g, light)
		return
	}
	gw.outbox++
	tr.outboxes++
	tr.pump(g, light && gw.outbox == 1)
}

// pump sends what the gateway's pacer allows.
func (tr *traffic) pump(g int, lightFirstTry bool) {
	gw := &tr.gateways[g]
	for range gw.pacer.Take(tr.now, gw.outbox, tr.random.Float64()) {
		gw.outbox--
		tr.outboxes--
		tr.attempt(g, lightFirstTry)
	}
	tr.schedule(g)
}

func (tr *traffic) schedule(g int) {
	gw := &tr.gateways[g]
	if gw.outbox == 0 {
		gw.pacer.Idle(tr.now)
	} else if next := max(gw.pacer.Next(), tr.now); next < tr.now+time.Hour && (gw.wakeAt <= tr.now || next < gw.wakeAt) {
		gw.wakeAt = next + 1
		tr.after(gw.wakeAt-tr.now, func() {
			if gw.wakeAt == tr.now {
				tr.pump(g, false)
			}
		})
	}
}

func (tr *traffic) attempt(g int, lightFirstTry bool) {
	gw, f, sent := &tr.gateways[g], tr.figures, tr.now
	tr.sequence++
	w := api.Write{Gateway: gw.name, Payload: payload[:(218+tr.random.IntN(65))*tr.scale-90]}
	if tr.largeEvery > 0 && g%tr.largeEvery == 1 {
		w.Payload = payload[:16*250-90]
	}
	binary.BigEndian.PutUint64(w.ID[:], tr.sequence)
	signature := tr.signer.Sign(api.AppendSigned(make([]byte, 0, 256), api.LogID{}, w.Gateway, w.ID, w.Payload))
	w.Signature = signature[:]

	via, returning := 1, gw.refused
	if gw.refused = false; !tr.oneIngress {
		via = tr.random.IntN(validators)
	}
	results := make([]api.Result, 1)
	tr.ingresses[via].Submit([]api.Write{w}, results, func() {
		accepted := results[0].Outcome == api.Committed
		tr.figures.count(g >= tr.merchants, accepted, len(w.Payload)+90, tr.now-sent, tr.now-tr.started)
		if accepted && lightFirstTry {
			f.lightFirstTry++
		}
		if returning {
			f.returns++
			if accepted {
				f.acceptedOnReturn++
			}
		}
		if tr.obeysHints && g < tr.merchants {
			if !accepted {
				gw.refused = true
				gw.outbox++
				tr.outboxes++
			}
			gw.pacer.Answer(tr.now, &results[0], tr.random.Float64())
			tr.schedule(g)
		}
	})
}

var payload = make([]byte, 4096)

func (f *figures) count(rogue, accepted bool, bytes int, wait, sinceStart time.Duration) {
	if !accepted {
		f.refused++
		f.lastRefusalAt = sinceStart
		return
	}
	f.committed++
	f.bytes += bytes
	f.waits = append(f.waits, wait)
	if rogue {
		f.rogueCommitted++
	}
}
