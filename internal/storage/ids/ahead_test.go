package ids

import "testing"

func TestSealingAheadOutlastsAStallOfThreeSeconds(t *testing.T) {
	const span = 1000
	n, rng := newNode(t, newHistory(), Options{Span: span}), seeded(1)
	n.SetPlan(Plan{RunBytes: 1 << 30, Rate: span / 2})
	for _, writes := range []int{10, span * 3 / 2} {
		n.history.grow(rng, writes)
		n.settle(Spare)
	}
	if sealed := n.Sealed(); sealed < span {
		t.Errorf("it has sealed only through %d of %d", sealed, n.Covered())
	}
}
