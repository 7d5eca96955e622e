package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"
)

// callTimeout is twice the time within which the manual says that a write is answered.
const callTimeout = 10 * time.Second

type backlog struct {
	Writes     int64 `json:"backlog"`
	Bytes      int64 `json:"backlog_bytes"`
	Unresolved int64 `json:"unresolved,omitempty"`
	Peak       int64 `json:"backlog_peak,omitempty"`
}

type peer struct {
	Name    string `json:"name"`
	Voter   bool   `json:"voter"`
	Current bool   `json:"current"`
}

// status holds the parts of /v1/status that the checks use.
type status struct {
	LogID   string `json:"log_id"`
	Epoch   int64  `json:"epoch"`
	Phase   string `json:"phase"`
	Waiting string `json:"waiting,omitempty"`
	Ready   bool   `json:"ready"`
	Term    uint64 `json:"term"`
	First   uint64 `json:"first_position"`
	Last    uint64 `json:"last_position"`
	Bound   struct {
		Writes int64 `json:"max_backlog"`
		Bytes  int64 `json:"max_backlog_bytes"`
	} `json:"bound"`
	Retention struct {
		Bytes   int64 `json:"max_bytes,omitempty"`
		Seconds int64 `json:"max_seconds,omitempty"`
		// Remember is how many seconds an ID outlives its record, or -1 for ever.
		Remember int64 `json:"remember_id_seconds,omitempty"`
	} `json:"retention"`
	Flow       backlog `json:"flow"`
	Ingress    backlog `json:"ingress"`
	Validators []peer  `json:"validators,omitempty"`
}

func (s status) currentVoters() map[string]bool {
	names := map[string]bool{}
	for _, p := range s.Validators {
		if p.Voter && p.Current {
			names[p.Name] = true
		}
	}
	return names
}

// client speaks the public HTTP API, and never retries.
type client struct {
	endpoints []string // the validators
	proxies   []string // numbered after them
	edges     []string // and after those
	token     string
	log       string // if set, every request names it
	epoch     string // likewise
	http      *http.Client
}

func newClient(endpoints []string, caFile, token string) (client, error) {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 512,
		IdleConnTimeout:     5 * time.Second,
		TLSClientConfig:     &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)},
	}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return client{}, err
		}
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return client{}, fmt.Errorf("%s holds no certificate", caFile)
		}
	}
	return client{endpoints: endpoints, token: token, http: &http.Client{Transport: transport}}, nil
}

func (c client) url(node int) string {
	if node < len(c.endpoints) {
		return c.endpoints[node]
	}
	if node -= len(c.endpoints); node < len(c.proxies) {
		return c.proxies[node]
	}
	return c.edges[node-len(c.proxies)]
}

func (c client) naming(log uuid) client {
	c.log = log.String()
	return c
}

func (c client) withToken(token string) client {
	c.token = token
	return c
}

// open sends a GET, or a POST if there is a body, and hands the answer's body to consume.
func (c client) open(ctx context.Context, node int, path string, body any, consume func(call, io.Reader) error) (call, error) {
	method, encoded := http.MethodGet, []byte(nil)
	exchange := call{Node: node}
	if body != nil {
		var err error
		if encoded, err = json.Marshal(body); err != nil {
			return exchange, err
		}
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, c.url(node)+path, bytes.NewReader(encoded))
	if err != nil {
		return exchange, err
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	if c.log != "" {
		req.Header.Set("Weir-Log", c.log)
	}
	if c.epoch != "" {
		req.Header.Set("Weir-Epoch", c.epoch)
	}
	exchange.Start = now()
	resp, err := c.http.Do(req)
	if err == nil {
		defer resp.Body.Close()
		exchange.HTTP, exchange.Epoch, exchange.RetryAfter = resp.StatusCode, resp.Header.Get("Weir-Epoch"), resp.Header.Get("Retry-After")
		exchange.Resent = resp.Header.Get("Weir-Proxy") == "resent"
		err = consume(exchange, resp.Body)
	}
	exchange.End = now()
	return exchange, err
}

// do decodes the answer into reply, whatever its status. An answer that breaks off counts as none.
func (c client) do(node int, path string, body, reply any) (call, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	var raw []byte
	exchange, err := c.open(ctx, node, path, body, func(_ call, r io.Reader) (err error) {
		raw, err = io.ReadAll(r)
		return err
	})
	if err != nil {
		exchange.HTTP = 0
	} else if reply != nil {
		err = json.Unmarshal(raw, reply)
	}
	return exchange, err
}

// errOutage marks the answers to a command that the manual says to try again.
var errOutage = errors.New("out of service")

// command posts an administrator's request, and fails unless it took effect.
func (c client) command(node int, path string, body any) error {
	exchange, message, err := c.doWithTicket(node, path, body)
	if err == nil && exchange.HTTP != http.StatusOK {
		err = fmt.Errorf("%s%s: HTTP %d: %s", c.endpoints[node], path, exchange.HTTP, message)
		if exchange.HTTP == http.StatusServiceUnavailable || exchange.HTTP == http.StatusGatewayTimeout {
			err = fmt.Errorf("%w: %w", errOutage, err)
		}
	}
	return err
}

// doWithTicket posts a request again for as long as the answer is a ticket.
func (c client) doWithTicket(node int, path string, body any) (exchange call, message string, err error) {
	for query := ""; ; {
		var reply struct{ Message, Ticket string }
		if exchange, err = c.do(node, path+query, body, &reply); err != nil || reply.Ticket == "" {
			return exchange, reply.Message, err
		}
		query = "?ticket=" + reply.Ticket
	}
}

func (c client) status(node int) (sample, bool) {
	var s sample
	var err error
	s.call, err = c.do(node, "/v1/status", nil, &s.Status)
	return s, err == nil && s.HTTP == http.StatusOK
}

// leader returns the status of the validator that claims to lead in the highest term.
func (c client) leader() (best sample, found bool) {
	for node := range c.endpoints {
		if s, ok := c.status(node); ok && s.Status.Phase == "leader" && s.Status.Term >= best.Status.Term {
			best, found = s, true
		}
	}
	return best, found
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// await polls until done reports true, and says whether it did in time.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := now() + limit; !done(); {
		if now() > deadline || !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}
