package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	vouchEvery = 100 * time.Millisecond
	vouchWait  = time.Minute
)

// GoOnWithout has this host's running validator, and those in its reach, elect a leader without proof of their disks.
func GoOnWithout(ctx context.Context, out io.Writer, cfg *config.Validator, without []string) error {
	var before uint64
	for deadline := time.Now().Add(vouchWait); ; {
		answer, err := transport.SendVouch(ctx, cfg, &wire.Vouch{Without: without})
		if err != nil {
			return fmt.Errorf("%s must be running on this host, and does not answer at %s: %w", cfg.Name, cfg.Listen.Peer, err)
		}
		switch before = cmp.Or(before, answer.Epoch); {
		case answer.Refusal != "":
			return errors.New(answer.Refusal)
		case answer.Done && answer.Epoch == before:
			_, err := fmt.Fprintln(out, "The cluster has a leader and needs no vouch, so no epoch has begun.")
			return err
		case answer.Done:
			_, err := fmt.Fprintf(out, "The cluster goes on in epoch %d. If any of its disks was an old snapshot, writes may have been lost.\n", answer.Epoch)
			return err
		case time.Now().After(deadline) || !pause.For(ctx, vouchEvery):
			return fmt.Errorf("%s has no leader yet, and it is safe to repeat this: %s", cfg.Name, answer.Waiting)
		}
	}
}
