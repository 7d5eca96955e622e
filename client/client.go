// Package client writes to a Weir cluster, reads from it and administers it.
//
// A [Client] knows the cluster. It stays with a near validator until that fails or falls silent,
// and then moves to another. A [Gateway] signs writes with one key and paces
// all of them by the cluster's hints:
//
//	c, err := client.New(client.Config{Endpoints: []string{"https://weir.example:7401"}, LogID: logID})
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
	"io"
	"net"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// DefaultTimeout is the Timeout of a Config that sets none.
const DefaultTimeout = 10 * time.Second

// Config says where a cluster is and what to expect of it.
type Config struct {
	// Endpoints are the URLs of validators, or of proxies in front of them.
	Endpoints []string
	// Token admits reads and administration. Writes need none, nor does a Gateway that reads its own records.
	Token string
	// TLS is for https endpoints. Nil trusts the system's authorities.
	TLS *tls.Config
	// Dial, if set, makes the connections to the Endpoints, in place of a net.Dialer's DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Transports, if any, carry writes and reads in place of Endpoints; see
	// package grpctransport. The Client closes them.
	Transports []Transport

	// LogID is the only log that the client will write to, read or administer, as `weir status`
	// shows it. A validator of another counts as unreachable. Without it, only Info, Status
	// and founding a log work, and all else fails with ErrNoLogID.
	LogID api.LogID
	// Epoch is the one in which the caller last wrote, and zero means api.FirstEpoch. Writes commit
	// in no other until AcceptEpoch. Readers have no use for it, since each has its own cursor.
	Epoch uint64

	// Timeout is how long one validator gets to answer or to send more of its answer, how long a read goes on
	// retrying, and how long a Tail stays with a validator that has no records. One that answers nothing at
	// all is left within two seconds, if another endpoint answers.
	Timeout time.Duration
	// MaxConnections, if set, is shared evenly among the Endpoints, each of which gets at least
	// one. A request that finds no connection within the Timeout has not left. Each tail has a further one of its own.
	MaxConnections int
	// Unzstd, if set to unzstd.Reader, has reads and tails over HTTP compressed to under half their size. That is
	// off since it takes more of the validator's cores than the read does. Turn it on for a thin link. See journal/consumers.md.
	Unzstd func(io.Reader) io.Reader
	// OnFailure, if set, hears why the client left a validator. It may be called
	// from several goroutines at once.
	OnFailure func(error)
}

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	// control is over HTTP, and is data too unless the Config has Transports.
	data, control *endpoints
	timeout       time.Duration
	log           api.LogID
	onFailure     func(error)

	requestLimit requestLimit

	mu       sync.Mutex
	accepted uint64   // the epoch that writes name
	newest   uint64   // accepted, or one that a working cluster has since shown
	info     api.Info // counts only if it is of the newest epoch
	met      uint64   // the epoch of the validator that last said who it is, or zero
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
	epoch := cmp.Or(cfg.Epoch, api.FirstEpoch)
	c := &Client{
		timeout: cmp.Or(cfg.Timeout, DefaultTimeout), log: cfg.LogID, onFailure: cfg.OnFailure,
		accepted: epoch, newest: epoch,
	}
	c.control = c.newEndpoints(control)
	if c.data = c.control; len(cfg.Transports) > 0 {
		c.data = c.newEndpoints(cfg.Transports)
	}
	return c, nil
}

// Close releases the client's connections.
func (c *Client) Close() error {
	return errors.Join(c.data.Close(), c.control.Close())
}
