package outboxes

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const registered = 1_000_000

var (
	calm = Situation{Taking: true}
	rush = Situation{Taking: true, OverCapacity: true}
)

func name(gateway uint32) string { return strconv.Itoa(int(gateway)) }

func wallClock(now time.Time) time.Time { return now }

// rig is three validators' tables.
type rig struct {
	now    time.Time
	tables [3]*Table
	rows   int // sent unasked
}

func newRig() *rig {
	r := &rig{now: time.Unix(1e9, 0)}
	for i := range r.tables {
		r.tables[i] = New(r.now.Add(-time.Duration(i)*time.Hour), wallClock)
	}
	return r
}

func (r *rig) report(validator int, gateway uint32, waiting int64) {
	r.now = r.now.Add(time.Microsecond)
	r.tables[validator].Take(r.now, gateway, api.NewOutboxReport(waiting, 3*time.Second))
}

func (r *rig) run(d time.Duration, situation Situation) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(10 * time.Millisecond)
		for _, from := range r.tables {
			m := from.Outgoing(r.now)
			for _, to := range r.tables {
				if m != nil && to != from {
					r.rows += rowsIn(m)
					to.OnPeerReports(r.now, m, registered)
				}
			}
			if from.Due(r.now) {
				from.Summarize(r.now, situation, name)
			}
		}
	}
}

func (r *rig) wantWaiting(t *testing.T, want int64) {
	t.Helper()
	for i, table := range r.tables {
		if got := table.Status().Waiting; got != want {
			t.Fatalf("validator %d counts %d, want %d", i, got, want)
		}
	}
}

func TestEveryValidatorCountsEachGatewaysLatestReportOnce(t *testing.T) {
	for seed := range uint64(50) {
		r, random, latest := newRig(), rand.New(rand.NewPCG(seed, 0)), map[uint32]int64{}
		for range 300 {
			gateway := 1 + random.Uint32N(30)
			latest[gateway] = random.Int64N(2) * random.Int64N(1000)
			r.report(random.IntN(3), gateway, latest[gateway])
			r.run(10*time.Millisecond, rush)
		}
		r.run(time.Second, rush)
		var total, most int64
		for _, waiting := range latest {
			total, most = total+waiting, max(most, waiting)
		}
		r.wantWaiting(t, total)
		largest := r.tables[0].Status().Largest
		if len(largest) > largestShown || largest[0].Waiting != most || largest[1].Waiting < largest[2].Waiting {
			t.Fatalf("seed %d: the largest are %+v", seed, largest)
		}
	}
}

func TestAnEmptyOutboxIsPassedOnOnlyAtFirstAndOnceInEachPeriod(t *testing.T) {
	const gateways = 1000
	r := newRig()
	for range 1 + idlePeriod/time.Second {
		for gateway := range uint32(gateways) {
			r.tables[gateway%3].Take(r.now, gateway+1, api.OutboxReport{Given: true, Source: gateway % 2})
		}
		r.run(time.Second, calm)
	}
	if want := 2 * (gateways + gateways/2); r.rows != want {
		t.Errorf("two peers were sent %d rows, want %d", r.rows, want)
	}
}

func TestOnlyANewOutboxIsPassedOnAtOnce(t *testing.T) {
	now := time.Unix(1e9, 0)
	table := New(now, wallClock)
	for i, step := range []struct {
		after   time.Duration
		gateway uint32
		sends   bool
	}{
		{0, 1, true}, {sendIdleEvery, 2, true}, {idlePeriod, 1, true}, {sendIdleEvery, 2, false}, {sendKnownEvery, 2, true}, {sendIdleEvery, 3, true},
	} {
		now = now.Add(step.after)
		table.Take(now, step.gateway, api.OutboxReport{Given: true, Source: 1})
		if m := table.Outgoing(now); (m != nil) != step.sends {
			t.Errorf("step %d sent %v", i, m)
		}
	}
}

