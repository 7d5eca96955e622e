// Package client writes to a Weir cluster, reads from it and administers it.
//
// A [Client] knows the cluster. It stays with one validator until that fails,
// and then moves to another. A [Gateway] signs writes with one key and paces
// all of them by the cluster's hints:
//
//	c, err := client.New(client.Config{Endpoints: []string{"https://weir.example:7401"}})
//	key, err := client.LoadKey("shop-17.key")
//	gateway, err := c.Gateway(key)
//
//	transfer := &client.Entry{ID: client.NewID(), Payload: payload}
//	err = gateway.Write(ctx, transfer)
//
// The package holds no queue. A write waits only inside the call that was given
// it, so an outbox that must survive a crash belongs to the caller.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
)

// DefaultTimeout is the Timeout of a Config that sets none.
const DefaultTimeout = 10 * time.Second

// Config says where a cluster is and what to expect of it.
type Config struct {
	// Endpoints are the URLs of validators, or of proxies in front of them.
	Endpoints []string
	// Token admits reads and administration. Writes need none.
	Token string
	// TLS is for https endpoints. Nil trusts the system's authorities.
	TLS *tls.Config
	// Transports, if any, carry writes and reads in place of Endpoints; see
	// package grpctransport. The Client closes them.
	Transports []Transport

	// LogID, if set, is the only log that the client will sign for or read.
	// Otherwise it keeps to the first that it meets. Read and Lookup check this
	// only before their first request; Tail checks each validator that it follows.
	LogID api.LogID
	// Epoch, if set, is the epoch that the caller last saw, so that a recovery
	// forced since then is reported as an EpochError.
	Epoch uint64

	// Timeout is how long one validator gets to answer, how long a read goes on
	// retrying, and how long a Tail stays with a validator that has no records.
	Timeout time.Duration
	// OnFailure, if set, hears why the client left a validator. It may be called
	// from several goroutines at once.
	OnFailure func(error)
}

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	data    *ring[Transport]
	control *ring[*httpTransport]
	timeout time.Duration
	pinned  api.LogID

	// Full requests take turns among the validators, since one alone checks
	// signatures more slowly than the cluster commits.
	bulk     []*ring[Transport]
	bulkTurn atomic.Uint64

	mu       sync.Mutex
	info     api.Info // zero until a validator of a founded log has answered
	accepted uint64   // the epoch that the caller knows of
	newest   uint64   // the highest epoch seen
}

// New checks the configuration. It contacts nobody.
func New(cfg Config) (*Client, error) {
	if len(cfg.Endpoints)+len(cfg.Transports) == 0 {
		return nil, errors.New("the client's configuration has no endpoints")
	}
	control, err := newHTTPTransports(cfg)
	if err != nil {
		return nil, err
	}
	data := cfg.Transports
	if len(data) == 0 {
		for _, transport := range control {
			data = append(data, transport)
		}
	}
	timeout := cmp.Or(cfg.Timeout, DefaultTimeout)
	home := newRing(data, timeout, cfg.OnFailure)
	return &Client{
		data:     home,
		bulk:     home.fanOut(),
		control:  newRing(control, timeout, cfg.OnFailure),
		timeout:  timeout,
		pinned:   cfg.LogID,
		accepted: cfg.Epoch,
		newest:   cfg.Epoch,
	}, nil
}

// Close releases the client's connections.
func (c *Client) Close() error {
	return errors.Join(c.data.close(), c.control.close())
}

// Info asks a validator who it is. Its LogID is zero until the log is founded.
func (c *Client) Info(ctx context.Context) (info api.Info, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) (err error) {
		if info, err = t.Info(ctx); err != nil || info.LogID == (api.LogID{}) {
			return err
		}
		return c.learn(info)
	})
	return info, err
}

// Epoch returns the epoch that the caller is taken to know, or zero before the
// first answer. A reader should store it with its position.
func (c *Client) Epoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accepted
}

// AcceptEpoch lets the client go on after an EpochError.
func (c *Client) AcceptEpoch(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepted = max(c.accepted, epoch)
	c.newest = max(c.newest, epoch)
}

// Identity returns the log's ID, epoch and signature scheme. Unlike Info, it
// needs a validator that has the log, and asks only the first time.
func (c *Client) Identity(ctx context.Context) (api.Info, error) {
	if info := c.learned(); info.LogID != (api.LogID{}) {
		return info, c.checkEpoch(0)
	}
	err := c.data.ask(ctx, c.identify)
	return c.learned(), err
}

// identify checks that a validator serves the log that the client expects.
func (c *Client) identify(ctx context.Context, t Transport) error {
	info, err := t.Info(ctx)
	if err != nil {
		return err
	}
	if info.LogID == (api.LogID{}) {
		return api.Errorf(api.CatchingUp, "validator %s has no log yet; a new cluster needs `weir found`", info.Validator)
	}
	return c.learn(info)
}

func (c *Client) learned() api.Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.info
}

func (c *Client) learn(info api.Info) error {
	c.mu.Lock()
	want := cmp.Or(c.pinned, c.info.LogID, info.LogID)
	if want == info.LogID {
		c.info = info
	}
	c.mu.Unlock()
	if want != info.LogID {
		return fmt.Errorf("%w: validator %s holds %s, not %s", ErrWrongLog, info.Validator, info.LogID, want)
	}
	return c.checkEpoch(info.Epoch)
}

// checkEpoch takes the epoch of an answer, which is zero if it stated none.
func (c *Client) checkEpoch(epoch uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepted = cmp.Or(c.accepted, epoch)
	c.newest = max(c.newest, epoch)
	switch {
	case c.newest > c.accepted:
		return &EpochError{Known: c.accepted, Now: c.newest}
	case epoch != 0 && epoch < c.newest:
		return fmt.Errorf("the validator is still in epoch %d, which a forced recovery ended", epoch)
	}
	return nil
}
