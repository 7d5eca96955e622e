//go:build extras

package outbox_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestAStallLeavesTheStoreItsFiles(t *testing.T) {
	t.Parallel()
	const openFiles = 200
	m := newMerchant(t, cluster.Options{Validators: 1})
	info, err := m.reader().Info(t.Context())
	must(t, err)
	var filled atomic.Bool
	var taken, hanging atomic.Int64
	// This validator names a pace, so that each request holds few writes, and then it hangs.
	// Its first commits are slow, so the sender is willing to have 150 requests in flight.
	validator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set(api.HeaderEpoch, "1")
		var batch api.Batch
		switch {
		case !filled.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path == api.PathCheckIn:
			_ = json.NewEncoder(w).Encode(api.CheckInResult{Time: api.Time{Time: time.Now()}})
		case r.URL.Path == api.PathOwnLookup:
			w.WriteHeader(http.StatusNotFound)
			_ = json.NewEncoder(w).Encode(api.Errorf(api.NotFound, "it keeps no record"))
		case json.NewDecoder(r.Body).Decode(&batch) != nil:
			_ = json.NewEncoder(w).Encode(info)
		case taken.Add(int64(len(batch.Writes))) <= 256:
			time.Sleep(time.Second)
			commit := []api.Result{{Outcome: api.Committed, Position: 1, Pace: 500}}
			_ = json.NewEncoder(w).Encode(api.BatchResult{Results: slices.Repeat(commit, len(batch.Writes))})
		default:
			hanging.Add(1)
			<-r.Context().Done()
			hanging.Add(-1)
		}
	}))
	defer validator.Close()
	defer m.kill()
	weir := m.weir("outbox", "--dir", m.dir, "--listen", m.listen, "--endpoint", validator.URL)
	limited := exec.Command("sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFiles), "sh"}, weir.Args...)...)
	limited.Env = weir.Env
	m.launch(limited)
	m.status()
	for i := range 1500 {
		if status := m.call(http.MethodPut, fmt.Sprint("/v1/outbox/", i), "pay", nil); status != http.StatusAccepted {
			t.Fatalf("a PUT got %d", status)
		}
	}
	filled.Store(true)
	waitFor(t, "requests to pile up", func() bool { return hanging.Load() >= openFiles/10 })
	for range 200 {
		if time.Sleep(10 * time.Millisecond); hanging.Load() > openFiles/2 {
			t.Fatalf("the sender holds %d connections", hanging.Load())
		}
	}
	// These fill a journal, so that the store must open new files in the stall.
	large := strings.Repeat("x", api.MaxPayloadBytes)
	for i := range 80 {
		if status := m.call(http.MethodPut, fmt.Sprint("/v1/outbox/large-", i), large, nil); status != http.StatusAccepted {
			t.Fatalf("in the stall a PUT got %d", status)
		}
	}
}
