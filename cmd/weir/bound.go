package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func boundFlags(flags *pflag.FlagSet, bound *api.Bound) {
	flags.Int64Var(&bound.MaxBacklog, "max-backlog", 0,
		"most `writes` accepted and not yet committed ("+cli.Number(api.DefaultMaxBacklog)+" in a new log)")
	flags.Var((*cli.Size)(&bound.MaxBacklogBytes), "max-backlog-bytes",
		"the same in bytes ("+cli.Bytes(int64(api.DefaultMaxBacklogBytes))+" in a new log)")
}

func newBoundCommand() *cobra.Command {
	var (
		a     admin
		bound api.Bound
	)
	cmd := a.with(&cobra.Command{
		Use:   "bound",
		Short: "Show or change the most work that may be accepted and uncommitted",
		Long: `Show or change the cluster's hard limit on accepted and uncommitted work. Flow control
keeps the backlog far below it, so raising it does not raise throughput.`,
		Example: `  weir bound
  weir bound --max-backlog 50000 --max-backlog-bytes 64MiB`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			flags := cmd.Flags()
			if flags.Changed("max-backlog") && bound.MaxBacklog <= 0 || flags.Changed("max-backlog-bytes") && bound.MaxBacklogBytes == 0 {
				return cli.Usagef("a bound must be above zero")
			}
			if bound.MaxBacklogBytes > 0 {
				cfg, err := a.connection.Config()
				if err == nil {
					err = cli.CheckRoomForBound(cli.Survey(cmd.Context(), cfg, (*client.Client).Status), bound.MaxBacklogBytes)
				}
				if err != nil {
					return err
				}
			}
			if bound != (api.Bound{}) {
				return a.do(cmd, api.Command{SetBound: &bound})
			}
			overview, err := a.confirmedSettings(cmd)
			if err != nil {
				return err
			}
			return a.print(cmd, overview.Bound, cli.DescribeBound(overview.Bound))
		},
	})
	boundFlags(cmd.Flags(), &bound)
	return cmd
}
