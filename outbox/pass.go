package outbox

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// What the sender holds in memory. Several calls are under way at once, so that
// the gateway never misses a turn while the store is read or written.
const (
	maxCalls      = 16
	maxCallWrites = 512
	maxCallBytes  = 512 << 10
	// claimSeconds of the cluster's pace are claimed at most, since after a crash
	// what was claimed can no longer be cancelled.
	claimSeconds = 2
)

// claim is a transfer that the sender has taken. Nobody else changes its row meanwhile.
type claim struct {
	client.Entry
	row row
}

// call is one call of the client, and how it ended.
type call struct {
	claims []*claim
	err    error
}

// pass sends the waiting transfers from the oldest on, and each new one as it comes.
type pass struct {
	*sender
	after api.ID // the last that was claimed
	calls int
	ended chan call

	mu      sync.Mutex
	commits []*claim // not yet stored
}

func newPass(s *sender) *pass { return &pass{sender: s, ended: make(chan call, maxCalls)} }

// run returns with every claim given back. Its error is one to rest after.
func (p *pass) run(ctx context.Context) (failure error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for {
		var ended []call
		for len(p.ended) > 0 {
			c := <-p.ended
			if ended = append(ended, c); c.err != nil && ctx.Err() == nil {
				stop()
				if !errors.As(c.err, new(*client.EpochError)) && !client.HasReason(c.err, api.Conflict) {
					failure = c.err
					p.health.noteRejection(c.err)
				}
			}
		}
		p.calls -= len(ended)
		claims, err := p.turn(ended, ctx.Err() == nil)
		if failure = cmp.Or(failure, err); err != nil {
			stop()
		} else if len(claims) > 0 {
			p.calls++
			go p.send(ctx, claims)
			continue
		}
		done := ctx.Done()
		if ctx.Err() != nil {
			if done = nil; p.calls == 0 {
				return failure
			}
		}
		select {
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
	room := 0
	if mayClaim && later(p.store.summary().LastID, p.after) {
		room = p.room()
	}
	if len(commits)+len(ended)+room == 0 {
		return nil, nil
	}
	if len(commits) > 0 {
		p.health.noteCommit()
	}
	err = p.store.do(func(t *tx) {
		for _, c := range commits {
			t.recordCommit(c)
		}
		for _, call := range ended {
			for _, c := range call.claims {
				p.giveBack(t, c)
			}
		}
		if room > 0 {
			claims = p.claim(t, room)
		}
	})
	return claims, err
}

// room is how many transfers another call may take now.
func (p *pass) room() int {
	calls, writes := maxCalls, maxCallWrites
	if p.health.rejected() { // one write is enough to learn whether that still holds
		calls, writes = 1, 1
	} else if pace := p.gateway.Stats().Pace; pace > 0 {
		writes = int(min(pace*claimSeconds/maxCalls+1, maxCallWrites))
	}
	if p.calls >= calls {
		return 0
	}
	return writes
}

func (p *pass) claim(t *tx, most int) (claims []*claim) {
	bytes := 0
	for id := range t.scan(waiting, t.startAfter(waiting, p.after)) {
		old := t.row(api.ID(id))
		c := &claim{row: old, Entry: client.Entry{ID: old.ID, Payload: t.payload(&old)}}
		c.NeverSent, c.InDoubt = old.exposure == unsent, old.exposure != unsent
		c.OnCommit = func(*client.Entry) { p.noteCommit(c) }
		if c.row.exposure = sent; c.NeverSent {
			c.row.exposure = claimed
		}
		t.replace(old, c.row)
		claims, bytes, p.after = append(claims, c), bytes+len(c.Payload), old.ID
		if len(claims) == most || bytes >= maxCallBytes {
			return claims
		}
	}
	p.after = t.LastID
	return claims
}

func (p *pass) send(ctx context.Context, claims []*claim) {
	entries := make([]*client.Entry, len(claims))
	for i, c := range claims {
		entries[i] = &c.Entry
	}
	err := p.gateway.Write(ctx, entries...)
	p.ended <- call{claims, err}
	notify(p.news)
}

func (p *pass) noteCommit(c *claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commits = append(p.commits, c)
	notify(p.news)
}

// recordCommit leaves a commit of a later epoch waiting, because positions of two
// epochs cannot be compared. It will be confirmed once the store is in that epoch.
func (t *tx) recordCommit(c *claim) {
	if c.Epoch > t.Epoch {
		return
	}
	old := c.row
	c.row.State, c.row.exposure = Committed, sent
	c.row.Position, c.row.Epoch, c.row.CommittedAt = c.Result.Position, t.Epoch, t.now
	t.replace(old, c.row)
}

// giveBack ends a claim whose call has returned.
func (p *pass) giveBack(t *tx, c *claim) {
	next := c.row
	switch {
	case next.State != Waiting:
		return
	case c.Result.Reason == api.Conflict:
		p.cfg.Log.Warn("another payload has committed under a transfer's ID, which cancels it",
			"reference", next.Reference, "id", next.ID, "position", c.Result.Position)
		next.State, next.payloadBytes = Cancelled, 0
	case c.InDoubt || c.Committed():
		next.exposure = sent
	default:
		next.exposure = unsent
	}
	t.replace(c.row, next)
}
