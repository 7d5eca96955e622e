package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newArchiveCommand() *cobra.Command {
	return newParent("archive", "Keep the whole history in a bucket",
		newArchiveKeygenCommand(), newArchiveSetCommand(), newArchiveStatusCommand(), newArchiveOffCommand(), newArchiveImportCommand(), newArchiveListCommand())
}

// archiveTarget is the flags of a command that has an archive written.
type archiveTarget struct{ api.SetArchive }

func (t *archiveTarget) flags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&t.Recipients, "recipient", nil, "encrypt for this public `key` of age; give it again for each spare key")
	cmd.Flags().BoolVar(&t.NoEncryption, "no-encryption", false, "store the records as they are")
}

func (t *archiveTarget) check(location string) error {
	if t.Location = location; location == "" || t.NoEncryption == (len(t.Recipients) > 0) {
		return cli.Usagef("give a location, and either --recipient or --no-encryption; `weir archive keygen` makes a key")
	}
	return cli.Usage(archive.Normalize(&t.SetArchive))
}

func newArchiveSetCommand() *cobra.Command {
	var (
		a      admin
		target archiveTarget
	)
	cmd := a.with(&cobra.Command{
		Use:   "set LOCATION",
		Short: "Have the cluster archive itself",
		Long: `Have the validators upload the log to a bucket, from its first record on. From now on no
trim passes what has been uploaded and read back. The command waits for the first upload.

LOCATION is s3://BUCKET/PREFIX, perhaps with ?endpoint=URL&region=NAME. Make the bucket first.
Weir needs no right to delete objects. Each validator needs AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY, or a file named in AWS_SHARED_CREDENTIALS_FILE. For an instance's role,
put a credential_process in that file.

Or it is file:///PATH, an existing folder that all validators share, such as a network volume.
Under systemd, add it to ReadWritePaths.

To move an archive whole, lift the retention's limits, copy the objects, verify the copy, and set that.`,
		Example: `  weir archive set s3://vault/weir --recipient age1...
  weir archive set 's3://vault/weir?endpoint=https://s3.example.com' --recipient age1...
  weir archive set file:///mnt/vault --no-encryption`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := target.check(args[0]); err != nil {
				return err
			}
			var patience time.Duration
			before, err := a.settings(cmd)
			waitsForBackup := err == nil && before.Retention.OnlyBackedUp != nil && *before.Retention.OnlyBackedUp
			if err == nil && before.Archive != nil && before.Archive.Location == target.Location && before.Archive.Problem != "" {
				patience = 2 * archive.RoundEvery // a problem that was just cured shows until the next upload
			}
			result, err := a.send(cmd, api.Command{SetArchive: &target.SetArchive})
			if err != nil {
				return err
			}
			cmd.PrintErrln(cli.Printable(result.Message))
			if waitsForBackup {
				cmd.PrintErrln("No trim passes the last backup either. If no timer keeps that current, run `weir retention --only-backed-up=false`.")
			}
			return showArchive(cmd, &a, firstUploadWait, patience, func(s *api.ArchiveStatus, _ uint64) bool { return s.Location == target.Location })
		},
	})
	target.flags(cmd)
	cmd.Flags().BoolVar(&target.Replace, "replace", false, "leave the present archive; what has been trimmed stays only there")
	return cmd
}

const firstUploadWait = 5 * time.Minute

func newArchiveStatusCommand() *cobra.Command {
	var (
		a    admin
		wait time.Duration
	)
	cmd := a.with(&cobra.Command{
		Use:   "status",
		Short: "Show how far the archive reaches",
		Long:  `Show how far the archive reaches. The exit code is 1 if there is none, or it has a problem.`,
		Example: `  weir archive status
  weir archive status --wait 1m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return showArchive(cmd, &a, wait, wait, func(s *api.ArchiveStatus, last uint64) bool { return s.Position >= last })
		},
	})
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait up to this long until it holds every record that has committed so far")
	return cmd
}

const askOfArchiveEvery = 200 * time.Millisecond

// confirmLog asks until a leader has confirmed the log's end. A status is only one validator's view, and that may be cut off.
func confirmLog(cmd *cobra.Command, a *admin, wait time.Duration) (log client.View, err error) {
	err = a.connection.Use(func(c *client.Client) (err error) {
		for began := time.Now(); ; {
			if log, err = c.Confirm(cmd.Context()); err == nil {
				return nil
			} else if !cli.WorthWaitingFor(err) || time.Since(began) >= wait || !pause.For(cmd.Context(), askOfArchiveEvery) {
				return fmt.Errorf("cannot tell how far the archive must reach: %w", err)
			}
		}
	})
	return log, err
}

// showArchive waits until the archive has an upload that is as wanted, given the log's last position. A problem ends the wait once patience has passed.
func showArchive(cmd *cobra.Command, a *admin, wait, patience time.Duration, wanted func(s *api.ArchiveStatus, last uint64) bool) (err error) {
	var log client.View
	began := time.Now()
	if wait != 0 {
		if log, err = confirmLog(cmd, a, wait); err != nil {
			return err
		}
	}
	for {
		overview, err := a.settings(cmd)
		if err != nil {
			return err
		}
		switch s := overview.Archive; {
		case s == nil:
			return fmt.Errorf("the log is not archived; see `weir archive set`")
		case s.Problem != "" && time.Since(began) >= patience:
			err = fmt.Errorf("retention is held, and the validators keep trying: %s: %s", s.Problem, s.Message)
		case s.Problem == "" && (wait == 0 || overview.LogID == log.LogID && overview.Epoch == log.Epoch && s.Manifest != "" && wanted(s, log.Last)):
		case time.Since(began) >= wait:
			err = fmt.Errorf("the archive has not caught up in %s; the validators keep trying, and retention waits", wait)
		case pause.For(cmd.Context(), askOfArchiveEvery):
			continue
		default:
			return cmd.Context().Err()
		}
		if printing := a.print(cmd, overview.Archive, cli.DescribeArchive(overview.Archive)); err == nil {
			return printing
		}
		return err
	}
}

func newArchiveOffCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:     "off",
		Short:   "Stop archiving, and let retention go on without it",
		Example: `  weir archive off --yes`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), "Retention will delete records that are not archived, and the archive cannot go on after that."); err != nil {
				return err
			}
			return a.do(cmd, api.Command{SetArchive: &api.SetArchive{Replace: true}})
		},
	})
	confirm.Flags(cmd.Flags())
	return cmd
}
