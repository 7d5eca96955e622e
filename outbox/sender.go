package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// retryAfterError is how long the sender rests after an error that the client does
// not retry by itself, such as a key that is not registered yet.
const retryAfterError = 2 * time.Second

// awaitAnswers is how long a cancellation waits for the requests that are under way.
const awaitAnswers = 2 * time.Second

// firstAskingAtMost is how long after a start a question about an unknown reference may wait for the log.
const firstAskingAtMost = 2 * time.Second

// sender moves waiting transfers to the log, in one pass over them after another.
// A pass lasts until something calls for a fresh look from the oldest.
type sender struct {
	cfg      *Config
	store    *store
	client   *client.Client
	gateway  *client.Gateway
	health   health
	logClock logClock
	// unstored counts the commits that the store still holds as waiting.
	unstored atomic.Int64
	// amidTooOld lasts from an ID that is too old until a first ID commits. Only passes use it, and the next four.
	amidTooOld bool
	// mayRenew means that since then the log has been asked whether what seems unsent here has committed.
	mayRenew bool
	search   copySearch
	doubted  doubted
	// writes is the most that the next call may have.
	writes int
	// lastAtStart is the last transfer of earlier starts.
	lastAtStart api.ID
	// firstAsking ends once the check of the folder has ended or failed for the first time, or soon after the start.
	firstAsking context.Context
	asked       context.CancelFunc

	news   chan struct{} // a transfer has been added or has committed
	rewind chan struct{} // ends the pass
	// stuckChanged calls for a report, which no write may be there to carry.
	stuckChanged chan struct{}
	// revived means that a transfer waits again, which the pass may have gone by.
	revived atomic.Bool
	pauses  chan chan struct{}
	stopped chan struct{}
}

func newSender(store *store, cluster client.Config, cfg *Config) (*sender, error) {
	s := &sender{
		cfg: cfg, store: store, health: health{log: cfg.Log, progressAt: time.Now()}, writes: fullWindow.writes,
		news: make(chan struct{}, 1), rewind: make(chan struct{}, 1), pauses: make(chan chan struct{}), stopped: make(chan struct{}),
		stuckChanged: make(chan struct{}, 1),
	}
	var err error
	if s.client, err = client.New(cluster); err != nil {
		return nil, err
	}
	if s.gateway, err = s.client.Gateway(cfg.Key); err != nil {
		_ = s.client.Close()
		return nil, err
	}
	s.lastAtStart = store.summary().LastID
	s.firstAsking, s.asked = context.WithTimeout(context.Background(), firstAskingAtMost)
	s.gateway.AskBeforeSending(true)
	s.gateway.TrySizesFirst()
	s.gateway.ReportOutbox(s.report)
	s.gateway.NameOutbox(store.source())
	return s, nil
}

func (s *sender) run(ctx context.Context) {
	defer close(s.stopped)
	for {
		passCtx, endPass := context.WithCancel(ctx)
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			if err := s.pass(passCtx); err != nil {
				if disowns(err) {
					_ = s.store.do(func(t *tx) { t.Binding.Disowned = true }) // a store that fails says so through Done
				}
				pause.For(passCtx, retryAfterError)
			}
		}()
		var paused chan struct{}
		release := func() {}
		select {
		case <-ended:
		case <-s.rewind:
		case paused = <-s.pauses:
			// A request that is cut off would leave its transfers in doubt, and so past cancelling.
			answering, giveUp := context.WithTimeout(ctx, awaitAnswers)
			release = s.gateway.Hold(answering)
			giveUp()
		}
		endPass()
		<-ended
		release()
		if paused != nil {
			s.writes = fewWrites
			paused <- struct{}{}
			<-paused
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// pause returns once the sender has given back all its claims. It takes no more until resume.
func (s *sender) pause() (resume func()) {
	paused := make(chan struct{})
	select {
	case s.pauses <- paused:
		<-paused
	case <-s.stopped:
	}
	return func() { close(paused) }
}

func (s *sender) pass(ctx context.Context) error {
	err := s.followEpoch(ctx)
	if err == nil {
		err = s.checkLineage(ctx)
	}
	s.asked()
	if err == nil {
		err = s.findRenewals(ctx)
	}
	if err == nil {
		err = s.settleWithdrawals()
	}
	if err == nil {
		err = s.askAboutOversize(ctx)
	}
	if err == nil && s.amidTooOld && !s.mayRenew {
		err = s.checkBeforeRenewing(ctx)
		s.mayRenew = err == nil
	}
	if client.HasReason(err, api.RetiredKey) && s.store.summary().Waiting > 0 {
		// Only a write tells the operators what waits here. An ordered one
		// keeps to this epoch, in which nothing can commit under this key.
		_ = s.gateway.TryWriteOrdered(ctx, &client.Entry{})
	}
	if err != nil {
		if ctx.Err() == nil {
			s.health.noteHeldBack(err)
		}
		return err
	}
	s.health.noteHeldBack(nil)
	s.revived.Store(false)
	return newPass(s).run(ctx)
}
