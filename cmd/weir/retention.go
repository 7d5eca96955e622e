package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newRetentionCommand() *cobra.Command {
	var (
		a            admin
		wanted       api.Retention
		onlyBackedUp bool
		remember     cli.AgeOrForever
		confirm      cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "retention",
		Short: "Show or change how much of the log is kept",
		Long: `Show or change when old records are trimmed. By default none ever is. A limit that you
do not name stays as it is, and 0 removes one. Once the log has a backup, no trim
passes its end. IDs are forgotten seven days after their records, and a retry then gets too_old.
A change that would delete records or IDs at once says how many, and asks.`,
		Example: `  weir retention
  weir retention --max-bytes 2TB --max-age 30d --only-backed-up
  weir retention --remember-ids 90d
  weir retention --max-bytes 0 --max-age 0`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			overview, err := a.settings(cmd)
			if err != nil {
				return err
			}
			change, changed := api.RetentionChange{}, cmd.Flags().Changed
			if changed("max-bytes") {
				change.MaxBytes, overview.Retention.MaxBytes = &wanted.MaxBytes, wanted.MaxBytes
			}
			if changed("max-age") {
				change.MaxSeconds, overview.Retention.MaxSeconds = &wanted.MaxSeconds, wanted.MaxSeconds
			}
			if changed("only-backed-up") {
				change.OnlyBackedUp, overview.Retention.OnlyBackedUp = &onlyBackedUp, &onlyBackedUp
			}
			if changed("remember-ids") {
				change.RememberIDSeconds = new(int64(remember.Age))
				overview.Retention.RememberIDSeconds = change.RememberIDSeconds
			}
			if change != (api.RetentionChange{}) {
				previewed := change
				if change.MaxBytes != nil || change.MaxSeconds != nil {
					previewed.MaxBytes, previewed.MaxSeconds = &overview.Retention.MaxBytes, &overview.Retention.MaxSeconds
				}
				if err := a.confirmRetention(cmd, &confirm, &previewed); err != nil {
					return err
				}
				if _, err := a.send(cmd, api.Command{SetRetention: &change}); err != nil {
					return err
				}
			} else if overview.Unconfirmed {
				if overview, err = a.confirmedSettings(cmd); err != nil {
					return err
				}
			}
			return a.print(cmd, overview.Retention, cli.DescribeRetention(overview.Retention, overview.FirstPosition))
		},
	})
	flags := cmd.Flags()
	flags.Var((*cli.Size)(&wanted.MaxBytes), "max-bytes", "trim the oldest records beyond this size, such as 500GiB")
	flags.Var((*cli.Age)(&wanted.MaxSeconds), "max-age", "trim records older than this, such as 36h or 30d")
	flags.BoolVar(&onlyBackedUp, "only-backed-up", false, "wait even for the first backup; with =false, never wait for one")
	flags.Var(&remember, "remember-ids", "remember IDs for this long after their records are trimmed: 1d or more, or forever")
	confirm.Flags(flags)
	return cmd
}

// confirmRetention asks before a retention that would delete records or IDs at once.
func (a *admin) confirmRetention(cmd *cobra.Command, confirm *cli.Confirmation, change *api.RetentionChange) error {
	preview, err := a.send(cmd, api.Command{PreviewRetention: change})
	var warnings []string
	if preview.Deletes > 0 {
		warnings = append(warnings, cli.DeletionWarning(preview.Deletes))
	}
	if preview.Forgets > 0 {
		warnings = append(warnings, cli.ForgettingWarning(preview.Forgets))
	}
	if err != nil || warnings == nil {
		return err
	}
	warning := strings.Join(warnings, "\n")
	if confirm.Given() {
		fmt.Fprintln(cmd.ErrOrStderr(), warning)
	}
	return confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning)
}
