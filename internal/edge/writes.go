package edge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint/nearest"
)

const (
	// A validator that answers nothing for the sum of these is given up, even if there is no other.
	checkEvery, checkWait = 200 * time.Millisecond, 700 * time.Millisecond
	// openWait covers the handshakes of TCP, TLS and gRPC.
	openWait = 3 * time.Second
)

// writes spreads messages over the near validators that take writes.
type writes struct {
	validators *nearest.Set[*writer]
	// readers hear what the writers find, since they seldom probe a validator that answers.
	readers *nearest.Set[reader]
	answers *forwarder
	log     api.LogID
	logger  *slog.Logger
	running context.Context
}

// send offers a message to one validator after another. Only one ever gets it.
func (w *writes) send(m *message) {
	if turn, ok := w.validators.Pick(true); ok && turn.Endpoint.ready.Load() && m.offerTo(turn) {
		return
	}
	noWait, cancel := context.WithCancel(context.Background())
	cancel()
	var passed []nearest.Turn[*writer]
	anyReady := false
	for turn := range w.validators.Round(noWait, false) {
		if !turn.Endpoint.ready.Load() {
			passed = append(passed, turn)
		} else if anyReady = true; m.offerTo(turn) {
			for _, unready := range passed {
				if !unready.Endpoint.left.Swap(true) {
					unready.Leave(nil)
				}
			}
			return
		}
	}
	if anyReady {
		w.answers.fail(m, clogged)
		return
	}
	for _, turn := range passed { // a validator knows better why it takes no writes
		if m.offerTo(turn) {
			return
		}
	}
	w.answers.fail(m, notSent)
}

// writer keeps a stream to one validator.
type writer struct {
	*writes
	// keys are its validator's among the readers. A seed that came with no gRPC address has its own.
	keys   []string
	conn   *grpc.ClientConn
	ctx    context.Context
	stop   context.CancelFunc
	stream atomic.Pointer[stream]
	// ready is whether the validator takes writes, and left whether the set has been told that it does not.
	ready, left atomic.Bool
	// tried closes once the first attempt at a stream has ended, well or badly.
	tried chan struct{}
}

func (w *writes) newWriter(keys []string, conn *grpc.ClientConn) *writer {
	v := &writer{writes: w, keys: keys, conn: conn, tried: make(chan struct{})}
	v.ctx, v.stop = context.WithCancel(metadata.AppendToOutgoingContext(w.running, api.HeaderLog, w.log.String()))
	go v.keepStream()
	return v
}

// address is the validator's host and port, without gRPC's scheme.
func (v *writer) address() string { return path.Base(v.conn.Target()) }

func (m *message) offerTo(turn nearest.Turn[*writer]) (taken bool) {
	m.turn = turn
	s := turn.Endpoint.stream.Load()
	return s != nil && s.take(m)
}

func (v *writer) tellReaders(ready bool) {
	for _, key := range v.keys {
		v.readers.Recheck(key, ready)
	}
}

func (v *writer) setReady(ready bool) {
	if was := v.ready.Swap(ready); ready && !was {
		v.left.Store(false)
		v.answers.counts.Ready.Add(1)
	} else if was && !ready {
		v.answers.counts.Ready.Add(-1)
	}
}

var (
	errNoStream = errors.New("there is no stream to it")
	errSilent   = errors.New("it has fallen silent")
)

func probeWriter(ctx context.Context, v *writer) error {
	select {
	case <-v.tried:
	case <-ctx.Done():
	}
	if v.stream.Load() == nil {
		return errNoStream
	}
	return v.check(ctx)
}

func (v *writer) check(ctx context.Context) error {
	health, err := healthpb.NewHealthClient(v.conn).Check(ctx, &healthpb.HealthCheckRequest{Service: weirpb.Weir_ServiceDesc.ServiceName})
	if err == nil && health.GetStatus() != healthpb.HealthCheckResponse_SERVING {
		return nearest.ErrUnfit
	}
	return err
}

func (v *writer) keepStream() {
	defer v.conn.Close()
	tried, warned := sync.OnceFunc(func() { close(v.tried) }), false
	for ok := true; ok; ok = pause.For(v.ctx, checkEvery) {
		s, err := v.open()
		if err == nil {
			v.logger.Info("a validator is in reach", "address", v.address())
			v.stream.Store(s)
			tried()
			warned, err = false, v.watch(s)
			v.stream.Store(nil)
		}
		v.tellReaders(false)
		if tried(); !warned && v.ctx.Err() == nil {
			warned = true
			v.logger.Warn("a validator is out of reach", "address", v.address(), "cause", err)
		}
	}
}

func (v *writer) open() (*stream, error) {
	opening, cancel := context.WithTimeout(v.ctx, openWait)
	defer cancel()
	answer, err := weirpb.NewWeirClient(v.conn).Info(opening, &weirpb.InfoRequest{})
	if err != nil {
		return nil, err
	}
	if info, err := answer.API(); err != nil || info.LogID != v.log {
		return nil, fmt.Errorf("it holds log %s, and not %s", info.LogID, v.log)
	}
	return openStream(v.ctx, opening, v.conn, v.answers, func() { v.setReady(false) })
}

// watch returns why the stream has ended.
func (v *writer) watch(s *stream) error {
	defer v.setReady(false)
	for ok := true; ok; ok = pause.For(s.ctx, checkEvery) {
		ctx, cancel := withOwnTime(s.ctx, checkWait)
		heard := s.heard.Load()
		err := v.check(ctx)
		switch late := ctx.Err() != nil; {
		case !late:
			v.setReady(err == nil)
			v.tellReaders(err == nil)
		case heard == s.heard.Load():
			s.close(errSilent)
		}
		cancel()
	}
	return context.Cause(s.ctx)
}

// withOwnTime is context.WithTimeout, but waits in steps, so that a stall of this process does not pass for a validator's.
func withOwnTime(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	const steps = 7
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for range steps {
			pause.For(ctx, wait/steps)
		}
	}()
	return ctx, cancel
}

// Close leaves the validator the time to answer what it has been sent.
func (v *writer) Close() error {
	time.AfterFunc(answerWait, v.stop)
	return nil
}
