package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/proxy"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

const mebibyte = 1 << 20

// site is the cluster under test, and the way to it.
type site struct {
	info       api.Info
	lab        bool // the log was founded as one
	token      string
	part       load.Part
	validators fleet
	// replicas are the last of the validators.
	replicas []*validator
	fronts   fleet // the proxies and edges, whoever runs them
	register func(context.Context, []api.NewGateway) error
	command  func(context.Context, api.Command) error
	// grpc and caFile are for edges.
	grpc   []string
	caFile string

	mainRoute, edgeRoute load.Route

	dir            string
	local          *cluster.Cluster // nil for a cluster that runs elsewhere
	admin          *client.Client   // and this for one that runs here
	proxies, edges []*proxy.Process
	// warmingCPU is what those had used before the load began, mostly on handshakes.
	warmingCPU time.Duration
}

func (r *run) openSite(ctx context.Context) (err error) {
	if r.Cluster.Dir != "" {
		if err := os.MkdirAll(r.Cluster.Dir, 0o755); err != nil {
			return err
		}
	}
	if r.site.dir, err = os.MkdirTemp(r.Cluster.Dir, "weir-bench-"); err != nil {
		return err
	}
	if r.site.dir, err = filepath.Abs(r.site.dir); err != nil {
		return err
	}
	if r.Remote != nil {
		err = r.join(ctx)
	} else {
		err = r.startCluster(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.route(ctx); err != nil {
		return err
	}
	return r.addReplicas(ctx)
}

func (r *run) startCluster(ctx context.Context) error {
	s, spec := r.site, r.scenario.Cluster
	options := r.Cluster
	options.Dir, options.Lab = filepath.Join(s.dir, "cluster"), true
	options.Validators, options.Signatures, options.RoundTrip = spec.Validators, spec.Signatures, spec.RoundTrip
	options.Bound.MaxBacklog, options.Retention.MaxBytes = spec.MaxBacklog, int64(spec.RetainMiB*mebibyte)
	options.Disk, options.TLS, options.GRPC = spec.Disk, spec.TLS, r.scenario.Interface == scenario.GRPC || r.scenario.HasEdges()
	options.Retention.RememberIDSeconds = (*int64)(spec.RememberIDs)
	options.Regions = cluster.Regions{Names: spec.Regions.Names(), Of: spec.RegionOf, RoundTrips: spec.RoundTrips(), MbitPerSecond: spec.RegionMbitPerSecond}
	archive, identity, err := r.newArchive()
	if err != nil {
		return err
	}
	options.ArchiveIdentity = identity
	r.say("Starting %d validators in %s.", spec.Validators, s.dir)
	c, err := cluster.Start(ctx, options)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	s.local, s.token, s.part, s.register = c, c.Token(), load.Whole, c.AddGateways
	s.command = func(ctx context.Context, command api.Command) error {
		_, err := c.Admin(ctx, command)
		return err
	}
	s.grpc = c.GRPCAddrs()
	_, s.caFile = c.TLS()
	status, err := c.Status(ctx, 0)
	if err != nil {
		return err
	}
	s.info, s.lab = status.Info, true
	for i := range c.Size() {
		if err := r.watch(i); err != nil {
			return err
		}
	}
	if err := r.beginArchive(ctx, archive); err != nil {
		return err
	}
	return r.preferFirstRegion(ctx)
}

// watch adds a local validator to those that are read from and sampled.
func (r *run) watch(i int) error {
	c, grpcAddress := r.site.local, ""
	if r.scenario.Interface == scenario.GRPC {
		grpcAddress = c.GRPCAddrs()[i]
	}
	trust, _ := c.TLS()
	return r.site.validators.add(c.URL(i), grpcAddress, trust, c.Token())
}

func (r *run) closeSite() (err error) {
	s := r.site
	for _, p := range slices.Concat(s.proxies, s.edges) {
		p.Close()
	}
	s.validators.close()
	s.fronts.close()
	if s.local != nil {
		err = s.local.Close()
	} else if s.admin != nil {
		err = s.admin.Close()
	}
	if r.Keep && s.dir != "" {
		r.say("The run's files are in %s.", s.dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}

func (s *site) proxyErr() (err error) {
	for _, p := range slices.Concat(s.proxies, s.edges) {
		err = errors.Join(err, p.Err())
	}
	return err
}

// worstRSS is the most memory that any local validator has had, in MiB.
func (s *site) worstRSS() (worst float64) {
	for i := 0; s.local != nil && i < s.local.Size(); i++ {
		worst = max(worst, float64(s.local.Usage(i).PeakRSSBytes/mebibyte))
	}
	return worst
}

func (s *site) proxyCPU() (total time.Duration) {
	for _, p := range slices.Concat(s.proxies, s.edges) {
		total += p.Usage().CPU
	}
	return total
}

func (s *site) fill(m *report.Run) {
	m.Counts.ProxyCPU = report.Seconds(s.proxyCPU() - s.warmingCPU)
	if s.local == nil {
		return
	}
	var total cluster.Usage
	for i := range s.local.Size() {
		usage := s.local.Usage(i)
		total.CPU += usage.CPU
		total.LogBytes = max(total.LogBytes, usage.LogBytes)
	}
	m.Cluster.PeakRSSMiB, m.Cluster.LogBytes, m.Cluster.CPU = new(s.worstRSS()), &total.LogBytes, new(report.Seconds(total.CPU))
}

func (s *site) configure(ctx context.Context, population *load.Population) error {
	var commands []api.Command
	for _, name := range population.Bundlers() {
		commands = append(commands, api.Command{SetBundles: &api.SetBundles{Name: name, Allowed: true}})
	}
	for _, set := range population.Deadlines() {
		commands = append(commands, api.Command{SetDeadline: &set})
	}
	for _, command := range commands {
		var err error
		for range 1 + (s.part.Of-1)*(len(commands)+1) { // each command of another part can overtake this one once
			if err = s.command(ctx, command); err == nil {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
