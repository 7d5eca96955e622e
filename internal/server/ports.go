package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/grpcapi"
	"github.com/weirlog/weir/internal/frontend/httpapi"
	"github.com/weirlog/weir/internal/frontend/kafka"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/statuspage"
	"github.com/weirlog/weir/internal/network/pki"
)

type frontEnd interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

// clientPorts is the running front ends.
type clientPorts struct {
	frontEnds []frontEnd
	serving   errgroup.Group
}

// openClientPorts calls stopped if a front end stops serving.
func openClientPorts(cfg *config.Validator, room limits.Descriptors, core *validator, log *slog.Logger, stopped func()) (*clientPorts, error) {
	var secure *tls.Config
	var err error
	if cfg.ClientTLS.Cert != "" {
		if secure, err = pki.ServerConfig(cfg.ClientTLS.Cert, cfg.ClientTLS.Key); err != nil {
			return nil, err
		}
	}
	budget, measures := limits.New(cfg.Limits), metrics.New(core)
	measures.Stages = &core.stages
	measures.Certificates = func() map[string]time.Time { return pki.Expiries(cfg) }
	budget.CapConnections(room.Clients, room.Visitors)
	budget.YieldReadsTo(core.intake.Read)
	var served service.Service = core
	if cfg.Drill {
		served = drill{core}
	}
	ports := &clientPorts{}
	start := func(address string, newFrontEnd func() frontEnd) {
		var listener net.Listener
		if err != nil || address == "" {
			return
		} else if listener, err = net.Listen("tcp", address); err != nil {
			return
		}
		f := newFrontEnd()
		ports.frontEnds = append(ports.frontEnds, f)
		ports.serving.Go(func() error {
			defer stopped()
			return f.Serve(listener)
		})
	}
	start(cfg.Listen.HTTP, func() frontEnd {
		return httpapi.New(served, httpapi.Options{
			Budget: budget, Metrics: measures, Page: statuspage.Files, TLS: secure, AwaitTurn: core.intake.Enter, Cores: core.intake, Log: log,
		})
	})
	start(cfg.Listen.GRPC, func() frontEnd {
		return grpcapi.New(served, grpcapi.Options{Budget: budget, Metrics: measures, TLS: secure, Log: log})
	})
	if !cfg.Drill { // which gives no leases
		start(cfg.Listen.Kafka, func() frontEnd { return kafka.New(core, kafka.Options{Budget: budget, TLS: secure, Log: log}) })
	}
	if err != nil {
		return nil, errors.Join(err, ports.close())
	}
	return ports, nil
}

func (p *clientPorts) close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeWait)
	defer cancel()
	for _, f := range p.frontEnds {
		_ = f.Shutdown(ctx) // every write has been answered, and a reader that is cut off resumes elsewhere
	}
	return p.serving.Wait()
}
