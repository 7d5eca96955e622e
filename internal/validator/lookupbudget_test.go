package validator

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// flood has gateways ask in turn, without a pause, for lookups that take 10 ms. It
// returns the part of the time that they took.
func flood(b *lookupBudget, now *time.Time, gateways uint32) float64 {
	const span, each = 200 * time.Second, 10 * time.Millisecond
	var taken time.Duration
	for i := range uint32(span / each) {
		turn := lookupTurn{gateway: 1 + i%gateways}
		began := b.begin(*now, turn)
		if *now = now.Add(each); began {
			b.end(*now, turn)
			taken += each
		}
	}
	return float64(taken) / float64(span)
}

func TestGatewaysLookupsTakeATenthOfTheTime(t *testing.T) {
	now := time.Unix(1e9, 0)
	if part := flood(new(lookupBudget), &now, 100); part < 0.09 || part > 0.11 {
		t.Errorf("a hundred gateways took %.3f of the time", part)
	}
	var b lookupBudget
	if part := flood(&b, &now, 1); part < 0.02 || part > 0.03 {
		t.Errorf("one gateway took %.3f of the time", part)
	}
	if !b.begin(now, lookupTurn{gateway: 2}) {
		t.Error("one gateway's flood shut out another")
	}
}

func TestLookupsThatHangTakeFewPlaces(t *testing.T) {
	var b lookupBudget
	now := time.Unix(1e9, 0)
	count := func(turn func(i byte) lookupTurn) (begun int) {
		for i := range byte(20) {
			if b.begin(now, turn(i)) {
				begun++
			}
		}
		return begun
	}
	replayed := count(func(byte) lookupTurn { return lookupTurn{1, api.ID{1}} })
	own := count(func(i byte) lookupTurn { return lookupTurn{1, api.ID{2, i}} })
	others := count(func(i byte) lookupTurn { return lookupTurn{gateway: 2 + uint32(i)} })
	if replayed != 1 || replayed+own != lookupsAtOnce/2 || others != lookupsAtOnce/2 {
		t.Errorf("one proof took %d places, its gateway %d more, and the others %d", replayed, own, others)
	}
}

func TestLookupsThatWaitForOneSyncCostAGatewayAsMuchAsOne(t *testing.T) {
	var b lookupBudget
	now := time.Unix(1e9, 0)
	for _, step := range []func(time.Time, lookupTurn){func(at time.Time, turn lookupTurn) { b.begin(at, turn) }, b.end} {
		now = now.Add(300 * time.Millisecond)
		for i := range byte(lookupsAtOnce / 2) {
			step(now, lookupTurn{1, api.ID{i}})
		}
	}
	if b.begin(now.Add(5*time.Second), lookupTurn{gateway: 1}) || !b.begin(now.Add(8*time.Second), lookupTurn{gateway: 1}) {
		t.Errorf("the gateway's debt is %v", b.gateways[1].Sub(now))
	}
}
