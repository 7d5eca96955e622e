// Package bench runs a scenario against real processes: it starts a cluster or
// joins one, offers the load, plays the faults, checks every answer and reports.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/child"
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
	stages     stageWatch
	readers    *readers
	questions  *questions
	cpuBefore  time.Duration // its own, when the load began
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

	population := load.NewPopulation(r.scenario, r.site.part, load.Signing{Scheme: r.site.info.Signatures, Secret: r.site.token, ExposeKeys: r.site.lab})
	gateways := population.Registrations()
	r.say("Registering %d gateways.", len(gateways))
	if err := r.site.register(ctx, gateways); err != nil {
		return nil, fmt.Errorf("register the gateways: %w", err)
	}
	if err := r.site.configure(ctx, population); err != nil {
		return nil, fmt.Errorf("allow bundles, or set deadlines: %w", err)
	}
	last, err := r.site.validators.lastPosition(ctx)
	if err != nil {
		return nil, err
	}
	ledger := population.NewLedger(&r.violations)
	r.log = check.NewLog(ledger, last+1, r.Remote != nil)
	r.log.VerifyBundles(func(records []api.Record) error {
		if _, ours := population.Key(records[0].Gateway, &records[0].ID); !ours {
			return nil
		}
		return api.VerifyBundle(r.site.info.Signatures, new(population.PublicKey(records[0].Gateway)), r.site.info.LogID, records)
	})
	if r.site.part.Of > 1 {
		ledger.KeepSums()
	}
	if r.readsOnlyIDs() {
		r.log.OnlyIDs()
	}
	r.readers = newReaders(r, last+1)
	r.questions = newQuestions(r.site, ledger)
	generation := load.Options{
		Population: population, LogID: r.site.info.LogID, Epoch: r.site.info.Epoch, Main: r.site.mainRoute, Edges: r.site.edgeRoute,
		Connections: connectionBudget(r.scenario, r.site.part.Of), Ledger: ledger, Observer: observer{r.readers, r.questions},
	}
	if r.Remote == nil { // or else the distances are real
		generation.RoundTrips = r.scenario.Cluster.RoundTrips()
	}
	if r.generator, err = load.New(generation); err != nil {
		return nil, err
	}
	r.readers.own = newOwnTails(ctx, r.readers, population)
	defer r.readers.own.stop()
	r.warm(ctx)
	r.site.warmingCPU = r.site.proxyCPU()
	if err := r.chooseStart(); err != nil {
		r.generator.Close()
		return nil, err
	}
	return r.play(ctx)
}

// observer hands what gateways hear to those who check it.
type observer struct {
	*readers
	*questions
}

// connectionBudget is the file descriptors left once readers have theirs.
func connectionBudget(s *scenario.Scenario, parts int) int {
	const own, least, most = 512, 64, 50_000
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return least
	}
	taken := own
	if slices.ContainsFunc(s.Gateways, func(g scenario.Group) bool { return g.LookupsPerSecond > 0 }) {
		taken += 2 * lookupWorkers // as many again may be idle
	}
	return max(int(min(limit.Cur, most))-taken-s.Readers-s.ReplayReaders-s.SearchReaders-s.StalledReaders-s.OwnTails()/parts, least)
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

func (r *run) note(format string, args ...any) {
	r.result.Notes = append(r.result.Notes, fmt.Sprintf(format, args...))
}

func (r *run) now() time.Duration { return time.Since(r.start) }

// warm connects the gateways, late enough that no validator closes the connections as idle.
func (r *run) warm(ctx context.Context) {
	const ahead, spare = 20 * time.Second, 3 * time.Second
	if r.Remote != nil && time.Until(r.Remote.StartAt) > 0 {
		r.say("Starting in %v.", time.Until(r.Remote.StartAt).Round(time.Second))
		pause.For(ctx, time.Until(r.Remote.StartAt)-ahead)
		// A part that misses the start voids the whole run, which is worse than starting cold.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, r.Remote.StartAt.Add(-spare))
		defer cancel()
	}
	r.generator.Warm(ctx)
}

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

	r.monitor = newMonitor(r.site, r.start)
	faults := newFaults(r)
	background.Go(func() { r.monitor.run(ctx) })
	if r.site.part.Index == 0 {
		background.Go(func() { r.stages.watch(ctx, &r.site.validators, r.start) })
	}
	background.Go(func() { r.questions.run(ctx) })
	background.Go(func() { faults.run(ctx) })
	r.readers.start(ctx)
	defer r.readers.stop()

	done, crossed := r.generator.Start(ctx, r.start), make(chan *int64, 1)
	background.Go(func() { crossed <- r.countCrossings(ctx, done) })
	r.record(ctx, done, faults)
	// Idle connections could keep the last checks out of a validator at its limit.
	r.generator.Close()
	r.result.Counts.GeneratorCPU = r.cost().CPU
	r.readers.stopReplay()
	r.audit(ctx, faults)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	measured := r.measurements(faults)
	measured.Cluster.CrossRegionBytes = <-crossed
	return report.Build(measured), errors.Join(faults.err(), r.site.proxyErr())
}

func (r *run) cost() report.Cost {
	usage := child.OwnUsage()
	return report.Cost{CPU: report.Seconds(usage.CPU - r.cpuBefore), PeakRSSMiB: usage.PeakRSSBytes / mebibyte}
}

// measurements gathers what the run's parts have not already put into the result.
func (r *run) measurements(faults *faults) *report.Run {
	m, s := &r.result, r.scenario
	m.Version, m.Name, m.Seed, m.Scale, m.LogID = report.FormatVersion, s.Name, s.Seed, r.Scale, r.site.info.LogID
	m.Regions = s.Cluster.Regions.Names()
	m.Parts, m.PartCount = []int{r.site.part.Index + 1}, r.site.part.Of
	if limit := s.DiskLimit(); limit > 0 {
		m.DiskLimit, m.DiskRate = &limit, s.Cluster.Disk.BytesPerSecond()
	}
	m.Faults, m.Activity, m.Chunks = faults.events(), r.generator.Activity(), r.log.Chunks()
	m.Sums = r.questions.ledger.Sums()
	r.monitor.fill(m)
	r.stages.fill(m)
	m.Cluster.LastPosition = r.log.Next() - 1
	r.readers.fill(m)
	r.questions.fill(m)
	r.site.fill(m)
	r.noteReplicas()
	if r.site.local != nil && r.site.local.Err() != nil {
		r.violations.Add(check.Crash, "%v", r.site.local.Err())
	}
	if m.Counts.UncheckedRecords = r.log.Unread(); m.Counts.UncheckedRecords > 0 {
		r.note("%d records were trimmed before any reader reached them, and went unchecked", m.Counts.UncheckedRecords)
	}
	if age := s.Cluster.RememberIDs; age != nil && *age == 0 && s.Cluster.RetainMiB > 0 && r.Remote == nil {
		r.note("remember_ids is 0, so trims sealed no IDs; that stands in for a retention that outlasts the rush")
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
