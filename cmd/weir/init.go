package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/layout"
	"github.com/weirlog/weir/internal/protocol/state"
)

const defaultClusterDir = "weir-cluster"

func newInitCommand() *cobra.Command {
	var (
		dir              string
		add, remove, lab bool
		plan             layout.Plan
		faults           config.Lab
		confirm          cli.Confirmation
	)
	cmd := &cobra.Command{
		Use:   "init [REGION/]NAME=HOST[:PORT]...",
		Short: "Write the configuration and certificates for a cluster of real hosts",
		Long: `Write one folder for each validator, with its configuration and certificates,
and a profile for the other commands. Then print what to do next.

A validator uses three ports in a row, for HTTP, gRPC and its peers: 7401 to 7403
unless PORT names another start. Run again, init writes only what is missing.`,
		Example: `  weir init v1=10.0.0.1 v2=10.0.0.2 v3=10.0.0.3
  weir init fra/v1=10.0.0.1 ams/v2=10.1.0.1 lon/v3=10.2.0.1
  weir init --add v4=10.0.0.4`,
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case len(args) == 0:
				return cli.Usagef("name the validators, as in: weir init v1=10.0.0.1 v2=10.0.0.2 v3=10.0.0.3")
			case add:
				return addValidators(cmd.OutOrStdout(), dir, args)
			case remove:
				return removeValidators(cmd.OutOrStdout(), dir, args)
			case lab:
				plan.Lab = &faults
			case faults.Sync != 0 || faults.MiBPerSecond != 0:
				return cli.Usagef("a modelled disk needs --lab")
			}
			return layOutCluster(cmd, &confirm, dir, plan, args)
		},
	}
	flags := cmd.Flags()
	confirm.Flags(flags)
	flags.StringVar(&dir, "dir", defaultClusterDir, "`folder` to write to")
	flags.BoolVar(&add, "add", false, "lay out more validators for the cluster in that folder")
	flags.BoolVar(&remove, "remove", false, "note that the named validators have left the cluster in that folder")
	cli.Exclusive(cmd, "add", "remove")
	flags.StringVar(&plan.Data, "data", "", "`folder` on each host that gets a data folder for its validator (default: beside weir.yaml)")
	flags.BoolVar(&plan.NoClientTLS, "no-client-tls", false, "serve clients in plain text, behind a proxy on a trusted network")
	flags.StringSliceVar(&plan.AlsoHosts, "also-host", nil, "another `name` for the client-port certificates, such as a load balancer's; may be repeated")
	flags.BoolVar(&lab, "lab", false, "turn on the fault hooks, for load tests only")
	flags.DurationVar(&faults.Sync, "lab-sync", 0, "with --lab, how long the modelled disk takes for a sync")
	flags.Float64Var(&faults.MiBPerSecond, "lab-mib-per-s", 0, "with --lab, how fast the modelled disk writes")
	for _, founding := range []string{"data", "no-client-tls", "also-host", "lab", "lab-sync", "lab-mib-per-s"} {
		cli.Exclusive(cmd, "add", founding)
		cli.Exclusive(cmd, "remove", founding)
	}
	return cmd
}

func layOutCluster(cmd *cobra.Command, confirm *cli.Confirmation, dir string, plan layout.Plan, args []string) (err error) {
	if plan.Members, err = layout.ParseMembers(args, nil); err != nil {
		return cli.Usage(err)
	}
	var regions []string
	for _, m := range plan.Members {
		regions = append(regions, m.Region)
	}
	if warning := state.Lopsided(regions); warning != "" {
		if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
			return err
		}
	}
	folder, err := layout.Create(dir, plan)
	if err != nil {
		return cli.Usage(err)
	}
	folder.PrintFoundingSteps(cmd.OutOrStdout())
	return nil
}

func addValidators(out io.Writer, dir string, args []string) error {
	folder, err := openClusterDir(dir)
	if err != nil {
		return err
	}
	members, err := layout.ParseMembers(args, folder.Members())
	if err != nil {
		return cli.Usage(err)
	}
	if err := folder.Add(members...); err != nil {
		return cli.Usage(err)
	}
	folder.PrintJoiningSteps(out, members)
	return nil
}

func removeValidators(out io.Writer, dir string, names []string) error {
	folder, err := openClusterDir(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := folder.Remove(name); err != nil {
			return cli.Usage(err)
		}
		fmt.Fprintf(out, "%s gets no more keys from %s, and its name and ports are free.\n", name, dir)
	}
	return nil
}

func openClusterDir(dir string) (*layout.Folder, error) {
	folder, err := layout.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cli.Usagef("%w; --dir must name the folder that `weir init` wrote", err)
	}
	return folder, err
}
