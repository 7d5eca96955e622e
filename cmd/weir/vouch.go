package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/disk"
	"github.com/weirlog/weir/internal/folder"
)

func newVouchCommand() *cobra.Command {
	var (
		o   offline
		yes bool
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
			cfg, _, err := o.load()
			if err != nil {
				return err
			}
			dir, err := openExisting(cfg.Data)
			if err != nil {
				return err
			}
			defer dir.Close()
			summary, needed, err := examineForVouch(dir, cfg.Name)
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
			if !yes {
				if err := confirm(cmd, "If this is not the newest copy of the folder, acknowledged writes may be lost."); err != nil {
					return err
				}
			}
			if err := folder.Vouch(dir, cfg.Name); err != nil {
				return err
			}
			_, err = fmt.Fprintf(out, "\nVouched. Start %s, and never start another copy of this folder.\n", cfg.Name)
			return err
		},
	}
	o.configFlag(cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	return cmd
}

func examineForVouch(dir disk.FS, name string) (summary folder.Summary, needed bool, err error) {
	f, err := folder.Inspect(dir)
	if err != nil {
		return summary, false, err
	}
	if needed, err = f.NeedsVouch(name); err == nil {
		summary, err = f.Summary()
	}
	return summary, needed, errors.Join(err, f.Close())
}
