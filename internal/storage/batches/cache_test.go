package batches

import "testing"

func TestABatchThatIsTooLargeForTheCacheDropsNothing(t *testing.T) {
	s := newScript(t, 25*payloadBytes)
	s.holds(10, 30)
	s.scanCosts(1, 5, 1)
	s.scanCosts(11, 15, 1)
	s.scanCosts(16, 20, 1)
	s.scanCosts(6, 10, 0)
}
