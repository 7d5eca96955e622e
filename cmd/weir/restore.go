package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

func newRestoreCommand() *cobra.Command {
	var (
		o       offline
		options folder.RestoreOptions
	)
	cmd := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Make the first validator of a cluster from a backup",
		Long: `Copy a backup into one validator's empty data folder, and begin a new epoch there, whose
members are that configuration's peers. The others then join with empty folders; do not
run "weir found". Writes after the backup's end are lost. The backup is left as it is.`,
		Example: `  weir restore /mnt/backup/weir --config v1/weir.yaml`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, founder, err := o.load()
			if err != nil {
				return err
			}
			backup, err := cli.OpenFolder(args[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			dir, err := disk.OpenDir(cfg.Data)
			if err != nil {
				return err
			}
			defer dir.Close()
			options.Founder = founder
			recovery, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (*folder.Recovery, error) {
				return folder.Restore(cmd.Context(), backup, dir, options, progress)
			})
			if err != nil {
				return err
			}
			if err := recovery.Before.Print(cmd.OutOrStdout()); err != nil {
				return err
			}
			return cli.PrintNextSteps(cmd.OutOrStdout(), cfg.Name, recovery)
		},
	}
	o.epochFlags(cmd, true)
	cmd.Flags().BoolVar(&options.AllHistory, "all-history", false, "also bring back what the cluster had trimmed, and turn retention off")
	return cmd
}
