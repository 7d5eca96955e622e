package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/proxy"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// route decides where gateways send, and starts the proxies and edges.
func (r *run) route(ctx context.Context) (err error) {
	s := r.site
	given, err := r.givenRoute(ctx)
	if err != nil {
		return err
	}
	if r.scenario.Edges == 0 {
		s.mainRoute = given
	} else if s.edgeRoute = given; given.Endpoints == nil {
		s.edgeRoute, err = r.startEdges(ctx)
	}
	if err == nil && s.mainRoute.Endpoints == nil {
		s.mainRoute, err = r.startProxies(ctx)
	}
	for _, group := range r.scenario.Gateways {
		count := len(s.mainRoute.Endpoints)
		if group.Through == scenario.ThroughEdges {
			count = len(s.edgeRoute.Endpoints)
		}
		if err == nil && len(group.Via) > 0 && slices.Max(group.Via) >= count {
			err = fmt.Errorf("group %q goes via endpoint %d, but there are %d, numbered from 0", group.Name, slices.Max(group.Via), count)
		}
	}
	return err
}

// givenRoute is through the proxies that someone else runs, if any. They are in the regions by turns.
func (r *run) givenRoute(ctx context.Context) (route load.Route, err error) {
	s := r.site
	if r.Remote == nil {
		return route, nil
	}
	if err := each(r.Remote.Endpoints, func(url string) error { return s.fronts.add(url, "", r.Remote.Config.TLS, "") }); err != nil {
		return route, err
	}
	for i, front := range s.fronts.all() {
		route.Endpoints = append(route.Endpoints, front.http)
		route.Endpoints[i].Region = i % r.scenario.Cluster.Regions.Count()
	}
	return route, checkCertificates(ctx, slices.Concat(s.fronts.all(), s.validators.all()))
}

func (r *run) directRoute(protocol load.Protocol) load.Route {
	route := load.Route{Protocol: protocol, Direct: true}
	for i, v := range r.site.validators.all() {
		if route.Endpoints = append(route.Endpoints, v.http); protocol == load.GRPC {
			route.Endpoints[i] = v.grpc
		}
		route.Endpoints[i].Region = r.scenario.Cluster.Regions.Of(i)
	}
	return route
}

func (s *site) needsTLS() bool {
	return slices.ContainsFunc(s.validators.all(), func(v *validator) bool { return v.http.TLS != nil })
}

func (r *run) startProxies(ctx context.Context) (load.Route, error) {
	count := r.scenario.Proxies
	switch {
	case r.scenario.Interface == scenario.GRPC:
		if count > 0 {
			r.note("the proxies carry only HTTP, so the gRPC streams went straight to the validators")
		}
		return r.directRoute(load.GRPC), nil
	case count == 0:
		return r.directRoute(load.HTTP), nil
	case r.site.needsTLS() && proxy.Kind(r.scenario.Proxy) != proxy.Edge:
		return load.Route{}, errors.New("the lab's proxies speak plain HTTP, and this cluster needs TLS; use `proxy: edge`, leave out --proxies, or give --endpoint")
	}
	r.say("Starting the proxies: %s, %d of them.", r.scenario.Proxy, count)
	return r.startFronts(ctx, &r.site.proxies, "proxy", proxy.Kind(r.scenario.Proxy), count)
}

func (r *run) startEdges(ctx context.Context) (load.Route, error) {
	r.say("Starting %d edges.", r.scenario.Edges)
	return r.startFronts(ctx, &r.site.edges, "edge", proxy.Edge, r.scenario.Edges)
}

// startFronts starts proxies in the regions by turns, each in front of its region's validators.
func (r *run) startFronts(ctx context.Context, started *[]*proxy.Process, role string, kind proxy.Kind, count int) (route load.Route, err error) {
	if kind == proxy.Builtin {
		route.Protocol = load.Trunks
	}
	for i := range count {
		region := i % r.scenario.Cluster.Regions.Count()
		options := proxy.Options{Kind: kind, Binary: cmp.Or(r.ProxyBinary, r.Cluster.Binary), Dir: filepath.Join(r.site.dir, role+strconv.Itoa(i))}
		options.Threads = r.scenario.ProxyThreads
		// An edge cannot measure the lab's distances, which lie only between validators.
		options.OnlyListed = r.scenario.Cluster.Regions.Count() > 1
		options.Profile = config.Profile{CA: r.site.caFile, LogID: r.site.info.LogID.String()}
		for at, v := range r.site.validators.all() {
			if r.scenario.Cluster.Regions.Of(at) != region {
				continue
			}
			options.Upstreams, options.Profile.Endpoints = append(options.Upstreams, v.http.Address), append(options.Profile.Endpoints, v.URL)
			if at < len(r.site.grpc) {
				options.Profile.GRPC = append(options.Profile.GRPC, r.site.grpc[at])
			}
		}
		p, err := proxy.Start(ctx, options)
		if err != nil {
			return route, fmt.Errorf("start %s %d: %w", role, i, err)
		}
		*started = append(*started, p)
		if err := r.site.fronts.add(p.URL(), "", p.TLS(), ""); err != nil {
			return route, err
		}
		fronts := r.site.fronts.all()
		front := fronts[len(fronts)-1]
		route.Endpoints = append(route.Endpoints, load.Endpoint{Address: p.Addr(), TLS: front.http.TLS, Region: region})
		if kind == proxy.Edge && !await(ctx, patience, func() bool { return front.passes(ctx, api.PathReady) }) {
			return route, errors.Join(fmt.Errorf("%s %d reaches no validator", role, i), p.Err())
		}
	}
	return route, nil
}

func (v *validator) passes(ctx context.Context, probe string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	body, _, err := v.Open(ctx, probe, nil)
	return err == nil && body.Close() == nil
}
