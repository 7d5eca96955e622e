package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/validator/confirm"
)

const (
	// stampEvery is the most of confirm.TokenListLife that a restart costs.
	stampEvery = 10 * time.Second
	// A run's first stamp is written at once, since the run may be short.
	firstStampLook, stampLook = 20 * time.Millisecond, time.Second
)

// stampPath is the file that says when the list of tokens was last confirmed, in seconds since 1970.
// That is in its content, since a new or copied file gets a new date.
func stampPath(cfg *config.Validator) string { return filepath.Join(cfg.Data, disk.LockName) }

// resumeTokens takes up the life that an earlier run left, if any. A time in the future means
// that the clock has gone back by at least so much.
func resumeTokens(t *confirm.TokenList, stamp string) {
	text, _ := os.ReadFile(stamp)
	if seconds, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 40); err == nil {
		now := time.Now()
		t.Confirm(now.Add(-now.Sub(time.Unix(seconds, 0)).Abs()))
	}
}

// keepStamped writes the file for the next run, until ctx ends. It may hang with the disk.
// A time that fails or is lost only ends the list's life sooner, so it needs no sync.
func keepStamped(ctx context.Context, t *confirm.TokenList, stamp string) {
	for due, wait := time.Now(), firstStampLook; pause.For(ctx, wait); {
		confirmed := t.Confirmed()
		if confirmed == nil || !confirmed.After(due) {
			continue
		}
		due, wait = confirmed.Add(stampEvery), stampLook
		if f, err := os.OpenFile(stamp, os.O_WRONLY, 0); err == nil {
			_, _ = fmt.Fprintln(f, confirmed.Unix())
			_ = f.Close()
		}
	}
}
