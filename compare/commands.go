package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/compare/internal/machine"
	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/compare/internal/report"
	"github.com/weirlog/weir/compare/internal/slowdisk"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/layout"
)

// options are the flags that several commands share.
type options struct {
	out, programs, kafka, data, log, cluster string
	start                                    int64
}

func (o *options) outFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.out, "out", "results.jsonl", "append the results to this `file`")
}

func (o *options) machineFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.programs, "programs", "", "the `folder` with weir, nats-server and etcd (default: this program's)")
	cmd.Flags().StringVar(&o.kafka, "kafka", os.Getenv("KAFKA_HOME"), "the `folder` of a release of Kafka, for plans that run it (default: $KAFKA_HOME)")
	cmd.Flags().StringVar(&o.data, "data", ".", "a `folder` on the disk to measure")
	cmd.Flags().StringVar(&o.log, "log", "servers.log", "write the servers' output to this `file`")
}

func (o *options) clusterFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.cluster, "cluster", "weir-cluster", "the `folder` that weir init --no-client-tls wrote")
	cmd.Flags().Int64Var(&o.start, "start", 0, "when every machine starts the plan, in Unix `seconds`")
}

func (o *options) openCluster() (*layout.Folder, error) {
	cluster, err := layout.Open(o.cluster)
	if err != nil {
		return nil, fmt.Errorf("--cluster: %w", err)
	}
	if !cluster.Plan().NoClientTLS {
		return nil, errors.New("--cluster: lay it out with --no-client-tls, as the peers' clients use none")
	}
	return cluster, nil
}

// withMachine calls use with this machine, set up to run cluster's servers for trials.
func (o *options) withMachine(cluster *layout.Folder, trials []plan.Trial, use func(machine.Machine) error) error {
	programs, err := filepath.Abs(o.programs)
	if o.programs == "" {
		programs, err = os.Executable()
		programs = filepath.Dir(programs)
	}
	if err != nil {
		return err
	}
	here := machine.Machine{Cluster: cluster, Programs: programs, Kafka: o.kafka, Data: o.data}
	if err := here.Check(trials); err != nil {
		return err
	}
	log, err := os.Create(o.log)
	if err != nil {
		return err
	}
	defer log.Close()
	here.Log = log
	return use(here)
}

// planCommand makes a command whose one argument is a plan.
func planCommand(name, short string, run func(*cobra.Command, []plan.Trial) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " PLAN", Short: short, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			trials, err := plan.Read(args[0])
			if err != nil {
				return err
			}
			return run(cmd, trials)
		},
	}
}

