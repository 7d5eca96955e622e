package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/dev"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/layout"
)

func newDevCommand() *cobra.Command {
	options := cluster.Options{GRPC: true, TrustOwnDisk: true}
	var withEdge bool
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, one process for each validator, with real
signatures and real disk syncs. It registers a gateway called "demo", and stops
on Ctrl-C. Run again with the same folder, it resumes with the same data.`,
		Example: `  weir dev
  weir dev --validators 3 --port 8401 --dir second`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			if err := options.Check(); err != nil {
				return cli.Usage(err)
			}
			return dev.Run(cmd.Context(), options, withEdge, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.IntVarP(&options.Validators, "validators", "n", 9, "how many validators to run")
	flags.StringVar(&options.Dir, "dir", layout.DevDir, "`folder` for the data, the logs and the profile")
	flags.BoolVar(&options.Kafka, "kafka", false, "open Kafka ports too, from 300 above the first HTTP port")
	flags.IntVar(&options.HTTPPort, "port", layout.DefaultPort, "the first HTTP port; gRPC starts 100 above it and peers 200 above; 0 picks free ports")
	flags.BoolVar(&withEdge, "edge", false, "also run an edge, on the ports just below the first validator's")
	return cmd
}
