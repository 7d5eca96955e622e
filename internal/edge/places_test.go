//go:build extras

package edge

import (
	"io"
	"net/http"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestStrangersMakeWayAndThoseWithACommitOrATokenDoNot(t *testing.T) {
	t.Parallel()
	e := startEdge(t, startValidator(t))
	gateway, reader, forger, guesser := e.dial(), e.dial(), e.dial(), e.dial()
	reads := func(c *caller, token string) bool {
		page := c.begin(api.PathRecords, nil, "authorization", "Bearer "+token)
		defer page.Body.Close()
		return page.StatusCode == http.StatusOK
	}
	goOn := func() bool {
		return gateway.write(newWrite("a")).Outcome == api.Committed && reads(reader, servicetest.ReadToken)
	}
	if !goOn() || forger.write(newWrite("forged")).Outcome != api.Invalid || reads(guesser, "guess") {
		t.Fatal("the first answers are wrong")
	}
	for range testLimits.Connections {
		e.dial().status(api.PathInfo)
	}
	for range 10 {
		eventually(t, "a newcomer commits", func() bool {
			c := e.dial()
			committed := c.write(newWrite("a")).Outcome == api.Committed
			if !committed {
				c.Close()
			}
			return committed
		})
	}
	for _, c := range []*caller{forger, guesser} {
		_, err := io.ReadAll(c.answers)
		check(t, err)
	}
	if !goOn() {
		t.Error("a known sender was turned away")
	}
}