func newLocalCommand() *cobra.Command {
	var o options
	var servers uint8
	cmd := planCommand("local", "Run a plan's servers and its load on this machine", func(cmd *cobra.Command, trials []plan.Trial) error {
		dir, err := os.MkdirTemp("", "compare-cluster-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		var reserved ports.Set
		defer reserved.Release()
		cluster, err := layOutLocally(dir, int(servers), &reserved)
		if err != nil {
			return err
		}
		var all report.Results
		err = o.withMachine(cluster, trials, func(here machine.Machine) error {
			return inTurn(cmd.Context(), trials, func(ctx context.Context, trial plan.Trial) error {
				results, err := serveAndDrive(ctx, trial, here, cmd.ErrOrStderr())
				all.Add(results)
				return errors.Join(err, results.Append(o.out))
			})
		})
		if len(all.Runs) > 0 {
			all.WriteTable(cmd.OutOrStdout())
		}
		return err
	})
	cmd.Flags().Uint8Var(&servers, "servers", 5, "how many servers, each with a replica")
	o.outFlag(cmd)
	o.machineFlags(cmd)
	return cmd
}

func layOutLocally(dir string, servers int, reserved *ports.Set) (*layout.Folder, error) {
	members := make([]layout.Member, servers)
	for i := range members {
		m := &members[i]
		m.Name, m.Host = fmt.Sprint("v", i+1), ports.Host
		for _, port := range []*int{&m.HTTPPort, &m.GRPCPort, &m.PeerPort} {
			var err error
			if *port, err = reserved.Reserve(0); err != nil {
				return nil, err
			}
		}
	}
	return layout.Create(dir, layout.Plan{Members: members, NoClientTLS: true})
}

func newServeCommand() *cobra.Command {
	var o options
	var name string
	cmd := planCommand("serve", "Run one machine's server for each of a plan's trials, by the clock", func(cmd *cobra.Command, trials []plan.Trial) error {
		cluster, err := o.openCluster()
		if err != nil {
			return err
		}
		members := cluster.Members()
		at := slices.IndexFunc(members, func(m layout.Member) bool { return m.Name == name })
		switch {
		case at < 0:
			return fmt.Errorf("--name: the cluster has no server %q", name)
		case o.start == 0:
			return errors.New("--start is needed, so that the machines keep in step")
		}
		return o.withMachine(cluster, trials, func(here machine.Machine) error {
			return inSlots(cmd.Context(), trials, time.Unix(o.start, 0), func(ctx context.Context, trial plan.Trial) error {
				usage, err := here.Serve(ctx, trial, members[at])
				return errors.Join(err, report.Results{Usage: []machine.Usage{usage}}.Append(o.out))
			})
		})
	})
	cmd.Flags().StringVar(&name, "name", "", "which of the cluster's servers this machine runs")
	o.outFlag(cmd)
	o.machineFlags(cmd)
	o.clusterFlags(cmd)
	return cmd
}

func newDriveCommand() *cobra.Command {
	var o options
	cmd := planCommand("drive", "Load servers on other machines: by the clock, or at once without --start", func(cmd *cobra.Command, trials []plan.Trial) error {
		cluster, err := o.openCluster()
		if err != nil {
			return err
		}
		one := func(ctx context.Context, trial plan.Trial) error {
			run := drive(ctx, trial, cluster, cmd.ErrOrStderr())
			return errors.Join(run.Err(), report.Results{Runs: []report.Run{run}}.Append(o.out))
		}
		if o.start == 0 {
			return inTurn(cmd.Context(), trials, one)
		}
		return inSlots(cmd.Context(), trials, time.Unix(o.start, 0), one)
	})
	o.outFlag(cmd)
	o.clusterFlags(cmd)
	return cmd
}

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report FILE...", Short: "Make a table from the results of one cluster's driver and servers", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			results, err := report.Read(paths...)
			if err == nil {
				results.WriteTable(cmd.OutOrStdout())
			}
			return err
		},
	}
}

func newSlowDiskCommand() *cobra.Command {
	var onlyAppends bool
	speed := slowdisk.Reference
	cmd := &cobra.Command{
		Use: "slowdisk PROGRAM [ARG...]", Short: "Run any program with slow syncs, which are not durable", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := speed.Check(); err != nil {
				return err
			}
			program := exec.CommandContext(cmd.Context(), args[0], args[1:]...)
			program.Stdin, program.Stdout, program.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
			program.Cancel = func() error { return program.Process.Signal(syscall.SIGTERM) }
			exited, err := machine.Start(program, &slowdisk.Disk{Speed: speed}, onlyAppends)
			if err != nil {
				return err
			}
			if <-exited; !program.ProcessState.Success() {
				return fmt.Errorf("%s: %s", args[0], program.ProcessState)
			}
			return nil
		},
	}
	cmd.Flags().SetInterspersed(false)
	cmd.Flags().DurationVar(&speed.Sync, "sync", speed.Sync, "the fixed cost of a sync")
	cmd.Flags().Float64Var(&speed.MiBPerSecond, "mib-per-s", speed.MiBPerSecond, "how fast unsynced bytes are written; 0 is no limit")
	cmd.Flags().BoolVar(&onlyAppends, "only-appends", false, "charge for a file's growth, and do not trap pwrite")
	return cmd
}
