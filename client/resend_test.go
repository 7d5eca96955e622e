package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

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
