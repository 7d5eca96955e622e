// Package edge stands between gateways and validators. It gathers the writes of many small
// requests into a few large ones, and passes all else on. It stores nothing, and resends no write.
package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/grpcapi"
	"github.com/weirlog/weir/internal/frontend/httpapi"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/shield"
	"github.com/weirlog/weir/internal/frontend/statuspage"
	"github.com/weirlog/weir/internal/server/cpu"
)

const mostScrapers = 16

// Config is all that an edge knows.
type Config struct {
	LogID api.LogID
	// Endpoints and GRPC list some validators, as in a profile. The edge finds the rest.
	Endpoints, GRPC []string
	// OnlyListed keeps the edge to those, for a network in which it cannot reach the addresses that validators give for themselves.
	// It is off because the edge then misses changes of members. See journal/edge.md.
	OnlyListed bool
	// ValidatorTLS and ClientTLS are nil for plain text.
	ValidatorTLS, ClientTLS *tls.Config
	// Balancers may give a client's address by the PROXY protocol.
	Balancers []netip.Prefix
	Limits    config.Limits
	// MaxGRPC bounds gRPC's connections, and its calls. Zero means config.DefaultConnections.
	MaxGRPC int
	Log     *slog.Logger
}

// Ports are where an edge listens. Only HTTP is required.
type Ports struct{ HTTP, GRPC, Metrics net.Listener }

// edge is submit.Forwarder.
type edge struct {
	*forwarder
	log api.LogID
}

// Info has no epoch, since only a validator can tell which is the present one.
func (e edge) Info() api.Info { return api.Info{LogID: e.log} }
func (e edge) Healthy() bool  { return true }
func (e edge) Ready() bool    { return e.counts.Ready.Load() > 0 }

type server interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

// Run serves until ctx ends, and then answers the writes that it has taken.
func Run(ctx context.Context, cfg Config, ports Ports) error {
	room, err := limits.ShareDescriptors()
	if err != nil {
		return err
	}
	cores, err := cpu.NewIntake()
	if err != nil {
		return err
	}
	defer cores.Close()
	cfg.Limits.Readers = min(cfg.Limits.Readers, room.Outbound()/3) // readers, questions and idle connections share it
	budget, counts := limits.New(cfg.Limits), new(metrics.Edge)
	budget.CapConnections(room.Clients-4*cfg.Limits.Readers, room.Visitors) // gateways' own reads have as many again
	budget.CapOwners(cfg.Limits.Readers)
	budget.CapGRPC(cmp.Or(cfg.MaxGRPC, config.DefaultConnections))

	forwarding, stopForwarding := context.WithCancel(context.WithoutCancel(ctx))
	defer stopForwarding()
	e := edge{newForwarder(counts, &budget.Bytes), cfg.LogID}
	cluster := newMembers(forwarding, cfg, e.forwarder)
	defer cluster.close()
	if err := cluster.addSeeds(); err != nil {
		return err
	}
	e.send = cluster.writes.send
	go e.run(forwarding)
	go cluster.follow(forwarding)

	servers, ctx := errgroup.WithContext(ctx)
	start := func(s server, l net.Listener) {
		servers.Go(func() error { return s.Serve(l) })
		servers.Go(func() error {
			<-ctx.Done()
			last, cancel := context.WithTimeout(forwarding, answerWait+limits.Farewell)
			defer cancel()
			_ = s.Shutdown(last) // by then every write has been answered
			return nil
		})
	}
	measures := metrics.OfEdge(counts)
	host, _, _ := net.SplitHostPort(ports.HTTP.Addr().String())
	start(httpapi.NewEdge(e, cluster.reads, config.IsLoopback(host), httpapi.Options{
		Budget: budget, Metrics: measures, Page: statuspage.Files, TLS: cfg.ClientTLS, Cores: cores, Log: cfg.Log,
	}), shield.Listen(ports.HTTP, cfg.Balancers))
	if ports.GRPC != nil {
		start(grpcapi.NewEdge(e, cluster.reads, grpcapi.Options{Budget: budget, Metrics: measures, TLS: cfg.ClientTLS, Log: cfg.Log}),
			shield.Listen(ports.GRPC, cfg.Balancers))
	}
	if ports.Metrics != nil {
		scrapes := &http.Server{Handler: measures.Handler(budget), ReadTimeout: limits.ReceiveTimeout, WriteTimeout: limits.SendTimeout}
		defer scrapes.Close()
		go scrapes.Serve(netutil.LimitListener(ports.Metrics, mostScrapers)) //nolint:errcheck // it ends only at Close
	}
	cfg.Log.Info("the edge is listening", "http", ports.HTTP.Addr(), "connections", budget.Connections.Limit())
	return servers.Wait()
}