func TestALongRunOfNewOutboxesSharesFewMessages(t *testing.T) {
	const gateways, apart = 1000, 10 * time.Millisecond
	now := time.Unix(1e9, 0)
	table, messages, rows := New(now, wallClock), 0, 0
	for step := range uint32(gateways + sendEvery/apart) {
		if now = now.Add(apart); step < gateways {
			table.Take(now, step+1, api.OutboxReport{Given: true, Source: 1})
		}
		if m := table.Outgoing(now); m != nil {
			messages, rows = messages+1, rows+rowsIn(m)
			if waited := time.Duration(m.AgeMs[0]) * time.Millisecond; waited > sendEvery {
				t.Fatalf("gateway %d waited for %v", m.Gateways[0], waited)
			}
		}
	}
	if most := earlyMessages + int(gateways*apart/sendEvery); rows != gateways || messages > most {
		t.Errorf("%d rows went in %d messages, want %d in at most %d", rows, messages, gateways, most)
	}
}

func TestASilentGatewayLeavesTheTotalsOnlyIfItCouldHaveSent(t *testing.T) {
	r := newRig()
	r.report(0, 7, 500)
	r.run(10*time.Minute, Situation{})
	r.run(time.Minute, rush)
	r.wantWaiting(t, 500)
	if oldest := r.tables[1].Status().OldestSeconds; oldest < 660 {
		t.Errorf("eleven minutes after the report, the oldest has waited for %v s", oldest)
	}
	r.run(silentAfter+time.Second, calm)
	r.wantWaiting(t, 0)
	if got := r.tables[1].Gateway(r.now, 7, "7"); !got.Silent || got.Waiting != 500 || got.ReportAgeSeconds < 660 {
		t.Errorf("its row is %+v", got)
	}
	if got := r.tables[1].Status(); got.SilentGateways != 1 || got.Silent[0].Name != "7" {
		t.Errorf("the status does not name it: %+v", got)
	}
	if got := r.tables[1].Gateway(r.now, 8, "8"); got.Reported {
		t.Errorf("a gateway that never reported has the row %+v", got)
	}

	r.report(0, 7, 400)
	r.run(time.Second, rush)
	r.wantWaiting(t, 400)
	r.run(silentAfterPause, rush)
	r.wantWaiting(t, 0)
}

func TestALiarSpoilsNeitherTheOthersTotalNorTheirEstimate(t *testing.T) {
	r := newRig()
	for second := range int64(20) {
		for gateway := range uint32(100) {
			r.report(int(second%3), gateway+2, 6000-100*second)
		}
		r.report(0, 1, 1<<31+1e6*second)
		r.run(time.Second, rush)
	}
	got := r.tables[2].Status()
	if honest := got.WithoutLargest; honest.Waiting != 410_000 || honest.Gateways != 100 || math.Abs(honest.ClearSeconds-41) > 6 {
		t.Errorf("the others add up to %+v", honest)
	}
	if got.Largest[0].Name != "1" || got.GrowthPerSecond <= 0 || got.ClearSeconds != 0 {
		t.Errorf("the whole is %+v", got)
	}
}

func TestTheTrendTurnsSoonAfterTheCountDoes(t *testing.T) {
	r, waiting := newRig(), int64(0)
	change := func(d time.Duration, perSecond int64) {
		for range d / (100 * time.Millisecond) {
			waiting += perSecond / 10
			r.report(0, 1, waiting)
			r.run(100*time.Millisecond, rush)
		}
	}
	change(12*time.Second, 5000)
	change(turnSpan+time.Second, -2000)
	if got := r.tables[1].Status(); math.Abs(got.GrowthPerSecond+2000) > 200 || math.Abs(got.ClearSeconds-27) > 3 {
		t.Errorf("three seconds after a rush, the totals are %+v", got.OutboxTotals)
	}
}

