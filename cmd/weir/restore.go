package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

func newRestoreCommand() *cobra.Command {
	var (
		o        offline
		options  folder.RestoreOptions
		drillDir string
		source   archiveSource
	)
	cmd := &cobra.Command{
		Use:   "restore {BACKUP | ARCHIVE}",
		Short: "Make the first validator of a cluster from a backup or an archive, or rehearse that",
		Long: `Copy a backup into one validator's empty data folder, and begin a new epoch there, with those
of the backup's members that --members names. The others then join with empty folders; do not
run "weir found". Writes after the backup's end are lost. The backup is left as it is.

Every token is dropped, and a new one is printed. The gateways' keys are suspended until
"weir gateway confirm".

It refuses while any validator of the old cluster runs. To rehearse, give --drill: that makes
a cluster of one on this machine, with its own certificates, which cannot touch any other.`,
		Example: `  weir restore /mnt/backup/weir --config v1/weir.yaml --members v1,v2,v3
  weir restore s3://vault/weir --identity archive.key --config v1/weir.yaml --members v1,v2,v3
  weir restore /mnt/backup/weir --drill /tmp/drill`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var fill restorer
			switch isArchive, err := source.names(args[0]); {
			case err != nil:
				return err
			case isArchive:
				if fill, err = source.restorer(cmd.Context(), args[0]); err != nil {
					return err
				}
			default:
				from, err := cli.ReadFolder(args[0])
				if err != nil {
					return err
				}
				defer from.Close()
				fill = backup.FolderAt(from, args[0]).Restore
			}
			if cmd.Flags().Changed("drill") {
				return advise(drill(cmd, fill, drillDir, options, o.acceptTooOld))
			}
			recovery, err := restore(cmd, fill, &o, options)
			if err != nil {
				return advise(err)
			}
			return cli.PrintNextSteps(cmd.OutOrStdout(), recovery, "")
		},
	}
	o.epochFlags(cmd)
	source.flags(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&o.newMembers, "new-members", false, "replace the backup's members by the configuration's peers")
	flags.BoolVar(&options.AllHistory, "all-history", false, "also bring back what the cluster had trimmed, and turn retention off")
	flags.BoolVar(&options.Salvage, "salvage", false, "from a damaged backup or archive, restore all that is intact and name what is lost")
	flags.BoolVar(&options.AcceptDoubles, "accept-doubles", false, "salvage even if lost IDs may include random ones, or many that are dated ahead, whose retries cannot be refused")
	flags.StringVar(&drillDir, "drill", "", "rehearse: restore to a cluster of one that is laid out in this `folder`")
	for _, other := range []string{"config", "new-members", "new-addresses", "token-sha256", "confirm-keys", "members", "confirm-members", "gone"} {
		cli.Exclusive(cmd, "drill", other)
	}
	cli.Exclusive(cmd, "new-members", "members")
	return cmd
}

// restorer fills a data folder from a backup or an archive.
type restorer func(context.Context, disk.FS, folder.RestoreOptions, *folder.Progress) (*folder.Recovery, error)

func restore(cmd *cobra.Command, fill restorer, o *offline, options folder.RestoreOptions) (*folder.Recovery, error) {
	cfg, founder, err := o.load()
	if err != nil {
		return nil, err
	}
	if err := cli.CheckOwner(cfg.Data); err != nil {
		return nil, err
	}
	dir, err := cli.MakeFolder(cfg.Data)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	options.Founder, options.Copied = founder, func() error { return cli.PrintToken(cmd.OutOrStdout(), o.token) }
	recovery, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (*folder.Recovery, error) {
		return fill(cmd.Context(), dir, options, progress)
	})
	if errors.Is(err, folder.ErrDamaged) {
		return nil, fmt.Errorf("%w; use another backup, or give --salvage to restore all that is intact", err)
	} else if errors.Is(err, folder.ErrLostIDs) {
		return nil, fmt.Errorf("%w. The retry of any other kind cannot be told from a new write. Use another backup, "+
			"or give --accept-doubles once you know that no gateway will retry such a write", err)
	} else if errors.Is(err, folder.ErrBarsFuture) {
		return nil, fmt.Errorf("%w. Use another backup, or give --accept-too-old to bar them all the same, which spares only gateways that are added later, "+
			"or --accept-doubles once you know that no gateway will retry such a write", err)
	} else if err != nil {
		return nil, err
	}
	return recovery, errors.Join(recovery.Before.Print(cmd.OutOrStdout()), cli.PrintLosses(cmd.OutOrStdout(), recovery))
}
