// Package confirm alone decides whether a validator's copy of the log may be relied on.
//
// Only a barrier makes a State or a Log. So a function that takes one cannot judge
// a command, move a cursor or give a final "no" from a copy that may be behind.
package confirm

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	// ReadWait is how long a request waits at each step.
	ReadWait = 3 * time.Second
	// refreshWait is short, as a write is waiting to hear that its gateway is unknown.
	refreshWait = 500 * time.Millisecond
)

// ErrAlone is Gate.Log's answer where the State is as good as it gets.
var ErrAlone = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator is the only voter since a recovery or a restore, so it cannot tell "+
	"whether it is current; start the others, remove those that are gone, or for a read name a min_position")

var errTooFewCopies = hint.Errorf(api.CatchingUp, hint.CatchUp,
	"this validator cannot confirm that a majority of all validators hold the newest records, since some have not rejoined after a recovery; ask another")

// State is the replicated state, with all that was acknowledged before its barrier began.
// It goes on changing, and is good for the request that asked for it. The zero value panics.
type State struct{ *replicated }

// Log is a State whose records can all be read here.
type Log struct{ State }

// replicated keeps the field unexported, and with it the making of a State.
type replicated = state.State

// Gate has a validator's barriers. Any goroutine may use it.
type Gate struct {
	Node *node.Node
	Loop call.Queue
	// Recalled is closed once the node is no longer Recalling.
	Recalled <-chan struct{}
	// Ready is service.Identity's.
	Ready func() bool
	// Removed is the node's, and Displaced is true while another process runs under its name.
	Removed, Displaced func() bool
	Tokens             TokenList
}

// Barrier fails unless a leader confirms, within the wait, that this validator is current.
func (g *Gate) Barrier(ctx context.Context, wait time.Duration) (_ State, current bool) {
	asked := time.Now()
	if current, _ = call.Ask(ctx, g.Loop, func(answer func(bool)) { g.Node.Barrier(wait, answer) }); !current {
		return State{}, false
	}
	g.Tokens.Confirm(asked)
	return State{g.Node.State}, true
}

// Refresh is a short Barrier, which fails at once if the validator is plainly behind.
func (g *Gate) Refresh() (_ State, current bool) {
	if !g.Node.Current() {
		return State{}, false
	}
	return g.Barrier(context.Background(), refreshWait)
}

// State is a Barrier for a client, who is told why it failed.
func (g *Gate) State(ctx context.Context) (State, error) {
	if err := g.MayRead(); err != nil {
		return State{}, err
	}
	if s, current := g.Barrier(ctx, ReadWait); current {
		return s, nil
	} else if g.Ready() {
		return s, hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator is behind the cluster; ask another")
	}
	return State{}, hint.Errorf(api.NoLeader, hint.CatchUp,
		"this validator cannot confirm with a leader that it is current; ask another, or name a min_position")
}

// Log makes the read that follows linearizable.
func (g *Gate) Log(ctx context.Context) (Log, error) {
	g.awaitRecall(ctx)
	s, err := g.State(ctx)
	if err != nil {
		return Log{}, err
	}
	if state.AloneAfterRecovery(s.Cluster()) {
		return Log{}, ErrAlone
	}
	if err := g.awaitApplied(ctx, g.Node.Reader.Committed()); err != nil { // any of that may have been acknowledged
		return Log{}, err
	}
	return Log{s}, nil
}

// Await is service.Service's. A position needs no leader, and so confirms nothing beyond it.
func (g *Gate) Await(ctx context.Context, minPosition uint64) error {
	if minPosition == 0 {
		_, err := g.Log(ctx)
		return err
	}
	if err := g.AwaitReadable(ctx); err != nil {
		return err
	}
	return g.awaitApplied(ctx, minPosition)
}

func (g *Gate) awaitApplied(ctx context.Context, position uint64) error {
	log := g.Node.Reader
	if last, _ := log.Applied(); last >= position {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ReadWait)
	defer cancel()
	for {
		last, more := log.Applied()
		if last >= position {
			return nil
		}
		select {
		case <-more:
		case <-ctx.Done():
			if log.Committed() >= position {
				return errTooFewCopies
			}
			return hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has applied only through position %d", last)
		}
	}
}
