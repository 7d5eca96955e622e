package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// line is a validator at the end of a line that its requests share evenly.
type line struct {
	*fake
	bytesPerSecond float64
	answerAfter    time.Duration

	mu      sync.Mutex
	sharing int
}

func (l *line) share(change int) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sharing += change
	return l.bytesPerSecond / float64(max(l.sharing, 1))
}

func (l *line) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	const tick = 10 * time.Millisecond
	left := float64(len(writes) * (len(writes[0].Payload)*4/3 + 200))
	for l.share(1); left > 0 && ctx.Err() == nil; time.Sleep(tick) {
		left -= l.share(0) * tick.Seconds()
	}
	if l.share(-1); ctx.Err() != nil {
		return nil, 0, ctx.Err()
	}
	time.Sleep(l.answerAfter)
	return l.fake.Write(ctx, writes)
}

func (l *line) WriteOrdered(ctx context.Context, _ api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	return l.Write(ctx, writes)
}

// commitsOver returns how many writes of a long backlog commit from the tenth second to the fortieth.
func commitsOver(t *testing.T, l *line, payloadBytes int, ordered bool) (commits float64, stats client.Stats) {
	c, err := client.New(client.Config{LogID: testLog, Transports: []client.Transport{l}})
	if err != nil {
		t.Fatal(err)
	}
	gateway, _ := c.Gateway(client.Key{Gateway: "shop"})
	backlog, payload := make([]*client.Entry, 20_000), make([]byte, payloadBytes)
	for i := range backlog {
		backlog[i] = &client.Entry{Payload: payload}
	}
	write := gateway.Write
	if ordered {
		write = gateway.WriteOrdered
	}
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() { _ = write(ctx, backlog...) })
	time.Sleep(10 * time.Second)
	before := gateway.Stats().Committed
	time.Sleep(30 * time.Second)
	stats = gateway.Stats()
	cancel()
	writing.Wait()
	return float64(stats.Committed - before), stats
}

func TestABacklogFillsAThinLineAndNothingTimesOut(t *testing.T) {
	for _, c := range []struct {
		kbit, payloadBytes int
		ordered            bool
	}{{2000, 32 << 10, false}, {2000, 32 << 10, true}, {2000, 256 << 10, false}, {500, 1000, false}, {256, 100, true}, {20_000, 32 << 10, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				l := &line{fake: newFake(), bytesPerSecond: float64(c.kbit) * 125, answerAfter: 100 * time.Millisecond}
				commits, stats := commitsOver(t, l, c.payloadBytes, c.ordered)
				if used := commits * float64(c.payloadBytes*4/3+200) / (30 * l.bytesPerSecond); used < 0.75 || stats.Unknown > 0 {
					t.Errorf("it used %.2f of the line, and %d attempts timed out", used, stats.Unknown)
				}
			})
		})
	}
}

func TestASlowClusterIsNotTakenForAThinLine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// With the least that a line is allowed, 100 would commit.
		if commits, _ := commitsOver(t, &line{fake: newFake(), bytesPerSecond: 1e9, answerAfter: 3 * time.Second}, 1000, false); commits < 1000 {
			t.Errorf("only %v writes committed", commits)
		}
	})
}

func TestAPageThatKeepsArrivingMayOutlastTheTimeout(t *testing.T) {
	t.Parallel()
	c := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		for range 15 { // for one and a half times the timeout
			_, _ = io.WriteString(w, strings.Repeat(" ", 16<<10))
			w.(http.Flusher).Flush()
			time.Sleep(100 * time.Millisecond)
		}
		_, _ = io.WriteString(w, `{"records":[{"position":1}],"next":2,"last":1}`)
	})
	if page, err := c.Read(t.Context(), client.Query{}); err != nil || len(page.Records) != 1 {
		t.Errorf("got %+v, %v", page, err)
	}
}
