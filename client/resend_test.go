package client_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// net/http resends some requests by itself. A refusal of the second attempt
// would then hide a first that may commit.
func TestAWriteIsNotResentWhenAReusedConnectionCloses(t *testing.T) {
	var attempts atomic.Int64
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if attempts.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		reply(429, `{"reason": "over_capacity"}`)(w, r)
	})
	_, gateway := connect(t, client.Config{Endpoints: []string{server.URL}})
	entry := entries(1)[0]
	// It first asks for the log's identity, on the connection that the write reuses.
	if gateway.TryWrite(t.Context(), entry) == nil || attempts.Load() != 1 {
		t.Fatalf("the result is %+v, after %d attempts", entry.Result, attempts.Load())
	}
	wantResult(t, entry, api.Unknown, client.NoAnswer)
}

func TestWritesLeaveAValidatorThatIsAtALimitOfItsOwn(t *testing.T) {
	var full atomic.Value // the address of whichever is asked first
	handle := func(w http.ResponseWriter, r *http.Request) {
		if full.CompareAndSwap(nil, r.Host); full.Load() == r.Host {
			reply(503, `{"outcome": "refused", "reason": "over_capacity"}`)(w, r)
		} else {
			reply(200, `{"results": [{"outcome": "committed", "position": 4}]}`)(w, r)
		}
	}
	c, _ := connect(t, client.Config{Endpoints: []string{serve(t, handle).URL, serve(t, handle).URL}})
	for _, want := range []api.Outcome{api.Refused, api.Committed} {
		gateway, err := c.Gateway(client.Key{Gateway: "shop"}) // a new one, which no hint has paused
		if err != nil {
			t.Fatal(err)
		}
		entry := entries(1)[0]
		if err := gateway.TryWrite(t.Context(), entry); entry.Result.Outcome != want {
			t.Fatalf("got %+v and %v, want %s", entry.Result, err, want)
		}
	}
}

// The server says nothing of who has called it, as behind a proxy that may hide a resend.
func TestOnlyTheLogsEndClearsAnEntryThatWasRelayed(t *testing.T) {
	const refused, tooOld = `"refused", "reason": "no_leader"`, `"invalid", "reason": "too_old", "position": 9`
	for _, c := range []struct {
		end     int // before the entry leaves
		results []string
		want    bool
	}{
		{9, []string{refused}, true},
		{8, []string{tooOld}, true},
		{9, []string{tooOld}, false},
		{9, []string{refused, tooOld}, false},
		{9, []string{`"unknown", "reason": "timed_out"`, tooOld}, false},
		{8, []string{refused, tooOld, tooOld}, true},
	} {
		var attempts atomic.Int64
		server := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathCheckIn {
				reply(200, fmt.Sprintf(`{"time": "2030-01-01T00:00:00Z", "last": %d}`, c.end+int(attempts.Load())))(w, r)
			} else {
				reply(200, `{"results": [{"outcome": `+c.results[attempts.Add(1)-1]+`}]}`)(w, r)
			}
		})
		_, gateway := connect(t, client.Config{Endpoints: []string{server.URL}})
		gateway.AskBeforeSending(true)
		entry := entries(1)[0]
		for int(attempts.Load()) < len(c.results) {
			time.Sleep(time.Duration(entry.Result.RetryAfterMS) * time.Millisecond)
			if gateway.TryWrite(t.Context(), entry) == nil {
				t.Fatal("it has committed")
			}
		}
		if !entry.Relayed || entry.MayHaveCommitted() != c.want {
			t.Errorf("after %v, from the end %d, the entry is %+v", c.results, c.end, entry)
		}
	}
}

func TestAGatewayThatAsksFirstIsHeldBackForGoodOnlyForLackOfALeader(t *testing.T) {
	const never = 8
	for _, c := range []struct {
		status   int
		body     string
		heldBack int
	}{{503, `{"reason": "no_leader"}`, never}, {429, `{"reason": "lookups_busy"}`, 5}, {502, "bad gateway", 5}, {403, "forbidden", 0}} {
		t.Run(c.body, func(t *testing.T) {
			t.Parallel()
			var (
				left  atomic.Bool
				asked atomic.Int64
			)
			server := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == api.PathCheckIn {
					asked.Add(1)
					reply(c.status, c.body)(w, r)
					return
				}
				left.Store(true)
				reply(200, `{"results": [{"outcome": "committed", "position": 4}]}`)(w, r)
			})
			_, gateway := connect(t, client.Config{Endpoints: []string{server.URL}})
			gateway.AskBeforeSending(true)
			entry := entries(1)[0]
			for asked.Load() < never && gateway.TryWrite(t.Context(), entry) != nil && !entry.MayHaveCommitted() {
				time.Sleep(time.Duration(entry.Result.RetryAfterMS) * time.Millisecond)
			}
			if left.Load() != (c.heldBack < never) || int(asked.Load()) != min(c.heldBack+1, never) {
				t.Errorf("after %d questions, the entry is %+v", asked.Load(), entry)
			}
		})
	}
}

func TestAnOrderedRequestThatNeverLeftIsNotDoubtedForOneAheadOfIt(t *testing.T) {
	tried := make(chan struct{})
	turnDown := sync.OnceFunc(func() { close(tried) })
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 100_000 {
			turnDown()
			reply(413, "too large")(w, r)
			return
		}
		<-tried
		reply(502, "bad gateway")(w, r)
	})
	_, gateway := connect(t, client.Config{Endpoints: []string{server.URL}})
	gateway.TrySizesFirst()
	all := entries(65) // one more than a request has
	all[64].Payload = make([]byte, 100_000)
	if err := gateway.TryWriteOrdered(t.Context(), all...); err == nil || !all[0].InDoubt || all[64].MayHaveCommitted() {
		t.Errorf("after %v, the first is %+v, and the last %+v", err, all[0].Result, all[64].Result)
	}
}
