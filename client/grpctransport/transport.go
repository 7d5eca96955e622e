// Package grpctransport lets a client write and read over gRPC:
//
//	transports, err := grpctransport.Dial(addresses, tlsConfig, token)
//	c, err := client.New(client.Config{Transports: transports, LogID: logID})
//
// It is a package of its own so that a client that speaks HTTP links no gRPC.
package grpctransport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint/stripes"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

// reconnect finds a restarted validator within a second; gRPC's default backs
// off to two minutes.
var reconnect = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second},
	MinConnectTimeout: 3 * time.Second,
}

// throughAQueue is for the connections beside the first, whose handshakes may wait in a thin line's
// full queue at each round trip. They are dialled only once the first has reached the validator.
var throughAQueue = grpc.ConnectParams{Backoff: reconnect.Backoff, MinConnectTimeout: 30 * time.Second}

// Dial returns one transport for each host:port. They connect on first use, over
// TLS; a nil tlsConfig trusts the system's authorities. The token is needed only
// for reading. The options, such as a dialer, apply to every connection.
func Dial(addresses []string, tlsConfig *tls.Config, token string, options ...grpc.DialOption) ([]client.Transport, error) {
	return dial(addresses, credentials.NewTLS(tlsConfig), token, options...)
}

// DialPlain is Dial without TLS, for loopback or a trusted network.
func DialPlain(addresses []string, token string, options ...grpc.DialOption) ([]client.Transport, error) {
	return dial(addresses, insecure.NewCredentials(), token, options...)
}

func dial(addresses []string, security credentials.TransportCredentials, token string, options ...grpc.DialOption) ([]client.Transport, error) {
	var transports []client.Transport
	for _, address := range addresses {
		t, err := newTransport(address, security, token, options...)
		if err != nil {
			for _, made := range transports {
				made.Close()
			}
			return nil, fmt.Errorf("gRPC address %q: %w", address, err)
		}
		transports = append(transports, t)
	}
	return transports, nil
}

type transport struct {
	conn     *connection
	weir     weirpb.WeirClient
	token    string
	security credentials.TransportCredentials
	options  []grpc.DialOption
	writes   streamHolder

	// These are for thin lines. The last two connect only if they are used.
	uploads atomic.Int32
	spare   *connection
	tails   pool // so that no answer waits behind the records that a tail has yet to receive

	stripes pool
}

func newTransport(address string, security credentials.TransportCredentials, token string, more ...grpc.DialOption) (t *transport, err error) {
	t = &transport{token: token, security: security, options: more}
	common := append([]grpc.DialOption{
		grpc.WithKeepaliveParams(pings),
		grpc.WithDisableServiceConfig(), // which could turn on retries
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes)),
	}, more...)
	open := func(own ...grpc.DialOption) (c *connection, err error) {
		c = new(connection)
		c.ClientConn, err = grpc.NewClient(address, append(slices.Concat(common, own), grpc.WithTransportCredentials(watchful{security, &c.arrivals}))...)
		return c, err
	}
	openBeside := func(own ...grpc.DialOption) (*connection, error) {
		return open(append(own, grpc.WithConnectParams(throughAQueue), grpc.WithIdleTimeout(time.Minute))...)
	}
	if t.conn, err = open(grpc.WithConnectParams(reconnect)); err != nil {
		return nil, err
	}
	if t.spare, err = openBeside(); err != nil {
		return nil, errors.Join(err, t.conn.Close())
	}
	t.tails.open = func() (*connection, error) { return openBeside() }
	t.stripes.open = func() (*connection, error) {
		// A window that had to grow first would hold up a tail each time that it moves here.
		const window = 8 << 20
		return openBeside(grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	}
	t.weir = weirpb.NewWeirClient(t.conn)
	return t, nil
}

func (t *transport) Close() error {
	return errors.Join(t.conn.Close(), t.spare.Close(), t.tails.Close(), t.stripes.Close())
}

// connect waits for a connection, so that its absence is told apart from a
// request that was sent and lost.
func (t *transport) connect(ctx context.Context) error {
	for {
		state := t.conn.GetState()
		switch state {
		case connectivity.Ready:
			return nil
		case connectivity.Idle:
			t.conn.Connect()
		case connectivity.TransientFailure, connectivity.Shutdown:
			// A call now fails at once, and is the only way to learn why.
			if _, err := t.weir.Info(ctx, &weirpb.InfoRequest{}); err != nil {
				return t.unreachable(err)
			}
			continue
		}
		if !t.conn.WaitForStateChange(ctx, state) {
			return t.unreachable(ctx.Err())
		}
	}
}

func (t *transport) unreachable(cause error) error {
	return fmt.Errorf("%w to %s: %w", client.ErrUnreachable, t.conn.Target(), cause)
}

