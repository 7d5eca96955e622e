package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// retryAfterError is how long the sender rests after an error that the client does
// not retry by itself, such as a key that is not registered yet.
const retryAfterError = 2 * time.Second

// sender moves waiting transfers and voids to the log, one epoch after another.
type sender struct {
	cfg     *Config
	store   *store
	client  *client.Client
	gateway *client.Gateway
	health  health
	// lastHeard is the answer to the last check-in that had one.
	lastHeard atomic.Pointer[hearing]
	// started is this machine's own time at the start.
	started reading
	// starting ends once a validator has told the time, or soon after the start.
	starting context.Context
	endStart context.CancelFunc
	// unstored counts the verdicts on transfers that the store still holds as waiting.
	unstored atomic.Int64
	// voiding counts the voids in open calls. The gateway takes those in flight off its report, like transfers.
	voiding atomic.Int64
	// cancellations counts those that may concern a transfer which the sender holds.
	cancellations atomic.Uint64
	// revived means that a transfer waits again, which the pass may have gone by.
	revived atomic.Bool

	newTransfer, newVoid, voidsChanged, newEpoch, newTurns chan struct{}
	sources                                                *sources
	// reportDue calls for a report, which no write may be there to carry.
	reportDue chan struct{}
	// foundTurnIn is the last epoch in which api.TurnFound has come.
	foundTurnIn atomic.Uint64
	claims      claims
	// awaitsOthers means that another outbox has just said that it is sending again what must go first.
	awaitsOthers atomic.Bool
}

func newSender(store *store, cluster client.Config, cfg *Config) (*sender, error) {
	held := store.summary()
	s := &sender{
		cfg: cfg, store: store, health: health{log: cfg.Log, progressAt: time.Now()}, started: reading{store.now(), time.Now()},
		newTransfer: make(chan struct{}, 1), newVoid: make(chan struct{}, 1), newEpoch: make(chan struct{}, 1),
		voidsChanged: make(chan struct{}, 1), reportDue: make(chan struct{}, 1), newTurns: make(chan struct{}, 1),
	}
	s.lastHeard.Store(new(hearing))
	var err error
	if s.client, err = client.New(cluster); err != nil {
		return nil, err
	}
	if s.gateway, err = s.client.Gateway(cfg.Key); err != nil {
		_ = s.client.Close()
		return nil, err
	}
	if s.sources, err = openSources(cfg.Dir, store.source(), held.Taken); err != nil {
		_ = s.client.Close()
		return nil, err
	}
	s.starting, s.endStart = context.WithTimeout(context.Background(), askLogFor)
	s.gateway.ReportOutbox(s.report)
	s.gateway.NameOutbox(store.source())
	return s, nil
}

func (s *sender) revive() {
	s.revived.Store(true)
	pause.Wake(s.newTransfer)
}

func (s *sender) run(ctx context.Context) {
	for {
		s.gateway.StateSpelling(0) // until followSpelling, only what the log holds is written
		err := s.followEpoch(ctx)
		if err == nil {
			err = s.checkUpgrade(ctx)
		}
		if err == nil {
			err = s.followSpelling(ctx)
		}
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			s.health.noteHeldBack(nil)
			s.sendInEpoch(ctx)
		case !endsEpoch(err):
			s.health.noteHeldBack(err)
			pause.Wake(s.reportDue)
			pause.For(ctx, retryAfterError)
		}
	}
}

// sendInEpoch returns once the log may have left the store's epoch, or has disowned the key. Voids go beside
// the transfers, so that no backlog holds them up.
func (s *sender) sendInEpoch(ctx context.Context) {
	senders, sending := errgroup.WithContext(ctx)
	senders.Go(func() error { return s.repeat(sending, s.sendTransfers) })
	senders.Go(func() error { return s.repeat(sending, s.sendVoids) })
	senders.Go(func() error { return s.repeat(sending, s.clearLastDoubts) })
	senders.Go(func() error {
		await(sending, s.newEpoch)
		return errNewEpoch
	})
	if err := senders.Wait(); disowns(err) {
		_ = s.store.do(func(t *tx) { t.Binding.Disowned = true }) // a store that fails says so through Done
		s.health.noteRejection(err)
		pause.For(ctx, retryAfterError)
	}
}

func (s *sender) repeat(ctx context.Context, send func(context.Context) error) error {
	for {
		switch err := send(ctx); {
		case ctx.Err() != nil || endsEpoch(err) || disowns(err):
			return err
		case err != nil:
			if !isUnsendable(err) && !client.HasReason(err, Stopped) {
				s.health.noteRejection(err)
			}
			pause.Wake(s.reportDue)
			pause.For(ctx, retryAfterError)
		}
	}
}

func await(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}
