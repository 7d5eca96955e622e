package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// window is what the sender holds in memory: so many calls of the client, each of
// so many writes and bytes at most.
type window struct{ calls, writes, bytes int }

var (
	// One call is under way, and the next is ready to follow it.
	fullWindow = window{calls: 2, writes: 4096, bytes: 4 << 20}
	// One write is enough to learn whether the cluster still rejects the gateway.
	probeWindow = window{calls: 1, writes: 1, bytes: 1}
)

// claimSeconds of the cluster's pace are claimed at most, since after a crash what
// was claimed can no longer be cancelled.
const claimSeconds = 4

// Giving claims back and taking them again is written to the journal. So after a cancellation, which
// may be one of many, a call has only fewWrites, and widening times as many after each that succeeds.
const (
	fewWrites = 64
	widening  = 8
)

// claim is a transfer that the sender has taken. Nobody else changes its row meanwhile, but its payload may move.
type claim struct {
	client.Entry
	row row
	// before is the exposure that it gets back if it has surely not committed.
	before exposure
	// mayRenew is the sender's, as it was at the claim.
	mayRenew bool
}

func (c *claim) tooLarge() bool { return c.Result.Reason == client.ProxyLimit }

// call is one call of the client, and how it ended.
type call struct {
	claims []*claim
	err    error
}

// pass sends the waiting transfers from the oldest on, and each new one as it comes. It sends in order even
// if it need not, since the log cannot speak of an overtaken ID once it has forgotten the later one.
type pass struct {
	*sender
	after api.ID // the last that was claimed
	calls int
	ended chan call
	// lastEnd gives the error of the latest call to the one that follows it in order.
	lastEnd chan error
	// ending is set to take no more claims, so that the next pass can go back for some.
	ending bool
	// skipped is set once a transfer has been too large for a proxy.
	skipped bool
	// skipping is such a transfer, behind which the pass goes on once its calls have ended.
	skipping api.ID
	// gotPast means that a call has succeeded since one was last skipped.
	gotPast bool
	// owed is the newest transfer at the moment when the pass had first claimed all. It gets that far before it goes back.
	owed api.ID

	mu      sync.Mutex
	commits []*claim // not yet stored
}

func newPass(s *sender) *pass {
	p := &pass{sender: s, ended: make(chan call, fullWindow.calls)}
	p.beginAfter(api.ID{})
	return p
}

// beginAfter is for a moment when no call is under way.
func (p *pass) beginAfter(id api.ID) {
	p.after, p.skipping, p.lastEnd = id, api.ID{}, make(chan error)
	close(p.lastEnd)
}

// run returns with every claim given back. Its error is one to rest after.
func (p *pass) run(ctx context.Context) (failure error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var retry <-chan time.Time // of what it has skipped, once the rest has been claimed
	for {
		var ended []call
		for len(p.ended) > 0 {
			c := <-p.ended
			ended = append(ended, c)
			if slices.ContainsFunc(c.claims, (*claim).TooOld) {
				p.amidTooOld, p.ending = true, true
			}
			switch {
			case c.err == nil:
				p.writes, p.gotPast = min(widening*p.writes, fullWindow.writes), true
			case ctx.Err() != nil:
			case client.HasReason(c.err, api.TooOld): // stopping would put the other calls' transfers in doubt
			case client.HasReason(c.err, client.ProxyLimit):
				// A call that follows in order ends with the same error.
				if i := slices.IndexFunc(c.claims, (*claim).tooLarge); i >= 0 {
					if !p.skipped {
						p.health.noteOversize(c.claims[i].row)
					}
					p.skipped, p.skipping, p.writes = true, c.claims[i].row.ID, fewWrites
					if p.gotPast = false; !later(p.skipping, p.owed) { // or a long row of them would keep the pass from its end
						retry = nil
					}
				}
				if !p.cfg.Unordered { // nothing may pass it
					stop()
					failure = c.err
				}
			case errors.As(c.err, new(*client.EpochError)), client.HasReason(c.err, api.Conflict):
				stop()
			default:
				stop()
				failure = c.err
				p.health.noteRejection(c.err)
			}
		}
		if p.calls -= len(ended); p.calls == 0 && p.skipping != (api.ID{}) {
			p.beginAfter(p.skipping)
		}
		p.ending = p.ending || p.revived.Load()
		claims, err := p.turn(ended, p.mayClaim(ctx))
		if failure = cmp.Or(failure, err); err != nil {
			stop()
		} else if len(claims) > 0 {
			p.send(ctx, claims)
			continue
		} else if p.mayClaim(ctx) { // all that it read had been damaged
			continue
		}
		done := ctx.Done()
		if ctx.Err() != nil {
			done = nil
		}
		if (done == nil || p.ending) && p.calls == 0 {
			return failure
		}
		if p.skipped && retry == nil && (p.calls == 0 || p.gotPast) && !later(p.store.summary().LastID, p.after) {
			retry, p.owed = time.After(p.cfg.CheckEvery), cmp.Or(p.owed, p.after)
		}
		select {
		case <-retry:
			p.ending = true
		case <-p.news:
		case <-done:
		}
	}
}

