package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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
// The zero value has expired.
type tokenList struct{ confirmed atomic.Pointer[time.Time] }

func (t *tokenList) confirm(at time.Time) { t.confirmed.Store(&at) }

func (t *tokenList) expired(now time.Time) bool {
	confirmed := t.confirmed.Load()
	return confirmed == nil || now.Sub(*confirmed) > tokenListLife
}

// stampPath is the file that says when the list was last confirmed, in seconds since 1970.
// That is in its content, since a new or copied file gets a new date.
func stampPath(cfg *config.Validator) string { return filepath.Join(cfg.Data, disk.LockName) }

// resume takes up the life that an earlier run left, if any. A time in the future means
// that the clock has gone back by at least so much.
func (t *tokenList) resume(stamp string) {
	text, _ := os.ReadFile(stamp)
	if seconds, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 40); err == nil {
		now := time.Now()
		t.confirm(now.Add(-now.Sub(time.Unix(seconds, 0)).Abs()))
	}
}

// keepStamped writes the file for the next run, until ctx ends. It may hang with the disk.
// A time that fails or is lost only ends the list's life sooner, so it needs no sync.
func (t *tokenList) keepStamped(ctx context.Context, stamp string) {
	for due, wait := time.Now(), confirmSoon; pause.For(ctx, wait); {
		confirmed := t.confirmed.Load()
		if confirmed == nil || !confirmed.After(due) {
			continue
		}
		due, wait = confirmed.Add(stampEvery), confirmEvery
		if f, err := os.OpenFile(stamp, os.O_WRONLY, 0); err == nil {
			_, _ = fmt.Fprintln(f, confirmed.Unix())
			_ = f.Close()
		}
	}
}

// tokensExpired first tries to renew the list, so that a validator which has just joined turns nobody away.
func (v *validator) tokensExpired() bool {
	asked := time.Now()
	if v.tokens.expired(asked) && v.refresh() {
		v.tokens.confirm(asked)
	}
	return v.tokens.expired(asked)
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
