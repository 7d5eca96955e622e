package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/network/wire"
)

// maxAnswerBytes holds a page of gateways that have each had all their keys.
const maxAnswerBytes = 64 << 20

// Validators is all that a backup asks of the world besides its folder, so that
// one can run in a simulation.
type Validators interface {
	// Names are those of the validators, by number.
	Names() []string
	// Fetch asks one validator, and also returns the epoch that it stated, or zero.
	// An error is an *api.Error if the validator answered.
	Fetch(ctx context.Context, validator int, request *wire.Fetch, timeout time.Duration) (answer *wire.Fetched, epoch uint64, err error)
	// Admin carries out a command in one epoch of one log.
	Admin(ctx context.Context, log api.LogID, epoch uint64, command api.Command) error
	// Timeout is how long one validator gets to answer, unless it is sending a large piece.
	Timeout() time.Duration
	Now() time.Time
	Sleep(ctx context.Context, d time.Duration) error
}

// overHTTP is a real cluster.
type overHTTP struct {
	cfg       client.Config
	endpoints []endpoint.Endpoint
}

func dial(cfg client.Config) (h *overHTTP, err error) {
	h = &overHTTP{cfg: cfg}
	h.endpoints, err = endpoint.New(cfg.Endpoints, endpoint.Options{Token: cfg.Token, TLS: cfg.TLS, HandshakeTimeout: h.Timeout()})
	return h, err
}

func (h *overHTTP) close() {
	for _, e := range h.endpoints {
		e.Close()
	}
}

func (h *overHTTP) Names() []string        { return h.cfg.Endpoints }
func (h *overHTTP) Timeout() time.Duration { return cmp.Or(h.cfg.Timeout, client.DefaultTimeout) }
func (h *overHTTP) Now() time.Time         { return time.Now() }

func (h *overHTTP) Sleep(ctx context.Context, d time.Duration) error {
	pause.For(ctx, d)
	return ctx.Err()
}

func (h *overHTTP) Fetch(ctx context.Context, validator int, request *wire.Fetch, timeout time.Duration) (*wire.Fetched, uint64, error) {
	ctx, cancel := endpoint.WithPatience(endpoint.WithLog(ctx, h.cfg.LogID), timeout)
	defer cancel()
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, 0, err
	}
	stream, epoch, err := h.endpoints[validator].Open(ctx, api.PathFetch, &endpoint.Post{ContentType: "application/octet-stream", Body: body})
	if err != nil {
		return nil, 0, err
	}
	defer stream.Close()
	answer := &wire.Fetched{}
	if body, err = io.ReadAll(io.LimitReader(stream, maxAnswerBytes)); err == nil {
		err = proto.Unmarshal(body, answer)
	}
	if err != nil {
		// Not silence: the validator is there, and may do better next time.
		return nil, 0, api.Errorf(api.TimedOut, "its answer broke off: %v", err)
	}
	return answer, epoch, nil
}

func (h *overHTTP) Admin(ctx context.Context, log api.LogID, epoch uint64, command api.Command) error {
	cfg := h.cfg
	cfg.LogID, cfg.Epoch = log, epoch
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	if _, err = c.Identity(ctx); err == nil {
		_, err = c.Admin(ctx, command)
	}
	return errors.Join(err, c.Close())
}
