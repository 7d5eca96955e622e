package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/lab/ports"
)

const (
	referenceBytes = 16
	cancelOneIn    = 50
	callers        = 16
)

// merchant runs one outbox, and hands it transfers as docs/outbox.md says that a program should.
type merchant struct {
	*host
	name    string
	ordered bool
	address string
	token   string
	http    *http.Client
	daemon  *exec.Cmd

	mu        sync.Mutex
	transfers []transfer
}

// outboxAnswer is the outbox's Transfer.
type outboxAnswer struct {
	State    string `json:"state"`
	Position uint64 `json:"position,omitempty"`
}

// openMerchants starts an outbox and an ordered one. Shut those that it returns, even if it fails.
func openMerchants(ctx context.Context, h *host) (merchants []*merchant, err error) {
	base, err := h.ports.ReserveRow(2)
	for i := 0; i < 2 && err == nil; i++ {
		m := &merchant{host: h, name: fmt.Sprintf("%s%x", outboxPrefix, randomBytes(4)), ordered: i == 1, address: ports.Address(base + i)}
		merchants, err = append(merchants, m), m.open(ctx)
	}
	return merchants, err
}

func shutAll(merchants []*merchant) {
	for _, m := range merchants {
		m.shut()
	}
}

func (m *merchant) file(suffix string) string { return filepath.Join(m.dir, m.name+suffix) }

func (m *merchant) open(ctx context.Context) error {
	m.http = &http.Client{Timeout: callTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	m.token = fmt.Sprintf("%x", randomBytes(16))
	return errors.Join(
		os.WriteFile(m.file(".token"), []byte(m.token), 0o600),
		m.run(ctx, "gateway", "keygen", m.name, "--out", m.file(".key")),
		m.run(ctx, "gateway", "add", m.name, "--key", m.file(".key")),
		m.run(ctx, "outbox", "init", "--dir", m.file("")),
		m.restart(),
	)
}

// restart kills the outbox, if it runs, and starts it.
func (m *merchant) restart() error {
	m.shut()
	output, err := os.OpenFile(m.file(".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	daemon := m.command(context.Background(), "outbox", "--dir", m.file(""), "--key", m.file(".key"),
		"--token-file", m.file(".token"), "--listen", m.address, fmt.Sprintf("--ordered=%t", m.ordered))
	daemon.Stdout, daemon.Stderr = output, output
	if err := daemon.Start(); err != nil {
		return err
	}
	m.daemon = daemon
	return nil
}

func (m *merchant) shut() {
	if m.daemon != nil {
		_ = m.daemon.Process.Kill() // one that has exited leaves its transfers unanswered
		_ = m.daemon.Wait()
		m.daemon = nil
	}
}

// ask repeats a request until it has an answer other than 503, and returns its status, or 0 after a minute.
func (m *merchant) ask(method, path string, created time.Time, body []byte, reply any) (status int) {
	await(context.Background(), drainLimit, func() bool {
		req, err := http.NewRequestWithContext(context.Background(), method, "http://"+m.address+path, bytes.NewReader(body))
		if err != nil {
			return false
		}
		req.Header.Set("Authorization", "Bearer "+m.token)
		req.Header.Set("Weir-Created", created.Format(time.RFC3339Nano))
		resp, err := m.http.Do(req)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		if json.NewDecoder(resp.Body).Decode(reply) == nil && resp.StatusCode != http.StatusServiceUnavailable {
			status = resp.StatusCode
		}
		return status != 0
	})
	return status
}

// sell puts one transfer, whose payload begins with its reference, and now and then tries to cancel it.
func (m *merchant) sell() {
	t := transfer{Reference: fmt.Sprintf("%x", randomBytes(referenceBytes/2)), Created: time.Now().Truncate(time.Millisecond)}
	var accepted struct{ ID string }
	t.Put = m.ask(http.MethodPut, "/v1/outbox/"+t.Reference, t.Created, append([]byte(t.Reference), randomBytes(160)...), &accepted)
	t.ID = accepted.ID
	if rand.IntN(cancelOneIn) == 0 {
		t.Cancel = m.ask(http.MethodDelete, "/v1/outbox/"+t.Reference+"?wait=20ms", t.Created, nil, &outboxAnswer{})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.transfers = append(m.transfers, t)
}

func (m *merchant) trade(c *crew) {
	count := callers
	if m.ordered {
		count = 1 // so that the transfers are listed in the order in which they were accepted
	}
	for range count {
		c.repeat(3*time.Millisecond, m.sell)
	}
}

// settle waits for the outbox to empty, and then asks what became of each transfer.
func (m *merchant) settle(ctx context.Context) ledger {
	await(ctx, rejoinLimit, func() bool {
		var status struct{ Waiting, Cancelling int }
		return m.ask(http.MethodGet, "/v1/status", time.Time{}, nil, &status) == http.StatusOK && status.Waiting+status.Cancelling == 0
	})
	var wg sync.WaitGroup
	for part := range slices.Chunk(m.transfers, len(m.transfers)/callers+1) {
		wg.Go(func() {
			for i := range part {
				if m.ask(http.MethodGet, "/v1/outbox/"+part[i].Reference, part[i].Created, nil, &part[i].Final) == 0 {
					return
				}
			}
		})
	}
	wg.Wait()
	return ledger{m.name, m.ordered, m.transfers}
}

func (l logRecord) held() held {
	if l.Void {
		return held{l.entry(), l.Gateway, voidOf(l.ID)}
	}
	reference := string(l.Payload[:min(len(l.Payload), referenceBytes)])
	return held{l.entry(), l.Gateway, strings.ToValidUTF8(reference, "?")}
}