// turn stores what the cluster has answered, and claims the next transfers if it may.
func (p *pass) turn(ended []call, mayClaim bool) (claims []*claim, err error) {
	p.mu.Lock()
	commits := p.commits
	p.commits = nil
	p.mu.Unlock()
	defer p.unstored.Add(-int64(len(commits)))
	if len(commits)+len(ended) == 0 && !mayClaim {
		return nil, nil
	}
	if len(commits) > 0 {
		p.health.noteCommit()
		p.amidTooOld = p.amidTooOld && (p.ending || commits[len(commits)-1].row.renewed)
		p.mayRenew = p.mayRenew && p.amidTooOld
	}
	limits := p.window()
	known := p.store.summary().Disorder
	err = p.store.do(func(t *tx) {
		for _, c := range commits {
			if t.recordCommit(c); !p.cfg.Unordered && c.Result.Duplicate && c.row.State == Committed {
				t.checkOrder(&c.row)
			}
		}
		for _, call := range ended {
			for _, c := range call.claims {
				p.giveBack(t, c)
			}
		}
		if mayClaim {
			claims = p.claim(t, limits)
		}
	})
	if err != nil {
		return nil, err
	}
	if now := p.store.summary().Disorder; now.Epoch != known.Epoch {
		p.cfg.Log.Error("a restore may have put transfers out of order; the status names them", "from", now.From)
	}
	return claims, nil
}

func (p *pass) mayClaim(ctx context.Context) bool {
	return ctx.Err() == nil && !p.ending && p.skipping == (api.ID{}) && p.calls < p.window().calls &&
		later(p.store.summary().LastID, p.after) && !p.store.notices.holdsSending()
}

func (p *pass) window() window {
	if p.health.rejected() {
		return probeWindow
	}
	w := fullWindow
	if w.writes = p.writes; p.amidTooOld { // which ends a call, with an answer for each write of one request
		w.calls, w.writes = 1, fewWrites
	}
	if pace := p.gateway.Stats().Pace; pace > 0 {
		w.writes = int(min(pace*claimSeconds/float64(w.calls)+1, float64(w.writes)))
	}
	return w
}

// claim takes the next transfers, and moves on past them.
func (p *pass) claim(t *tx, limits window) (claims []*claim) {
	rows, bytes := t.inState(Waiting, p.after, limits.writes), 0
	if len(rows) == 0 {
		p.after = t.LastID
	}
	for _, old := range rows {
		if bytes >= limits.bytes {
			break
		}
		payload := t.payload(old)
		if p.after, bytes = old.ID, bytes+old.payloadBytes; payload == nil {
			continue
		}
		c := &claim{row: old, before: old.exposure, mayRenew: p.mayRenew, Entry: client.Entry{ID: old.logID(), SkipIfTooLarge: true}}
		c.NeverSent = old.exposure.uncommitted()
		c.InDoubt = !c.NeverSent
		p.doubted.recall(t, c)
		c.Payload = payload
		c.OnCommit = func(*client.Entry) { p.noteCommit(c) }
		if c.row.exposure = sent; old.exposure == unsent {
			c.row.exposure = claimed
		}
		t.replace(old, c.row)
		claims, t.Binding.Disowned = append(claims, c), false
	}
	return claims
}

func (p *pass) send(ctx context.Context, claims []*claim) {
	entries := make([]*client.Entry, len(claims))
	for i, c := range claims {
		entries[i] = &c.Entry
	}
	previous, end := p.lastEnd, make(chan error, 1)
	p.lastEnd = end
	p.calls++
	go func() {
		err := <-previous
		if err == nil {
			err = p.gateway.WriteOrdered(ctx, entries...)
		}
		end <- err
		p.ended <- call{claims, err}
		pause.Wake(p.news)
	}()
}

func (p *pass) noteCommit(c *claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commits = append(p.commits, c)
	p.unstored.Add(1)
	pause.Wake(p.news)
}

// recordCommit leaves a commit of a later epoch waiting, because positions of two
// epochs cannot be compared. It will be confirmed once the store is in that epoch.
func (t *tx) recordCommit(c *claim) {
	if c.Epoch > t.Epoch {
		return
	}
	t.followPayload(&c.row)
	old := c.row
	c.row.State, c.row.exposure = Committed, sent
	c.row.Position, c.row.Epoch, c.row.CommittedAt = c.Result.Position, t.Epoch, t.now
	t.replace(old, c.row)
}

// giveBack ends a claim whose call has returned.
func (p *pass) giveBack(t *tx, c *claim) {
	t.followPayload(&c.row)
	next := c.row
	switch {
	case next.State != Waiting:
		return
	case c.Result.Reason == api.Conflict:
		p.cfg.Log.Warn("another payload has committed under a transfer's ID, which cancels it",
			"reference", next.Reference, "id", next.ID, "position", c.Result.Position)
		next.State, next.payloadBytes = Cancelled, 0
	case c.TooOld() && c.MayHaveCommitted() && (c.mayRenew || later(next.ID, p.lastAtStart)):
		p.cfg.Log.Error("a transfer may have committed so long ago that the log has forgotten it", "reference", next.Reference, "id", c.ID)
		if next.State, next.exposure = TooOld, sent; !p.cfg.Unordered {
			t.doubtOrder(&next)
		}
	case c.MayHaveCommitted() || c.Committed():
		next.exposure = sent
		p.doubted.remember(t, c)
	default:
		// Only an ID that the log has barred is renewed, since an old copy of the folder would send any other.
		next.exposure, next.renewed = c.before, next.renewed || c.TooOld() && c.mayRenew
		next.firstLeft = next.firstLeft || next.renewed && !c.row.renewed && c.before != unsent
	}
	t.replace(c.row, next)
}
