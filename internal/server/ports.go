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
	"github.com/weirlog/weir/internal/server/cpu"
	"github.com/weirlog/weir/internal/validator"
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

// front is what the client ports share.
type front struct {
	core    *validator.Service
	machine Machine
	intake  *cpu.Intake
	stages  *metrics.Stages
	room    limits.Descriptors
}

// open calls stopped if a front end stops serving.
func (f front) open(cfg *config.Validator, log *slog.Logger, stopped func()) (*clientPorts, error) {
	core := f.core
	var secure *tls.Config
	var err error
	if cfg.ClientTLS.Cert != "" {
		if secure, err = pki.ServerConfig(cfg.ClientTLS.Cert, cfg.ClientTLS.Key); err != nil {
			return nil, err
		}
	}
	budget, measures := limits.New(cfg.Limits), metrics.New(core)
	measures.Stages = f.stages
	measures.Certificates = func() map[string]time.Time { return pki.Expiries(cfg) }
	budget.CapConnections(f.room.Clients, f.room.Visitors)
	budget.YieldReadsTo(f.intake.Read)
	var served service.Service = core
	if cfg.Drill {
		served = drill{core}
	}
	ports := &clientPorts{}
	start := func(address string, newFrontEnd func() frontEnd) {
		var listener net.Listener
		if err != nil || address == "" {
			return
		} else if listener, err = f.machine.listen(address); err != nil {
			return
		}
		port := newFrontEnd()
		ports.frontEnds = append(ports.frontEnds, port)
		ports.serving.Go(func() error {
			defer stopped()
			return port.Serve(listener)
		})
	}
	start(cfg.Listen.HTTP, func() frontEnd {
		return httpapi.New(served, httpapi.Options{
			Budget: budget, Metrics: measures, Page: statuspage.Files, TLS: secure, AwaitTurn: f.intake.Enter, Cores: f.intake, Log: log,
			NoSockets: f.machine.Network != nil,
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
