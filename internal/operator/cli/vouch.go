package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
)

const (
	vouchEvery = 100 * time.Millisecond
	vouchWait  = time.Minute
)

// GoOnWithout has this host's running validator, and those in its reach, elect a leader without proof of their disks.
// It shows the token before an epoch can begin, since nobody could administer one that began as the command was interrupted.
func GoOnWithout(ctx context.Context, out io.Writer, cfg *config.Validator, vouch *wire.Vouch, present folder.Present, token string) error {
	var before uint64
	request := &wire.Vouch{Without: vouch.Without, DropArchived: vouch.DropArchived, After: vouch.After}
	for deadline := time.Now().Add(vouchWait); ; {
		answer, err := sendVouch(ctx, cfg, request)
		if err != nil {
			return err
		}
		switch before = cmp.Or(before, answer.Epoch); {
		case answer.Done && !api.EpochPrecedes(vouch.After, answer.Epoch):
			return fmt.Errorf("the cluster is in epoch %d, which does not follow %d; %s may run an older release, so upgrade every validator, and repeat this",
				answer.Epoch, vouch.After, cfg.Name)
		case answer.Done && answer.Epoch == before:
			_, err := fmt.Fprintln(out, "The cluster has a leader and needs no vouch, so this began no epoch, and changed no token or key.")
			return err
		case answer.Done && !answer.KnowsToken:
			return fmt.Errorf("another vouch has begun epoch %d, so only that one's token is valid", answer.Epoch)
		case answer.Done:
			return printVouched(out, answer, vouch.Rights)
		case request != vouch && len(answer.Members) > 0:
			if vouch.Rights.Members, err = keptMembers(present, answer, cfg.Name); err != nil {
				return err
			}
			if answer.ArchiveTrouble != "" {
				if err := sayArchiveUnread(out, answer.ArchiveTrouble); err != nil {
					return err
				}
			}
			if request = vouch; token == "" {
				continue
			}
			if _, err := fmt.Fprintf(out, "%-11s %s\nKeep it even if this command fails, since the epoch may still begin.\n\n", "Token", token); err != nil {
				return err
			}
		case time.Now().After(deadline) || !pause.For(ctx, vouchEvery):
			return fmt.Errorf("%s has no leader yet, and it is safe to repeat this: %s", cfg.Name, answer.Waiting)
		}
	}
}

// sendVouch turns a refusal into an error.
func sendVouch(ctx context.Context, cfg *config.Validator, vouch *wire.Vouch) (*wire.VouchAnswer, error) {
	answer, err := transport.SendVouch(ctx, cfg, vouch)
	if err != nil {
		return nil, fmt.Errorf("%s must be running on this host, and does not answer at %s: %w", cfg.Name, cfg.Listen.Peer, err)
	}
	if answer.Refusal != "" {
		return nil, errors.New(answer.Refusal)
	}
	return answer, nil
}

// keptMembers returns no names if all stay. One that is to leave must not run, or the others might go on only with its vote.
func keptMembers(present folder.Present, answer *wire.VouchAnswer, self string) ([]string, error) {
	kept, err := present.Among(answer.Members, self)
	if err != nil || present.All {
		return nil, err
	}
	for _, name := range answer.InReach {
		if !slices.Contains(kept, name) {
			return nil, fmt.Errorf("%s is running, but is not in --members; if it was removed, stop it, and name it with --without", name)
		}
	}
	return kept, nil
}

func printVouched(out io.Writer, answer *wire.VouchAnswer, rights *wire.Rights) error {
	steps := tokensDropped
	if answer.KeysSuspended || !rights.KeysConfirmed {
		steps += keysSuspended
	}
	_, err := fmt.Fprintf(out, "The cluster goes on in epoch %d, unchanged at least through position %d. If any of its disks was an old snapshot, later writes may have been lost.\n%s",
		answer.Epoch, answer.KeptThrough, steps)
	return err
}
