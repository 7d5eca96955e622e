package outboxes

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// ask has one validator gather a gateway's reports from the others.
func (r *rig) ask(validator int) (answer api.GatewayOutbox) {
	const gateway = 7
	asker := r.tables[validator]
	question := asker.Inquiries.Begin(r.now, gateway, []string{"0", "1", "2"}, func() { answer = asker.Gateway(r.now, gateway, "shop") })
	for i, peer := range r.tables {
		asker.Inquiries.Finish(r.now)
		m := peer.Answer(r.now, question, registered)
		asker.OnPeerReports(r.now, m, registered)
		asker.Inquiries.OnAnswer(name(uint32(i)), m.Answers)
	}
	asker.Inquiries.Finish(r.now)
	return answer
}

// Reports are held up and repeated at random, the outboxes' clocks are off by up to an
// hour either way, and messages between validators are lost.
func TestTheLatestReportsWinInAnyOrderOfArrival(t *testing.T) {
	for seed := range uint64(100) {
		r, random := newRig(), rand.New(rand.NewPCG(seed, 1))
		var skews [4]time.Duration
		for i := range skews {
			skews[i] = time.Duration(random.IntN(3)-1) * time.Duration(random.Int64N(int64(time.Hour)))
		}
		var latest [4]int64
		var held []api.OutboxReport
		for range 100 {
			i := random.IntN(len(latest))
			latest[i] = random.Int64N(2) * random.Int64N(100)
			held = append(held, api.OutboxReport{Given: true, Waiting: uint32(latest[i]), Source: uint32(1 + i), TimeUS: r.now.Add(skews[i]).UnixMicro()})
			r.tables[random.IntN(3)].Take(r.now, 7, held[random.IntN(len(held))])
			r.tables[random.IntN(3)].Outgoing(r.now.Add(10 * time.Millisecond))
			r.run(50*time.Millisecond, rush)
		}
		for _, i := range random.Perm(len(held)) {
			r.tables[random.IntN(3)].Take(r.now, 7, held[i])
		}
		want := latest[0] + latest[1] + latest[2] + latest[3]
		if got := r.ask(random.IntN(3)); got.Waiting != want {
			t.Fatalf("seed %d: asked at once, a validator counts %d, want %d", seed, got.Waiting, want)
		}
		r.run(2*time.Second, rush)
		r.wantWaiting(t, want)
	}
}

func TestAReportThatWasHeldUpShowsItsAge(t *testing.T) {
	r := newRig()
	r.tables[0].Take(r.now, 7, api.OutboxReport{Given: true, Source: 1, TimeUS: r.now.Add(-time.Minute).UnixMicro()})
	for validator := range r.tables {
		if got := r.ask(validator); !got.Reported || got.ReportAgeSeconds != 60 {
			t.Errorf("validator %d says %+v", validator, got)
		}
	}
}

func TestAFastClockShutsOutNoOtherWriter(t *testing.T) {
	for _, fast := range []api.OutboxReport{{Given: true}, {Given: true, Source: 5, AtLeast: true}} {
		r := newRig()
		fast.TimeUS = r.now.Add(time.Hour).UnixMicro()
		r.tables[0].Take(r.now, 7, fast)
		r.now = r.now.Add(time.Millisecond)
		r.tables[0].Take(r.now, 7, api.OutboxReport{Given: true, Waiting: 30, Source: fast.Source, TimeUS: r.now.UnixMicro()})
		if got := r.ask(1); got.Waiting != 30 {
			t.Errorf("after %+v the gateway shows %+v", fast, got)
		}
	}
}

func TestTheBacklogOfADeletedOutboxOutlastsRestartsUntilItIsForgotten(t *testing.T) {
	r := newRig()
	r.tables[0].Take(r.now, 7, api.OutboxReport{Given: true, Waiting: 30, Source: 1})
	r.run(2*silentAfter, calm)
	for i := range r.tables {
		r.tables[i] = New(r.now, wallClock)
		r.run(time.Second, calm)
	}
	r.tables[1].Take(r.now, 7, api.OutboxReport{Given: true, Source: 2})
	if got := r.ask(2); got.Silent || got.Waiting != 30 || !got.Outboxes[0].Silent || r.tables[2].Status().SilentGateways != 1 {
		t.Fatalf("while its other outbox writes, the gateway shows %+v", got)
	}
	r.tables[2].Forget(7, 1)
	r.run(time.Second, calm)
	for i, table := range r.tables {
		if status, got := table.Status(), r.ask(i); got.Waiting != 0 || len(got.Outboxes) != 1 || status.SilentGateways != 0 {
			t.Errorf("validator %d still shows %+v in %+v", i, got, status)
		}
	}
}
