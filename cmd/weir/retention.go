package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newRetentionCommand() *cobra.Command {
	var (
		a            admin
		wanted       api.Retention
		onlyBackedUp bool
		confirm      cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "retention",
		Short: "Show or change how much of the log is kept",
		Long: `Show or change when old records are trimmed. By default none ever is. A limit that you
do not name stays as it is, and 0 removes one. IDs are remembered after any trim.
Once the log has a backup, no trim passes its end. A change that would delete records
at once says how many, and asks.`,
		Example: `  weir retention
  weir retention --max-bytes 2TB --max-age 30d --only-backed-up
  weir retention --max-bytes 0 --max-age 0`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			overview, err := a.settings(cmd)
			if err != nil {
				return err
			}
			retention, changed := overview.Retention, cmd.Flags().Changed
			if changed("max-bytes") {
				retention.MaxBytes = wanted.MaxBytes
			}
			if changed("max-age") {
				retention.MaxSeconds = wanted.MaxSeconds
			}
			command := api.Retention{MaxBytes: retention.MaxBytes, MaxSeconds: retention.MaxSeconds}
			if changed("only-backed-up") {
				retention.OnlyBackedUp, command.OnlyBackedUp = &onlyBackedUp, &onlyBackedUp
			}
			if slices.ContainsFunc([]string{"max-bytes", "max-age", "only-backed-up"}, changed) {
				if err := a.confirmRetention(cmd, &confirm, &command, overview); err != nil {
					return err
				}
				if _, err := a.send(cmd, api.Command{SetRetention: &command}); err != nil {
					return err
				}
			}
			return a.print(cmd, retention, cli.DescribeRetention(retention, overview.FirstPosition))
		},
	})
	flags := cmd.Flags()
	flags.Var((*cli.Size)(&wanted.MaxBytes), "max-bytes", "trim the oldest records beyond this size, such as 500GiB")
	flags.Var((*cli.Age)(&wanted.MaxSeconds), "max-age", "trim records older than this, such as 36h or 30d")
	flags.BoolVar(&onlyBackedUp, "only-backed-up", false, "wait even for the first backup; with =false, never wait for one")
	confirm.Flags(flags)
	return cmd
}

// confirmRetention asks before a retention that would delete records at once.
func (a *admin) confirmRetention(cmd *cobra.Command, confirm *cli.Confirmation, r *api.Retention, overview *cli.Overview) error {
	if r.MaxBytes == 0 && r.MaxSeconds == 0 {
		return nil
	}
	preview, err := a.send(cmd, api.Command{PreviewRetention: r})
	if client.HasReason(err, api.Malformed) { // release 0.1.0 cannot count them
		preview.Deletes, err = overview.LastPosition+1-overview.FirstPosition, nil
	}
	if err != nil || preview.Deletes == 0 {
		return err
	}
	warning := cli.DeletionWarning(preview.Deletes)
	if confirm.Given() {
		fmt.Fprintln(cmd.ErrOrStderr(), warning)
	}
	return confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning)
}
