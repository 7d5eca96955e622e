package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

func newVouchCommand() *cobra.Command {
	var (
		o       offline
		confirm cli.Confirmation
	)
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Say that a stopped validator's folder was moved on purpose",
		Long: `A validator cannot tell a moved folder from an old copy, so it gives up its vote and joins
anew. That needs a majority of unmoved folders. If there is none, vouch for each moved one:
it then goes on as the voter that it was. Vouch only for the newest copy of a folder, made
while its validator was stopped. An older one can lose acknowledged writes.`,
		Example: `  weir vouch --config v1/weir.yaml`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.withData(func(dir disk.FS, founder folder.Founder) error {
				var needed bool
				summary, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (summary folder.Summary, err error) {
					summary, needed, err = folder.ExamineMove(cmd.Context(), dir, founder.Name, progress)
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
					_, err := fmt.Fprintln(out, "\nThis folder shows no sign of a move, so there is nothing to vouch for.")
					return err
				}
				if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), "If this is not the newest copy of the folder, acknowledged writes may be lost."); err != nil {
					return err
				}
				if err := folder.Vouch(dir, founder.Name, folder.Simulated{}); err != nil {
					return err
				}
				_, err = fmt.Fprintf(out, "\nVouched. Start %s, and never start another copy of this folder.\n", founder.Name)
				return err
			})
		},
	}
	o.config.Flags(cmd.Flags())
	confirm.Flags(cmd.Flags())
	return cmd
}
