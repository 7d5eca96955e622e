package server

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// tokenListLife is how long a validator gives out records without proof that
	// its list of tokens is current. It cannot tell a cluster with no leader, where
	// readers should go on, from one that has removed a token without it.
	tokenListLife = 5 * time.Minute
	confirmEvery  = time.Second
	// confirmSoon takes its place while reads and commands are being refused.
	confirmSoon = 20 * time.Millisecond
	// stampEvery is the most of that life that a restart costs.
	stampEvery = 10 * time.Second
)

// tokenList says how long the validator may rely on the tokens that it knows.
// The zero value has no limit.
type tokenList struct{ confirmed atomic.Pointer[time.Time] }

func (t *tokenList) confirm(at time.Time) { t.confirmed.Store(&at) }

func (t *tokenList) expired(now time.Time) bool {
	confirmed := t.confirmed.Load()
	return confirmed != nil && now.Sub(*confirmed) > tokenListLife
}

// stampPath is the file whose modification time says when the list was last confirmed.
func stampPath(cfg *config.Validator) string { return filepath.Join(cfg.Data, disk.LockName) }

// resume takes up the life that an earlier run left in a file's modification time.
// A time in the future means that the clock has gone back by at least so much.
func (t *tokenList) resume(stamp string) error {
	info, err := os.Stat(stamp)
	if err != nil {
		return err
	}
	now := time.Now()
	t.confirm(now.Add(-now.Sub(info.ModTime()).Abs()))
	return nil
}

// keepStamped dates the file for the next run, until ctx ends. It may hang with the disk.
// A date that fails or is lost only ends the list's life sooner, so it needs no sync.
func (t *tokenList) keepStamped(ctx context.Context, stamp string) {
	for due := time.Now(); pause.For(ctx, confirmEvery); {
		if confirmed := *t.confirmed.Load(); confirmed.After(due) {
			due = confirmed.Add(stampEvery)
			_ = os.Chtimes(stamp, time.Time{}, confirmed)
		}
	}
}

// confirmTokens renews the list's life with each read barrier, until ctx ends.
func (v *validator) confirmTokens(ctx context.Context) {
	for {
		wait := confirmEvery
		if v.tokens.expired(time.Now()) {
			wait = confirmSoon
		}
		if !pause.For(ctx, wait) {
			return
		}
		if asked := time.Now(); v.barrier(ctx, readWait) {
			v.tokens.confirm(asked)
		}
	}
}
