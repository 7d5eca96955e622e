package confirm

// These say what a validator may still do with no barrier.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// TokenListLife is how long a validator gives out records without proof that
	// its list of tokens is current. It cannot tell a cluster with no leader, where
	// readers should go on, from one that has removed a token without it.
	TokenListLife = 5 * time.Minute
	confirmEvery  = time.Second
	// confirmSoon takes its place while reads and commands are being refused.
	confirmSoon = 20 * time.Millisecond
)

var (
	errRemoved  = hint.Errorf(api.NoLeader, hint.CatchUp, "this validator has been removed from the cluster; ask another")
	errNoLog    = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has no log yet; ask another")
	errForked   = hint.Errorf(api.NoLeader, hint.CatchUp, "this validator's log has forked from another's, so it serves no records; see `weir status`")
	errClone    = hint.Errorf(api.NoLeader, hint.CatchUp, "another process runs under this validator's name, so this one serves no records; stop one of the two")
	errUnproved = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has yet to prove that its disk is not an old snapshot; ask another")
	errBypassed = hint.Errorf(api.CatchingUp, hint.CatchUp, "the log takes writes in another epoch than this validator's; ask another")
)

// ErrOldTokenList refuses reads and commands once the TokenList has expired.
var ErrOldTokenList = hint.Errorf(api.CatchingUp, hint.CatchUp,
	"this validator cannot show that it has been current in the last 5 minutes, so it cannot tell whether the token has been removed; ask another")

// TokenList says how long the validator may rely on the tokens that it knows. The zero value has expired.
type TokenList struct{ confirmed atomic.Pointer[time.Time] }

// Confirm notes when a barrier began, in this run or an earlier one.
func (t *TokenList) Confirm(at time.Time) { t.confirmed.Store(&at) }

// Confirmed is that time, or nil.
func (t *TokenList) Confirmed() *time.Time { return t.confirmed.Load() }

func (t *TokenList) expired() bool {
	confirmed := t.Confirmed()
	return confirmed == nil || time.Since(*confirmed) > TokenListLife
}

// KeepTokensConfirmed passes a barrier now and then, until ctx ends.
func (g *Gate) KeepTokensConfirmed(ctx context.Context) {
	for {
		wait := confirmEvery
		if g.Tokens.expired() {
			wait = confirmSoon
		}
		if !pause.For(ctx, wait) {
			return
		}
		g.Barrier(ctx, ReadWait)
	}
}

// tokensExpired first tries to renew the list, so that a validator which has just joined turns nobody away.
func (g *Gate) tokensExpired() bool {
	if !g.Tokens.expired() {
		return false
	}
	g.Refresh()
	return g.Tokens.expired()
}

// MayRead refuses where a removed token could still look valid.
func (g *Gate) MayRead() error {
	switch {
	case g.Node.State.Cluster() == nil:
		// It knows only the founding token, and records may arrive while the read waits.
		return errNoLog
	case g.Removed():
		return errRemoved
	case g.Node.Unproved():
		return errUnproved
	case g.Node.Bypassed():
		return errBypassed
	case g.Node.Stranded():
		return errForked
	case g.Displaced():
		return errClone
	case g.tokensExpired():
		return ErrOldTokenList
	}
	return nil
}

// AwaitReadable is MayRead for the start of a read.
func (g *Gate) AwaitReadable(ctx context.Context) error {
	g.awaitRecall(ctx)
	return g.MayRead()
}

// awaitRecall holds a read while the start's replay may yet remove its token, which is checked
// again afterwards. If the replay is stuck, the validator serves what it has, as if it were cut off.
func (g *Gate) awaitRecall(ctx context.Context) {
	select {
	case <-g.Recalled:
		return
	default: // so that later reads make no timer
	}
	select {
	case <-g.Recalled:
	case <-ctx.Done():
	case <-time.After(ReadWait):
	}
}

// MayCommand keeps a validator that is far behind from passing on the command
// of a removed token. One with no log has only the founding to do.
func (g *Gate) MayCommand() error {
	if g.Node.Bypassed() {
		return errBypassed
	}
	if g.Node.State.Cluster() != nil && g.tokensExpired() {
		return ErrOldTokenList
	}
	return nil
}
