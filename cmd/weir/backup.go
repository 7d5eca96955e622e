package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
)

const leastFileBytes = 4 << 10

func newBackupCommand() *cobra.Command {
	var a admin
	options, fileBytes := backup.Options{Sizes: backup.DefaultSizes}, int64(backup.DefaultSizes.ObjectBytes)
	cmd := a.with(&cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running cluster into a folder, or bring that copy up to date",
		Long: `Copy every write acknowledged so far into a folder, with the IDs, gateways and settings.
Each run copies only what is new, and goes on from where an interrupted one stopped.
The folder keeps its records when the cluster trims them, unless you give --prune.
Each run also reads back the next part of the folder, and mends what is damaged.

It needs a token with the role backup or admin.
Retention follows one backup: the log's first, or the last that was given --rely.
Beside an archive and a retention, the first needs --rely or --rely=false.
A copied or moved folder counts as another backup. While a run cannot read or mend a file,
retention does not rely on the backup.

The first run on an earlier release's backup converts it, which needs as much space again for a while.`,
		Example: `  weir backup /mnt/backup/weir
  weir backup /mnt/backup/weir --prune`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if fileBytes < leastFileBytes {
				return cli.Usagef("--file-size must be 4KiB or more")
			}
			options.Sizes.ObjectBytes = min(options.Sizes.ObjectBytes, int(fileBytes))
			options.Once = cmd.Flags().Changed("rely") && !options.Rely
			cfg, err := a.connection.Config()
			if err != nil {
				return err
			}
			if _, err := a.connection.LogID(); err != nil { // or a new folder would take any cluster's log
				return err
			}
			if options.Path, err = filepath.Abs(args[0]); err != nil {
				return err
			}
			dir, err := cli.ShareFolder(args[0])
			if err != nil {
				return err
			}
			defer dir.Close()
			result, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (backup.Result, error) {
				return backup.Run(cmd.Context(), backup.PlaceAt(dir, options.Path), cfg, options, progress)
			})
			if errors.Is(err, backup.ErrUndecided) {
				return cli.Usage(err)
			} else if err != nil {
				return err
			}
			text := fmt.Sprintf("copied %s; the backup holds %s through position %d, in %s",
				cli.Count(result.Copied, "record"), cli.Count(result.Last+1-result.First, "record"), result.Last, cli.Bytes(result.LogBytes))
			if options.Repair || result.Repaired > 0 {
				text += fmt.Sprintf("; files repaired: %d", result.Repaired)
			}
			if result.HoldsArchived {
				text += "; retention waits for its next run, so if none will follow, run `weir retention --only-backed-up=false`"
			}
			if result.Follows != "" {
				fmt.Fprintf(cmd.ErrOrStderr(), "Retention follows %s, and not this one. If this one replaces it, run again with --rely.\n", cli.Printable(result.Follows))
			}
			return a.print(cmd, result, text)
		},
	})
	flags := cmd.Flags()
	flags.BoolVar(&options.Prune, "prune", false, "delete the records that the cluster has trimmed, and keep their IDs")
	flags.BoolVar(&options.Repair, "repair", false, "check the whole backup, and not just the next part")
	flags.BoolVar(&options.Rely, "rely", false, "have retention follow this backup, in place of any other")
	flags.Var((*cli.Size)(&fileBytes), "file-size", "start a new file of records after about this much, or the default if that is less")
	return cmd
}
