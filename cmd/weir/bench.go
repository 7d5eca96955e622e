package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/scenario"
	"github.com/weirlog/weir/internal/operator/cli"
)

type benchFlags struct {
	options    bench.Options
	outputs    benchOutputs
	remote     benchRemote
	seed       uint64
	proxies    int
	archive    string
	cpuProfile string
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench [FILE]",
		Short: "Run a scenario against real processes and check every answer",
		Long: `Starts the validators and proxies that a scenario file describes, offers its load,
plays its faults, checks every answer, and cleans up. With no file it runs a
month-end of about a minute, scaled to this machine. It exits with 1 if a promise
broke. docs/scenarios.md introduces the file, and "weir help scenario-keys" and
"weir help report-keys" explain every key.

With --profile it loads a cluster that is already running, and registers its
gateways there for good. It asks first, unless that cluster is a lab.`,
		Example: `  weir bench
  weir bench scenarios/month-end.yaml --scale 0.1 --report out.json --plot out.svg
  weir bench scenarios/flood.yaml --profile profile.yaml --part 2/4 --start-at 1800000000 --report part2.json`,
		Args: cobra.MaximumNArgs(1),
		RunE: f.run,
	}
	flags, tuning := cmd.Flags(), &f.options.Cluster
	f.outputs.declare(flags)
	flags.Float64Var(&f.options.Scale, "scale", 1, "`factor` for the rates, gateway counts, disk rates and retention")
	flags.Uint64Var(&f.seed, "seed", 0, "seed, in place of the file's")
	flags.IntVar(&f.proxies, "proxies", 0, "how many proxies to start, in place of the file's number")
	flags.StringVar(&f.archive, "archive", "", "archive the log under this `location`, or in the run's own \"folder\"")
	flags.StringVar(&tuning.Dir, "dir", "", "`folder` in which to make the run's own (default: the system's temporary one)")
	flags.BoolVar(&f.options.Keep, "keep", false, "keep the run's folder, with the validators' data and logs")
	f.remote.declare(flags)

	flags.StringVar(&tuning.Binary, "binary", "", "the weir `program` that validators run (default: this one)")
	flags.IntVar(&tuning.MaxProcs, "max-procs", 0, "each validator's GOMAXPROCS (default: its part of half the cores, at least 2)")
	flags.StringArrayVar(&tuning.Env, "env", nil, "`NAME=VALUE` for each validator's environment; may be repeated")
	flags.DurationVar(&tuning.TargetDelay, "target-delay", 0, "each validator's target_delay")
	flags.StringVar(&tuning.LogLevel, "log-level", "", "each validator's log_level")
	flags.Int64Var(&tuning.SegmentBytes, "segment-bytes", 0, "size of a log segment, so that a short run reaches a trim")
	flags.IntVar(&tuning.IndexSpan, "index-span", 0, "IDs in a run of the index, so that a short run reaches a flush")
	flags.StringVar(&f.cpuProfile, "cpu-profile", "", "write the load generator's CPU profile to this `file`")
	cmd.AddCommand(newBenchMergeCommand())
	return cmd
}

func (f *benchFlags) run(cmd *cobra.Command, args []string) error {
	if err := f.prepare(cmd, args); err != nil {
		return cli.Usage(err)
	}
	if f.options.Remote != nil {
		if err := f.remote.permit(cmd); err != nil {
			return err
		}
	}
	// Each collection makes the generator late for a moment, and its heap is small.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	if f.cpuProfile != "" {
		file, err := os.Create(f.cpuProfile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	result, err := bench.Run(cmd.Context(), f.options)
	if result == nil {
		return err
	}
	fmt.Fprintln(f.options.Progress)
	return errors.Join(f.outputs.deliver(result, cmd.OutOrStdout()), err)
}

func (f *benchFlags) prepare(cmd *cobra.Command, args []string) (err error) {
	o, flags := &f.options, cmd.Flags()
	o.Progress = cmd.ErrOrStderr()
	if len(args) > 0 {
		o.Scenario, err = scenario.Load(args[0])
	} else {
		o.Scenario, err = scenario.Builtin()
	}
	if err != nil {
		return err
	}
	if cores := runtime.GOMAXPROCS(0); len(args) == 0 && !flags.Changed("scale") {
		o.Scale = o.Scenario.FitTo(cores)
		fmt.Fprintf(o.Progress, "Month-end in about a minute, scaled to this machine's %s: %.0f%% of the full load and disk speed, on %d validators.\n",
			cli.Count(cores, "core"), 100*o.Scale, o.Scenario.Cluster.Validators)
	}
	if flags.Changed("seed") {
		o.Scenario.Seed = f.seed
	}
	if o.Remote, err = f.remote.resolve(flags); err != nil {
		return err
	}
	if flags.Changed("proxies") || o.Remote != nil {
		o.Scenario.Proxies = f.proxies
	}
	if f.archive != "" && o.Remote != nil {
		return errors.New("--archive does not go with --profile; give that cluster its archive with `weir archive set`")
	}
	o.Scenario.Cluster.Archive = cmp.Or(f.archive, o.Scenario.Cluster.Archive)
	if err := o.Scenario.CheckOverrides(o.Scale); err != nil {
		return err
	}
	o.ProxyBinary, err = os.Executable()
	o.Cluster.Binary = cmp.Or(o.Cluster.Binary, o.ProxyBinary)
	return errors.Join(err, f.outputs.check())
}
