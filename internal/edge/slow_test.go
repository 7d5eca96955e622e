package edge

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestAValidatorsSlownessIsNotPassedOffAsTheEdges(t *testing.T) {
	t.Parallel()
	v := startValidator(t)
	v.Judge(func(api.Write) api.Result { return api.Result{Outcome: api.Committed, Position: 7, Slow: true} })
	c := startEdge(t, v).dial()
	for range 2 { // it goes on using the only one that it has
		if got := c.write(newWrite("a")); got != (api.Result{Outcome: api.Committed, Position: 7}) {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestAValidatorThatWasBusyAtTheStartGetsWritesAfterwards(t *testing.T) {
	t.Parallel()
	calm, busy := startValidator(t), startValidator(t)
	calm.listed.Store(&[]api.Member{calm.Member, busy.Member})
	busy.busy.Store(true)
	c := startEdge(t, calm).dial()
	// So few writes bring on no survey of all validators.
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.write(newWrite("a"))
	}
	busy.busy.Store(false)
	eventually(t, "they take turns", func() bool {
		time.Sleep(200 * time.Millisecond)
		return takeTurns(calm, busy, func() { c.write(newWrite("a")) })
	})
}
