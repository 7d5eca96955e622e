package edge

import (
	"testing"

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