func (t *transport) authorized(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(naming(ctx, client.LogOf(ctx)), "authorization", "Bearer "+client.BearerOf(ctx, t.token))
}

// naming makes the calls under ctx name a log, unless that is "".
func naming(ctx context.Context, log string) context.Context {
	if log == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, api.HeaderLog, log)
}

func (t *transport) Info(ctx context.Context) (api.Info, error) { return t.info(ctx, false) }

func (t *transport) ConfirmInfo(ctx context.Context) (api.Info, error) { return t.info(ctx, true) }

func (t *transport) info(ctx context.Context, confirm bool) (api.Info, error) {
	if err := t.connect(ctx); err != nil {
		return api.Info{}, err
	}
	weir := t.weir
	if t.uploads.Load() > 0 {
		weir = weirpb.NewWeirClient(t.spare)
	}
	answer, err := weir.Info(ctx, &weirpb.InfoRequest{Confirm: confirm})
	if err != nil {
		return api.Info{}, weirpb.APIError(err)
	}
	return answer.API()
}

func (t *transport) Read(ctx context.Context, query client.Query) (api.Page, uint64, error) {
	if query.Limit < 0 || query.Limit > api.MaxPageRecords {
		return api.Page{}, 0, api.Errorf(api.Malformed, "a limit is from 0 to %d, not %d", api.MaxPageRecords, query.Limit)
	}
	if err := t.connect(ctx); err != nil {
		return api.Page{}, 0, err
	}
	var trailer metadata.MD
	answer := new(weirpb.Page)
	err := t.fetch(t.authorized(ctx), weirpb.Weir_ReadFiltered_FullMethodName, &weirpb.FilteredReadRequest{
		Cursor: query.Cursor.String(), From: query.From, Epoch: query.Epoch,
		Limit: uint32(query.Limit), MinPosition: query.MinPosition, Filter: weirpb.FromFilter(query.Filter),
	}, answer, grpc.Trailer(&trailer))
	if err != nil {
		return api.Page{}, epochOf(trailer), weirpb.APIError(err)
	}
	page, err := answer.API()
	return page, answer.GetEpoch(), err
}

func (t *transport) Lookup(ctx context.Context, gateway string, id api.ID) (api.Record, uint64, error) {
	return t.lookUp(t.authorized(ctx), weirpb.Weir_Lookup_FullMethodName, &weirpb.LookupRequest{Gateway: gateway, Id: id[:]})
}

func (t *transport) LookupOwn(ctx context.Context, r api.OwnLookup) (api.Record, uint64, error) {
	request := &weirpb.OwnLookupRequest{Gateway: r.Gateway, Id: r.ID[:], Signature: r.Signature, KeyVersion: r.KeyVersion, LaterFrom: r.LaterFrom}
	return t.lookUp(naming(ctx, client.LogOf(ctx)), weirpb.Weir_LookupOwn_FullMethodName, request)
}

func (t *transport) lookUp(ctx context.Context, method string, request any) (api.Record, uint64, error) {
	if err := t.connect(ctx); err != nil {
		return api.Record{}, 0, err
	}
	var trailer metadata.MD
	answer := new(weirpb.Record)
	err := t.fetch(ctx, method, request, answer, grpc.Trailer(&trailer))
	epoch := epochOf(trailer)
	if err != nil {
		return api.Record{}, epoch, weirpb.APIError(err)
	}
	record, err := answer.API()
	return record, epoch, err
}

func (t *transport) Tail(ctx context.Context, query client.Query, deliver func(api.Page, uint64) error) error {
	return t.TailStripe(ctx, query, stripes.Stripe{}, deliver)
}

func (t *transport) TailStripe(ctx context.Context, query client.Query, stripe stripes.Stripe, deliver stripes.Deliver) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from := &t.tails
	if stripe.Of > 1 {
		from = &t.stripes
	}
	conn, err := from.take()
	if err != nil {
		return err
	}
	defer from.give(conn)
	pages, err := weirpb.NewWeirClient(conn).TailFiltered(t.authorized(ctx), &weirpb.FilteredTailRequest{
		Cursor: query.Cursor.String(), From: query.From, Epoch: query.Epoch, Filter: weirpb.FromFilter(query.Filter),
		MinPosition: query.MinPosition, PackedLevel: packedtail.Level, PackedPicks: true, Stripe: stripe.Index, Stripes: stripe.Of,
	})
	if err != nil {
		return weirpb.APIError(err)
	}
	return unpackAhead(query.Filter, func(answer *weirpb.Page) error {
		if err := conn.arrivals.during(ctx, func() error { return pages.RecvMsg(answer) }); err != nil {
			return weirpb.APIError(err)
		}
		return nil
	}, cancel, deliver)
}
