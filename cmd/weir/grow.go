package main

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

// removalTime is ample for a removal that waits for nothing, even the leader's.
const removalTime = 10 * time.Second

// noRemovalUnderWay also passes once some removal waits, since the epoch is then needed anyway.
func noRemovalUnderWay(o *cli.Overview) error {
	leaves := func(v api.PeerStatus) bool { return v.Leaving }
	waits := func(v api.PeerStatus) bool { return strings.HasSuffix(v.Why, api.AwaitsEpochToLeave) }
	if slices.ContainsFunc(o.Validators, leaves) && !slices.ContainsFunc(o.Validators, waits) {
		return errors.New("a validator is leaving")
	}
	return nil
}

func newValidatorGrowCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "grow",
		Short: "Begin the epoch that a change of validators waits for",
		Long: `Once a cluster has grown, or most of it has been replaced, snapshots of its first validators could
pass for the whole of it. So such a change waits for a new epoch, from which no writer goes back.
List every newcomer first, since one epoch covers all that are listed. It takes one election.

The epoch keeps every record, token, key and consumer. Outboxes, workers and readers go on
by themselves. Any other writer must accept the new epoch.`,
		Example: `  weir validator grow`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), "This begins an epoch. A writer that does not handle wrong_epoch will stop."); err != nil {
				return err
			}
			// The cluster cannot tell a removal that is under way from one that waits, and would begin an epoch for it.
			_, _ = a.await(cmd, removalTime, noRemovalUnderWay) // the command reports any trouble
			return a.do(cmd, api.Command{Grow: true})
		},
	})
	confirm.Flags(cmd.Flags())
	return cmd
}
