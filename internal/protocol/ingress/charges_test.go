package ingress

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAFloodIsHeldToItsShareWhileNothingIsApplied(t *testing.T) {
	r := newRig(t, 1000)
	r.grant.TurnaroundMicros, r.grant.FairRate = 100_000, 1000
	r.give()
	for sent := range uint64(200) {
		if r.write(nil).Reason == api.OverShare {
			return
		}
		r.advance(2 * time.Millisecond)
		r.give(&wire.Receipt{First: sent, Count: 1, Position: sent + 1})
	}
	t.Error("200 writes committed in 0.4 s, at a fair rate of about ten a second")
}

func TestEachPositionIsChargedOnceByItsReceiptOrTheLog(t *testing.T) {
	const last = 5000
	var charged chargedPositions
	random, times := rand.New(rand.NewPCG(1, 2)), make([]int, last+1)
	for receipted, logged := uint64(0), uint64(0); logged < last; {
		if receipted += 1 + random.Uint64N(3); receipted <= last && charged.addEarly(time.UnixMilli(int64(10*receipted)), span{receipted, receipted + 1}) {
			times[receipted]++
		}
		if random.IntN(10) == 0 {
			batch := span{logged + 1, min(logged+2+random.Uint64N(39), last+1)}
			charged.addLogged(batch, func(due span) {
				for position := due.first; position < due.end; position++ {
					times[position]++
				}
			})
			logged = batch.end - 1
		}
	}
	if at := slices.IndexFunc(times[1:], func(n int) bool { return n != 1 }); at >= 0 || len(charged.early) > 0 {
		t.Errorf("position %d was charged %d times, and %v remain", at+1, times[at+1], charged.early)
	}
}

func TestAnIngressThatIsBehindGivesAFlooderNoShareOfItsOwn(t *testing.T) {
	for behind, reason := range map[bool]api.Reason{true: api.OverShare, false: ""} { // a current log does the charging itself
		r := newRig(t, 1000)
		r.now = r.now.Add(time.Second)
		r.Advance(r.now, Situation{Leader: Leader{Name: "a", Term: 1}, Timeout: time.Hour, Behind: behind})
		if said := r.sent[len(r.sent)-1].Forward.GetBehind(); said != behind {
			t.Errorf("behind is %v, and the leader is told %v", behind, said)
		}
		r.grant.TurnaroundMicros, r.grant.FairRate = 100_000, 1000
		r.grant.Charges = &wire.Charges{Gateways: []uint32{1, 1 << 30}, Writes: []uint32{100, 1}, Bytes: []uint64{25_000, 250}}
		r.give()
		if got := r.write(nil).Reason; got != reason {
			t.Errorf("behind is %v, and the write gets %q, want %q", behind, got, reason)
		}
	}
}
