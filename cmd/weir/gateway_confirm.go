package main

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/gatewaylist"
	"github.com/weirlog/weir/internal/protocol/state"
)

func newGatewayConfirmCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "confirm [FILE]",
		Short: "Let gateways write again after a restore or a recovery",
		Long: `A restore suspends every key, since it cannot know which were revoked later. Give the present
list of all gateways, as for "weir gateway import". Every key that it lacks is retired for
good, its new ones are registered, and writes resume. With no list, the keys stay as they are.`,
		Example: `  weir gateway confirm merchants.csv
  weir gateway revoke shop-17 && weir gateway confirm --yes`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			overview, err := a.settings(cmd)
			if err != nil {
				return err
			}
			warning, fix := "Every key in `weir gateway list` will sign again, even one that was revoked after the restored data was written.", &gatewaylist.Correction{}
			if len(args) == 1 {
				if !overview.KeysSuspended {
					return api.Errorf(api.Rejected, "the keys are not suspended, so the list was not used")
				}
				list, err := gatewaylist.ReadFile(args[0])
				if err == nil {
					err = a.connection.Use(func(c *client.Client) (err error) {
						fix, err = list.Correct(cmd.Context(), c)
						return err
					})
				}
				if err != nil {
					return err
				}
				warning = fix.String()
			}
			if len(args) == 0 || len(fix.Commands) > 0 {
				if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
					return err
				}
			}
			unarchived, err := correctKeys(cmd, &a, fix.Commands)
			if err == nil {
				err = a.do(cmd, api.Command{ConfirmKeys: true})
			}
			if err != nil || unarchived == nil {
				return err
			}
			if _, err := a.send(cmd, *unarchived); err != nil { // which changes nothing, and waits for them all
				return fmt.Errorf("the list is confirmed and gateways can write, but: %w", err)
			}
			return nil
		},
	})
	confirm.Flags(cmd.Flags())
	return cmd
}

// correctionsAtOnce share each wait for an archive that is away.
const correctionsAtOnce = 8

// correctKeys carries out the commands, and returns one of any that the archive lacks. No write should wait for a bucket.
func correctKeys(cmd *cobra.Command, a *admin, commands []api.Command) (*api.Command, error) {
	cfg, err := a.connection.Config()
	if err != nil {
		return nil, err
	}
	var unarchived atomic.Pointer[api.Command]
	sends, sending := errgroup.WithContext(cmd.Context())
	sends.SetLimit(correctionsAtOnce)
	for _, command := range commands {
		send := func() error {
			ctx, stop := context.WithCancel(sending)
			defer stop()
			var tookEffect atomic.Bool
			cfg := cfg
			cfg.OnFailure = func(err error) {
				if state.TookEffect(err) {
					tookEffect.Store(true)
					stop()
				}
			}
			_, err := cli.Command(ctx, cfg, command, cmd.ErrOrStderr())
			if err != nil && tookEffect.Load() {
				unarchived.Store(&command)
				return nil
			}
			return err
		}
		if unarchived.Load() != nil {
			sends.Go(send)
		} else if err := send(); err != nil {
			return nil, err
		}
	}
	err = sends.Wait()
	return unarchived.Load(), err
}
