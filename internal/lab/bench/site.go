package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/weirlog/weir/api"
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
	token      string
	part       load.Part
	validators fleet
	fronts     fleet // the proxies, whoever runs them
	register   func(context.Context, []api.NewGateway) error

	endpoints []load.Endpoint // where gateways send
	direct    bool            // endpoints are the validators, in the same order
	trunks    bool            // endpoints are builtin proxies

	dir     string
	local   *cluster.Cluster // nil for a cluster that runs elsewhere
	proxies []*proxy.Process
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
	return r.route(ctx)
}

func (r *run) startCluster(ctx context.Context) error {
	s, spec := r.site, r.scenario.Cluster
	options := r.Cluster
	options.Dir, options.Lab = filepath.Join(s.dir, "cluster"), true
	options.Validators, options.Signatures, options.RoundTrip = spec.Validators, spec.Signatures, spec.RoundTrip
	options.Bound.MaxBacklog, options.Retention.MaxBytes = spec.MaxBacklog, int64(spec.RetainMiB*mebibyte)
	options.Disk, options.GRPC = spec.Disk, r.scenario.Interface == scenario.GRPC
	r.say("Starting %d validators in %s.", spec.Validators, s.dir)
	c, err := cluster.Start(ctx, options)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	s.local, s.token, s.part, s.register = c, c.Token(), load.Whole, c.AddGateways
	s.info = api.Info{LogID: c.LogID(), Signatures: spec.Signatures}
	for i := range c.Size() {
		if err := r.watch(i); err != nil {
			return err
		}
	}
	return nil
}

// watch adds a local validator to those that are read from and sampled.
func (r *run) watch(i int) error {
	c, grpcAddress := r.site.local, ""
	if r.scenario.Interface == scenario.GRPC {
		grpcAddress = c.GRPCAddrs()[i]
	}
	return r.site.validators.add(c.URL(i), grpcAddress, nil, c.Token())
}

// route decides where gateways send, and starts the proxies.
func (r *run) route(ctx context.Context) (err error) {
	s, overGRPC := r.site, r.scenario.Interface == scenario.GRPC
	switch {
	case r.Remote != nil && len(r.Remote.Endpoints) > 0:
		err = each(r.Remote.Endpoints, func(url string) error { return s.fronts.add(url, "", r.Remote.Config.TLS, "") })
	case r.scenario.Proxies > 0 && overGRPC:
		r.note("the proxies carry only HTTP, so the gRPC streams went straight to the validators")
	case r.scenario.Proxies > 0:
		err = r.startProxies(ctx)
	}
	if err != nil {
		return err
	}
	targets := s.fronts.all()
	if s.direct = len(targets) == 0; s.direct {
		targets = s.validators.all()
	}
	if r.Remote != nil {
		if err := checkCertificates(ctx, targets); err != nil {
			return err
		}
	}
	for _, target := range targets {
		if s.direct && overGRPC {
			s.endpoints = append(s.endpoints, target.grpc)
		} else {
			s.endpoints = append(s.endpoints, target.http)
		}
	}
	for _, group := range r.scenario.Gateways {
		for _, via := range group.Via {
			if via >= len(s.endpoints) {
				return fmt.Errorf("group %q goes via endpoint %d, but there are %d, numbered from 0", group.Name, via, len(s.endpoints))
			}
		}
	}
	return nil
}

func (r *run) startProxies(ctx context.Context) error {
	s := r.site
	var upstreams []string
	for _, v := range s.validators.all() {
		if v.http.TLS != nil {
			return errors.New("the lab's proxies speak plain HTTP, and this cluster needs TLS; leave out --proxies, or give --endpoint")
		}
		upstreams = append(upstreams, v.http.Address)
	}
	r.say("Starting the proxies: %s, %d of them.", r.scenario.Proxy, r.scenario.Proxies)
	s.trunks = proxy.Kind(r.scenario.Proxy) == proxy.Builtin
	for i := range r.scenario.Proxies {
		p, err := proxy.Start(ctx, proxy.Options{
			Kind: proxy.Kind(r.scenario.Proxy), Binary: cmp.Or(r.ProxyBinary, r.Cluster.Binary),
			Dir: filepath.Join(s.dir, "proxy"+strconv.Itoa(i)), Upstreams: upstreams,
		})
		if err != nil {
			return fmt.Errorf("start proxy %d: %w", i, err)
		}
		s.proxies = append(s.proxies, p)
		if err := s.fronts.add("http://"+p.Addr(), "", nil, ""); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) closeSite() (err error) {
	s := r.site
	for _, p := range s.proxies {
		p.Close()
	}
	s.validators.close()
	s.fronts.close()
	if s.local != nil {
		err = s.local.Close()
	}
	if r.Keep && s.dir != "" {
		r.say("The run's files are in %s.", s.dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}

func (s *site) proxyErr() (err error) {
	for _, p := range s.proxies {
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

func (s *site) fill(m *report.Run) {
	for _, p := range s.proxies {
		m.Counts.ProxyCPU += report.Seconds(p.Usage().CPU)
	}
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
