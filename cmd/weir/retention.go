package main

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newRetentionCommand() *cobra.Command {
	var (
		a      admin
		wanted api.Retention
	)
	cmd := a.with(&cobra.Command{
		Use:   "retention",
		Short: "Show or change how much of the log is kept",
		Long: `Show or change when old records are trimmed. By default none ever is. A limit that you
do not name stays as it is, and 0 removes one. IDs are remembered after any trim.`,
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
			if changed("only-backed-up") {
				retention.OnlyBackedUp = wanted.OnlyBackedUp
			}
			if slices.ContainsFunc([]string{"max-bytes", "max-age", "only-backed-up"}, changed) {
				if _, err := a.send(cmd, api.Command{SetRetention: &retention}); err != nil {
					return err
				}
			}
			return a.print(cmd, retention, cli.DescribeRetention(retention))
		},
	})
	flags := cmd.Flags()
	flags.Var((*cli.Size)(&wanted.MaxBytes), "max-bytes", "trim the oldest records beyond this size, such as 500GiB")
	flags.Var((*cli.Age)(&wanted.MaxSeconds), "max-age", "trim records older than this, such as 36h or 30d")
	flags.BoolVar(&wanted.OnlyBackedUp, "only-backed-up", false, "never trim past the last backup; undo with --only-backed-up=false")
	return cmd
}