func TestAStartingValidatorDoesNotTakeArrivingReportsForGrowth(t *testing.T) {
	r := newRig()
	r.run(500*time.Millisecond, rush)
	r.report(0, 1, 1_000_000)
	r.run(4*time.Second, rush)
	if got := r.tables[1].Status(); got.Waiting != 1_000_000 || got.GrowthPerSecond != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAPeersOddMessageMakesNoRows(t *testing.T) {
	r := newRig()
	r.tables[0].OnPeerReports(r.now, &wire.Outboxes{
		Gateways: []uint32{0, math.MaxUint32, 5}, Waiting: []uint32{1, 1, 1}, OldestMs: []uint32{1, 1, 1}, AgeMs: []uint32{1, 1},
	}, registered)
	if len(r.tables[0].pages) > 0 {
		t.Errorf("%d pages", len(r.tables[0].pages))
	}
}

func fill(now time.Time) *Table {
	table := New(now, wallClock)
	for i := range uint32(3 * registered) {
		table.Take(now, 1+i%registered, api.NewOutboxReport(int64(1+i%1000), time.Hour))
	}
	return table
}

func TestAMillionGatewaysTakeBoundedMemoryAndTraffic(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	now, before := time.Unix(1e9, 0), heap()
	table := fill(now)
	if used := heap() - before; used > 44<<20 {
		t.Errorf("the table takes %d bytes", used)
	}
	if size := proto.Size(table.Outgoing(now)); size == 0 || size > 52<<10 || table.Outgoing(now.Add(sendEvery/2)) != nil {
		t.Errorf("a message takes %d bytes, or the next came early", size)
	}
	steps := 0
	for ; table.Due(now); steps++ {
		table.Summarize(now, rush, name)
	}
	if got := table.Status(); steps < registered/rowsPerStep || got.Gateways != registered || got.Waiting != registered*1001/2 {
		t.Errorf("%d steps gave %+v", steps, got.OutboxTotals)
	}
}

func BenchmarkOneStepOfAMillion(b *testing.B) {
	now := time.Unix(1e9, 0)
	table := fill(now)
	for b.Loop() {
		table.Summarize(now, rush, name)
	}
}

func TestTheOutboxesOfOneGatewayAddUp(t *testing.T) {
	for seed := range uint64(50) {
		r, random, latest := newRig(), rand.New(rand.NewPCG(seed, 0)), map[uint32]int64{}
		for range 200 {
			report := api.NewOutboxReport(random.Int64N(2)*random.Int64N(100), time.Second)
			report.Source = 1 + random.Uint32N(4)
			r.now = r.now.Add(2 * time.Millisecond) // peers hear of a report's age in milliseconds
			r.tables[random.IntN(3)].Take(r.now, 7, report)
			latest[report.Source] = int64(report.Waiting)
			r.run(time.Duration(random.IntN(3))*50*time.Millisecond, rush)
		}
		r.run(2*time.Second, rush)
		want := latest[1] + latest[2] + latest[3] + latest[4]
		r.wantWaiting(t, want)
		if got := r.tables[0].Gateway(r.now, 7, "shop"); got.Waiting != want || r.tables[0].Status().Gateways > 1 {
			t.Fatalf("seed %d: the gateway shows %+v, want %d", seed, got, want)
		}
	}
}

func TestEndlessOutboxesTakeBoundedRoomAndHideNoBacklog(t *testing.T) {
	r := newRig()
	take := func(source, waiting uint32) {
		r.now = r.now.Add(time.Millisecond)
		r.tables[0].Take(r.now, 7, api.OutboxReport{Given: true, Waiting: waiting, Source: source})
	}
	take(1, 500)
	for source := range uint32(1000) {
		take(2+source, 0)
	}
	if got := r.tables[0].Gateway(r.now, 7, "shop"); got.Waiting != 500 || len(got.Outboxes) != maxOutboxes {
		t.Errorf("among idle outboxes, %d wait in %d rows", got.Waiting, len(got.Outboxes))
	}
	for source := range uint32(maxOutboxes) {
		take(1+source, 1)
	}
	take(5000, 9)
	for source := range uint32(maxOutboxes) {
		take(1+source, 0)
	}
	if got := r.tables[0].Gateway(r.now, 7, "shop"); got.Waiting != 9 {
		t.Errorf("the outbox that found no row shows as %d waiting", got.Waiting)
	}
}

func TestARetiredKeyHidesNothingThatWaits(t *testing.T) {
	for _, own := range []uint32{0, 5} {
		r := newRig()
		for source := range uint32(100) {
			r.now = r.now.Add(time.Millisecond)
			if source%50 == 0 {
				r.tables[0].Take(r.now, 7, api.OutboxReport{Given: true, Waiting: 1000, Source: own})
			}
			r.tables[0].Take(r.now, 7, api.OutboxReport{Given: true, AtLeast: true, Waiting: 1, Source: source % 40})
			if got := r.tables[0].Gateway(r.now, 7, "shop"); got.Waiting < 1000 {
				t.Fatalf("after a report from source %d, the gateway shows %+v", source, got)
			}
		}
	}
}
