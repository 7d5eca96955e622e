package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

func newVouchCommand() *cobra.Command {
	var (
		file         cli.ConfigFile
		without      []string
		dropArchived bool
		after        uint64
		next         newRights
		confirm      cli.Confirmation
	)
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Go on with disks that cannot be proved, or with a folder that was moved",
		Long: `After a reboot, a validator cannot tell its disk from an old snapshot. Once too many have been
rebooted or are away, the cluster waits for every voter, and "weir status" names those that are
missing. If you cannot start them, run this with --without on the host of any validator that runs.
A sole voter needs it, with no names, after a reboot or a stop of over 30 s, and goes on once it has run for 35 s.
Either begins an epoch, since writes may be lost.
Every token is dropped, and a new one is printed. The gateways' keys are suspended until "weir gateway confirm".
A removal may be lost too, so --members must name every present member, including those that are missing.
It is refused if the archive holds more than the voters in reach, since a restore then loses less.

With --after, it begins an epoch even if the cluster works, unless that already follows the one named.
Writers never go back to an earlier epoch, so old folders need this when a restore is given up for them.

On a stopped validator, it says that the folder was moved on purpose, so that the validator keeps
its vote. That is needed only if a majority of the folders have moved, or if the status asks for it.
Its disk is still unproved. A majority of such folders begin an epoch, since they may be old copies.
That keeps the tokens and keys, and stops the consumers as a recovery does.`,
		Example: `  weir vouch --config v1/weir.yaml --without v3 --members v1,v2,v3
  weir vouch --config v1/weir.yaml --after 1799555000123456 --members v1,v2,v3
  weir vouch --config v1/weir.yaml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := file.Load()
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("after") && !api.EpochIsPossible(after) {
				return cli.Usagef("--after: %d is no epoch; give the one that the writers' errors name", after)
			}
			if len(without) == 0 && after == 0 {
				switch dir, err := cli.OpenFolder(cfg.Data); {
				case err == nil:
					defer dir.Close()
					return vouchForMove(cmd, dir, cfg.Name, &confirm)
				case !errors.Is(err, disk.ErrLocked):
					return err
				}
			}
			if err := next.choose(); err != nil {
				return err
			}
			warning := "This begins an epoch, and drops every token. If a running validator is on an old snapshot, acknowledged writes may be lost."
			if api.EpochIsDated(after) {
				warning += fmt.Sprintf(" It gives up the epoch that began on %s.", time.UnixMicro(int64(after)).UTC().Format(time.RFC3339))
			}
			if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
				return err
			}
			return cli.GoOnWithout(cmd.Context(), cmd.OutOrStdout(), cfg, &wire.Vouch{Without: without, Rights: &next.rights, DropArchived: dropArchived, After: after}, next.present, next.token)
		},
	}
	file.Flags(cmd.Flags())
	cmd.Flags().StringSliceVar(&without, "without", nil, "the `names` of the missing validators, which must be a minority")
	cmd.Flags().BoolVar(&dropArchived, "drop-archived", false, "go on although the archive holds more than the voters in reach, and lose that")
	cmd.Flags().Uint64Var(&after, "after", 0, "an `epoch` that is given up, and that the new one must follow")
	next.rightsFlags(cmd)
	confirm.Flags(cmd.Flags())
	return cmd
}

func vouchForMove(cmd *cobra.Command, dir disk.FS, name string, confirm *cli.Confirmation) error {
	var needed bool
	summary, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (summary folder.Summary, err error) {
		summary, needed, err = folder.ExamineMove(cmd.Context(), dir, name, progress)
		return summary, err
	})
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	if err := summary.Print(out); err != nil {
		return err
	}
	if !needed {
		_, err := fmt.Fprintf(out, "\nThis folder shows no sign of a move, so there is nothing to vouch for. To vouch after a reboot, start %s first.\n", name)
		return err
	}
	if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), "If another copy of this folder runs beside it, acknowledged writes may be lost."); err != nil {
		return err
	}
	if err := folder.Vouch(dir, name, folder.Simulated{}); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "\nVouched. Start %s, and never start another copy of this folder.\n", name)
	return err
}
