package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/compare/internal/machine"
	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/compare/internal/report"
	"github.com/weirlog/weir/compare/internal/system"
	"github.com/weirlog/weir/internal/operator/layout"
)

// changeover parts two slots. It covers clocks that differ a little, and the
// time to kill a server and remove its data.
const changeover = 2 * time.Second

// inSlots gives each trial a fixed slot of time, one after another from start.
// Machines that follow the same plan thus keep in step without talking. A trial
// that fails does not stop the rest.
func inSlots(ctx context.Context, trials []plan.Trial, start time.Time, run func(context.Context, plan.Trial) error) error {
	var failures []error
	for i, trial := range trials {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Until(start)):
		}
		end := start.Add(trial.Length())
		slot, cancel := context.WithDeadline(ctx, end)
		if err := run(slot, trial); err != nil {
			failures = append(failures, fmt.Errorf("run %d (%s %s): %w", i+1, trial.System, trial.Mode, err))
		}
		cancel()
		start = end.Add(changeover)
	}
	return errors.Join(failures...)
}

// inTurn runs each trial as soon as the last has ended, and stops at a failure.
func inTurn(ctx context.Context, trials []plan.Trial, run func(context.Context, plan.Trial) error) error {
	for i, trial := range trials {
		slot, cancel := context.WithTimeout(ctx, trial.Length())
		err := run(slot, trial)
		cancel()
		if err != nil {
			return fmt.Errorf("run %d (%s %s): %w", i+1, trial.System, trial.Mode, err)
		}
	}
	return nil
}

// drive puts a trial's loads on running servers, and reads them back.
func drive(ctx context.Context, trial plan.Trial, cluster *layout.Folder, progress io.Writer) report.Run {
	run := report.Run{Trial: trial, Servers: len(cluster.Members())}
	began := time.Now()
	say := func(format string, args ...any) {
		fmt.Fprintf(progress, "%s %s, at %.0f s: %s\n", trial.System, trial.Mode, time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	fail := func(err error) report.Run {
		run.Error = err.Error()
		say("%v", err)
		return run
	}
	target, err := system.For(trial, cluster).Connect(ctx)
	if err != nil {
		return fail(err)
	}
	defer target.Close()
	driver := load.NewDriver(target)
	for _, l := range trial.Loads {
		m, err := driver.Run(ctx, l)
		if err != nil {
			return fail(fmt.Errorf("the load was cut short: %w", err))
		}
		run.Measures = append(run.Measures, m)
		say("batch %d, rate %d, window %d: %.0f/s, p99 %v, %d refused, %d unknown %s",
			l.Batch, l.Rate, l.Window, m.Goodput(), m.P99.Round(time.Millisecond), m.Refused, m.Unknown, m.FirstError)
	}
	check, err := driver.Check(ctx)
	if err != nil {
		return fail(fmt.Errorf("cannot read back: %w", err))
	}
	run.Check = &check
	say("read back %d records, %d late, violations %q", check.Stored, check.Late, check.Violations)
	return run
}

// serveAndDrive runs a whole trial on one machine.
func serveAndDrive(ctx context.Context, trial plan.Trial, here machine.Machine, progress io.Writer) (report.Results, error) {
	members := here.Cluster.Members()
	usage := make([]machine.Usage, len(members))
	ctx, stop := context.WithCancel(ctx)
	servers, ctx := errgroup.WithContext(ctx)
	for i, member := range members {
		servers.Go(func() (err error) {
			usage[i], err = here.Serve(ctx, trial, member)
			return err
		})
	}
	run := drive(ctx, trial, here.Cluster, progress)
	stop()
	err := errors.Join(servers.Wait(), run.Err())
	return report.Results{Runs: []report.Run{run}, Usage: usage}, err
}
