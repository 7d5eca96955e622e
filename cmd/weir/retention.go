package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/cli"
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

func newTrimCommand() *cobra.Command {
	var (
		a       admin
		through api.Through
		yes     bool
	)
	cmd := a.with(&cobra.Command{
		Use:   "trim --through POSITION",
		Short: "Delete old records from every validator",
		Long: `Delete the records up to a position from every validator, for good. The cut is rounded
down to a batch. Their IDs are still remembered, so a late retry is not written again.`,
		Example: `  weir trim --through 1000000 --yes`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if through.Position == 0 {
				return cli.Usagef("--through must name the last position to delete")
			}
			if !yes {
				if err := confirm(cmd, fmt.Sprintf("This deletes every record through position %d for good.", through.Position)); err != nil {
					return err
				}
			}
			return a.do(cmd, api.Command{Trim: &through})
		},
	})
	cmd.Flags().Uint64Var(&through.Position, "through", 0, "the last `position` to delete")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	return cmd
}

// confirm asks at a terminal before something that cannot be undone.
func confirm(cmd *cobra.Command, warning string) error {
	if !cli.IsTerminal(os.Stdin) {
		return cli.Usagef("%s Give --yes to go ahead.", warning)
	}
	cmd.PrintErr(warning, " Go ahead? [y/N] ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // no answer is a no
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-typed:
		if answer != "y" && answer != "yes" {
			return errors.New("nothing was done")
		}
		return nil
	case <-cmd.Context().Done():
		return cmd.Context().Err()
	}
}
