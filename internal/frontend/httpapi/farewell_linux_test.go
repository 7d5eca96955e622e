package httpapi

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
)

func TestInAFarewellAnIdleConnectionGetsOneMoreAnswer(t *testing.T) {
	d := open(t, config.Limits{})
	inRounds, apart := d.callInRounds(), d.call()
	apart.send(largeWrite)
	apart.next()
	d.farewell.begin()
	for c, request := range map[*caller]string{inRounds: rawWrite(goodWrite), apart: largeWrite} {
		c.send(request)
		if a := c.next(); a.status != http.StatusOK || a.header.Get("Closes") != "true" || !d.farewell.wrote.Swap(false) {
			t.Errorf("the write got %d %v", a.status, a.header)
		}
	}
}

func TestAFarewellLastsWhileWritesComeAndNoLonger(t *testing.T) {
	for writing, want := range map[time.Duration]time.Duration{0: quietFor, 3 * quietFor: 4 * quietFor, time.Hour: longestFarewell} {
		synctest.Test(t, func(t *testing.T) {
			var f farewell
			f.open, f.begin = context.WithCancel(t.Context())
			connections, began := &limits.New(config.Limits{Connections: 1}).Connections, time.Now()
			connections.Take(1)
			for at := quietFor / 2; at < min(writing, 2*longestFarewell); at += quietFor {
				defer time.AfterFunc(at, func() { f.closes(true) }).Stop()
			}
			if f.bid(t.Context(), connections); time.Since(began) != want {
				t.Errorf("with writes for %v, it took %v", writing, time.Since(began))
			}
		})
	}
}
