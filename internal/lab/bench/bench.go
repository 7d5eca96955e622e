// Package bench runs a scenario against real processes: it starts a cluster or
// joins one, offers the load, plays the faults, checks every answer and reports.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// Options says what to run, and where.
type Options struct {
	Scenario *scenario.Scenario
	// Scale multiplies the scenario's rates, gateway counts and disk rates.
	Scale float64
	// Cluster needs Binary, and may tune what a scenario cannot. The run's own
	// folder is made inside its Dir, or else among the system's temporary files.
	Cluster cluster.Options
	// ProxyBinary holds the builtin proxy, and must be of this release. The default is the cluster's.
	ProxyBinary string
	// Keep leaves the run's folder behind.
	Keep bool
	// Remote, if set, is a running cluster to use in place of starting one.
	Remote *Remote
	// Progress gets a line for each step and each second.
	Progress io.Writer
}

// run is one scenario in progress.
type run struct {
	Options
	scenario   *scenario.Scenario // scaled
	site       *site
	violations check.Violations
	log        *check.Log
	generator  *load.Generator
	monitor    *monitor
	readers    *readers
	readBacks  *readBacks
	checkIns   *checkIns
	start      time.Time
	result     report.Run
}

// Run plays a scenario to its end and cleans up. Broken promises are in the
// report. An error means that the lab itself failed, and may come with a report.
func Run(ctx context.Context, options Options) (_ *report.Report, err error) {
	r := &run{Options: options, scenario: options.Scenario.Scaled(options.Scale), site: &site{}}
	defer func() { err = errors.Join(err, r.closeSite()) }()
	if err := r.openSite(ctx); err != nil {
		return nil, err
	}

	population := load.NewPopulation(r.scenario, r.site.part, r.site.info.Signatures, r.site.token)
	gateways := population.Registrations()
	r.say("Registering %d gateways.", len(gateways))
	if err := r.site.register(ctx, gateways); err != nil {
		return nil, fmt.Errorf("register the gateways: %w", err)
	}
	last, err := r.site.validators.lastPosition(ctx)
	if err != nil {
		return nil, err
	}
	ledger := check.NewLedger(r.scenario.GatewayCount(), population, &r.violations)
	r.log = check.NewLog(ledger, last+1, r.Remote != nil)
	r.readers = newReaders(r, last+1)
	r.readBacks, r.checkIns = newReadBacks(r, ledger), newCheckIns(r.site)
	r.generator, err = load.New(load.Options{
		Population: population, LogID: r.site.info.LogID, Endpoints: r.site.endpoints, Direct: r.site.direct, Trunks: r.site.trunks,
		Connections: connectionBudget(r.scenario), Ledger: ledger, Observer: observer{r.readers, r.readBacks, r.checkIns},
	})
	if err != nil {
		return nil, err
	}
	r.generator.Warm()
	if err := r.chooseStart(); err != nil {
		r.generator.Close()
		return nil, err
	}
	return r.play(ctx)
}

// observer hands what gateways hear to those who check it.
type observer struct {
	*readers
	*readBacks
	*checkIns
}

// connectionBudget is the file descriptors left once readers have theirs.
func connectionBudget(s *scenario.Scenario) int {
	const own, least, most = 512, 64, 50_000
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return least
	}
	return max(int(min(limit.Cur, most))-own-s.Readers-s.ReplayReaders-s.SearchReaders-s.StalledReaders, least)
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

func (r *run) note(format string, args ...any) {
	r.result.Notes = append(r.result.Notes, fmt.Sprintf(format, args...))
}

func (r *run) now() time.Duration { return time.Since(r.start) }

// chooseStart leaves time for readers to connect, and for a slow disk to finish
// with the new gateways, which would otherwise count against the first phase.
func (r *run) chooseStart() error {
	lead := 300 * time.Millisecond
	if r.scenario.Cluster.Disk != (cluster.Disk{}) {
		lead = 2 * time.Second
	}
	if r.Remote != nil && !r.Remote.StartAt.IsZero() {
		if lead = time.Until(r.Remote.StartAt); lead < 0 {
			return fmt.Errorf("the start time passed %v before this part was ready; choose a later one", -lead.Round(time.Millisecond))
		}
		r.say("Starting in %v.", lead.Round(time.Second))
	}
	r.start = time.Now().Add(lead)
	r.result.StartedAt = r.start.UTC()
	if r.Remote != nil && !r.Remote.StartAt.IsZero() {
		r.result.StartedAt = r.Remote.StartAt.UTC()
	}
	return nil
}

func (r *run) play(ctx context.Context) (*report.Report, error) {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cpuBefore := ownCPU()

	r.monitor = newMonitor(r.site, r.start)
	faults := newFaults(r)
	background.Go(func() { r.monitor.run(ctx) })
	background.Go(func() { r.readBacks.run(ctx) })
	background.Go(func() { r.checkIns.run(ctx) })
	background.Go(func() { faults.run(ctx) })
	r.readers.start(ctx)
	defer r.readers.stop()

	r.record(ctx, r.generator.Start(ctx, r.start), faults)
	// Idle connections could keep the last checks out of a validator at its limit.
	r.generator.Close()
	r.result.Counts.GeneratorCPU = report.Seconds(ownCPU() - cpuBefore)
	r.readers.stopReplay()
	r.audit(ctx, faults)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return report.Build(r.measurements(faults)), errors.Join(faults.err(), r.site.proxyErr())
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measurements gathers what the run's parts have not already put into the result.
func (r *run) measurements(faults *faults) *report.Run {
	m, s := &r.result, r.scenario
	m.Version, m.Name, m.Seed, m.Scale, m.LogID = report.FormatVersion, s.Name, s.Seed, r.Scale, r.site.info.LogID
	m.Parts, m.PartCount = []int{r.site.part.Index + 1}, r.site.part.Of
	if limit := s.DiskLimit(); limit > 0 {
		m.DiskLimit, m.DiskRate = &limit, s.Cluster.Disk.BytesPerSecond()
	}
	m.Faults, m.Activity, m.Chunks = faults.events(), r.generator.Activity(), r.log.Chunks()
	r.monitor.fill(m)
	m.Cluster.LastPosition = r.log.Next() - 1
	r.readers.fill(m)
	r.readBacks.fill(m)
	r.site.fill(m)
	if r.site.local != nil && r.site.local.Err() != nil {
		r.violations.Add(check.Crash, "%v", r.site.local.Err())
	}
	if m.Counts.UncheckedRecords = r.log.Unread(); m.Counts.UncheckedRecords > 0 {
		r.note("%d records were trimmed before any reader reached them, and went unchecked", m.Counts.UncheckedRecords)
	}
	m.Violations = r.violations.List()
	return m
}

// await reports whether done came true within the limit.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); {
		if time.Now().After(deadline) || !pause.For(ctx, samplePeriod) {
			return false
		}
	}
	return true
}
