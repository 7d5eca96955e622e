package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/protocol/state"
)

func newFoundCommand() *cobra.Command {
	var (
		a        admin
		settings api.Found
		wait     time.Duration
	)
	cmd := a.with(&cobra.Command{
		Use:   "found",
		Short: "Create the log on a new cluster",
		Long: `Create the log, once, on validators that are running with empty data folders. It waits
for those that have not started yet, and returns when all can take writes. The profile
must list the validators themselves, not proxies. Unless you give --endpoint, it adds the
log's ID to the profile, so that no command will talk to another cluster. Running it again
is harmless: it founds nothing while the profile names a log, or any validator holds one.`,
		Example: `  weir found --profile weir-cluster/profile.yaml
  weir found --max-backlog 50000 --max-backlog-bytes 64MiB
  weir found --lab --signatures synthetic`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := state.Validate(&api.Command{Found: &settings}); err != nil {
				return cli.Usage(err)
			}
			cfg, err := a.connection.Config()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), wait)
			defer cancel()
			info, err := cli.Found(ctx, cfg, settings, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if err := a.connection.Pin(info.LogID); err != nil {
				cmd.PrintErrf("cannot note the log in the profile: %v\nAdd this line to it yourself:\n\n    log_id: %s\n\n", err, info.LogID)
			}
			return a.print(cmd, info, fmt.Sprintf("log %s is ready; next, register a gateway with `weir gateway add`", info.LogID))
		},
	})
	flags := cmd.Flags()
	boundFlags(flags, &settings.Bound)
	flags.BoolVar(&settings.Lab, "lab", false, "allow fault hooks and synthetic signatures, for good; never for real data")
	flags.StringVar((*string)(&settings.Signatures), "signatures", string(api.Ed25519), "`scheme`: ed25519, or in a lab synthetic")
	flags.DurationVar(&wait, "wait", 2*time.Minute, "how long to wait for the validators")
	return cmd
}
