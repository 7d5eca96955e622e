package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

func newRecoverCommand() *cobra.Command {
	var (
		o            offline
		options      folder.RecoveryOptions
		confirm      cli.Confirmation
		dropArchived bool
	)
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Start the cluster again from one validator, after losing a majority",
		Long: `Force a recovery from one stopped validator's folder. This is the last resort, and may
lose acknowledged writes: only what this folder holds is kept. A new epoch begins, so that
clients notice. The other validators then join with empty folders. Every token is dropped,
and a new one is printed. The gateways' keys are suspended until "weir gateway confirm".
Only the validators that --members names stay members.

It refuses while any validator of the cluster runs. Stop them all first.
Run it without --yes on each survivor to see what that holds,
and choose the one with the highest last term, and then the highest last entry.

If the only usable folder is damaged, has set entries aside or was still rejoining, the command
needs --drop-from-damage. One that was rejoining may also have forgotten IDs beyond its log's
end. --accept-too-old then names the positions whose writes need new IDs.
A folder that has lost an ids-sealed or ids-tombstone file is refused, since a retry of a
trimmed write could commit twice. So is any other whose log would end before its trim point.`,
		Example: `  weir recover --config v2/weir.yaml --members v1,v2,v3`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.withData(func(dir disk.FS, founder folder.Founder) error {
				options.Founder = founder
				if err := folder.PrintAside(cmd.OutOrStdout(), dir); err != nil {
					return err
				}
				recovery, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (*folder.Recovery, error) {
					return folder.PlanRecovery(cmd.Context(), dir, options, progress)
				})
				if err != nil {
					return advise(err)
				}
				if err := recovery.Before.Print(cmd.OutOrStdout()); err != nil {
					return err
				}
				if !dropArchived {
					if err := cli.CheckArchiveBeforeRecovery(cmd.Context(), cmd.OutOrStdout(), bucket.Open, recovery); err != nil {
						return err
					}
				}
				warning := fmt.Sprintf("Every write after position %d will be lost for good, even if it was acknowledged, "+
					"and so will any other that this folder lacks.", recovery.End.Position)
				if recovery.KeptThrough < recovery.End.Position {
					warning = fmt.Sprintf("Any write after position %d may be lost for good, even if it was acknowledged. The folder's records from there "+
						"to %d are kept, but the cluster may have given their positions to others.", recovery.KeptThrough, recovery.End.Position)
				}
				if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
					return err
				}
				if err := recovery.Carry(cmd.Context()); err != nil {
					return advise(err)
				}
				return cli.PrintNextSteps(cmd.OutOrStdout(), recovery, o.token)
			})
		},
	}
	o.epochFlags(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&options.DropFromDamage, "drop-from-damage", false, "if the log is damaged, lose everything from the first damage on")
	flags.BoolVar(&dropArchived, "drop-archived", false, "go on although the archive holds more than this folder, and lose that")
	confirm.Flags(flags)
	return cmd
}
