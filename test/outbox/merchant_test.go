//go:build extras && linux

package outbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/outbox"
)

const token = "the-merchants-own-token-0123456789abcdef"

// merchant calls the outbox, and records every answer.
type merchant struct {
	url    string
	client http.Client
	busy   sync.RWMutex // held to keep the callers still
	mu     sync.Mutex
	record
}

func newMerchant(url string) *merchant {
	return &merchant{url: url, client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, record: record{logs: map[uint64][]entry{}, salvaged: map[uint64]bool{}}}
}

// call returns the status, or zero if no answer came in time.
func (m *merchant) call(method, path string, created time.Time, body []byte, wait time.Duration, into any) int {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, m.url+path, bytes.NewReader(body)) // the URL is well formed
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Weir-Created", created.Format(time.RFC3339Nano))
	response, err := m.client.Do(request)
	if err == nil {
		defer response.Body.Close()
		if body, err = io.ReadAll(response.Body); err == nil && json.Unmarshal(body, into) == nil {
			return response.StatusCode
		}
	}
	if err == nil || wait == patience && errors.Is(err, context.DeadlineExceeded) {
		m.note(func() { m.hangs = append(m.hangs, fmt.Sprintf("%s %s: %v %.80q", method, path, err, body)) })
	}
	return 0
}

func (m *merchant) status() (status outbox.Status, ok bool) {
	ok = m.call(http.MethodGet, "/v1/status", time.Time{}, nil, patience, &status) == http.StatusOK
	return status, ok
}

func (m *merchant) note(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *merchant) all() (transfers []*transfer) {
	m.note(func() { transfers = m.transfers })
	return transfers
}

func (m *merchant) newTransfer(size int) (t *transfer) {
	m.note(func() {
		t = &transfer{reference: fmt.Sprint("sale-", len(m.transfers)), created: time.Now().Add(-rand.N(time.Minute)).Truncate(time.Millisecond), size: size}
		m.transfers = append(m.transfers, t)
	})
	return t
}

// askAside keeps the answer out of the record.
func (m *merchant) askAside(method string, t *transfer, wait, hold time.Duration) answer {
	a := answer{method: method, began: time.Now()}
	var body []byte
	if method == http.MethodPut {
		body = t.payload()
	}
	a.status = m.call(method, fmt.Sprint("/v1/outbox/", t.reference, "?wait=", hold), t.created, body, wait, &a)
	return a
}

func (m *merchant) ask(method string, t *transfer, wait time.Duration) answer {
	a := m.askAside(method, t, wait, map[string]time.Duration{http.MethodDelete: 20 * time.Millisecond}[method])
	m.note(func() { a.ended = time.Now(); t.answers = append(t.answers, a) })
	return a
}

// insist repeats a request that gets no answer, or a 503, as the manual says.
func (m *merchant) insist(method string, t *transfer) {
	for range 5 {
		if a := m.ask(method, t, patience); a.status != 0 && a.status != http.StatusServiceUnavailable {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// trade is one caller. It gives up on some requests, and cancels or repeats others.
func (m *merchant) trade(ctx context.Context, gap time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(gap) {
		m.busy.RLock()
		size := 20 + rand.N(300)
		if rand.N(100) == 0 {
			size = rand.N(1 << (11 + rand.N(8)))
		}
		t := m.newTransfer(size)
		if rand.N(10) == 0 {
			m.ask(http.MethodPut, t, rand.N(2*time.Millisecond))
			m.insist(http.MethodDelete, t)
		} else {
			m.insist(http.MethodPut, t)
		}
		all := m.all()
		t = all[len(all)-1-rand.N(min(len(all), 1<<rand.N(16)))] // recent ones most often
		var known bool
		m.note(func() { known = len(t.answers) > 0 && !t.forgotten })
		if known && m.ask(http.MethodGet, t, patience).status != 0 && rand.N(3) == 0 {
			m.insist([]string{http.MethodPut, http.MethodDelete}[rand.N(2)], t)
		}
		m.busy.RUnlock()
	}
}

// eachOf calls do for every transfer that the outbox should know, from several callers.
func (m *merchant) eachOf(transfers []*transfer, do func(*transfer)) {
	var callers sync.WaitGroup
	for part := range slices.Chunk(transfers, len(transfers)/8+1) {
		callers.Go(func() {
			for _, t := range part {
				if !t.forgotten {
					do(t)
				}
			}
		})
	}
	callers.Wait()
}
