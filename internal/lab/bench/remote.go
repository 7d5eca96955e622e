package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// Remote is a cluster that is already running, and this machine's share of the load.
type Remote struct {
	// Config lists every validator, and holds an admin token.
	Config client.Config
	// GRPC lists the validators' gRPC ports, in the same order.
	GRPC []string
	// CA is the file that vouches for the validators, for edges.
	CA string
	// Endpoints, if any, are the URLs that take the writes, or in a scenario with edges those that go through them.
	Endpoints []string
	Part      load.Part
	// StartAt is when all parts begin. Zero means as soon as this one is ready.
	StartAt time.Time
}

func (r *run) join(ctx context.Context) error {
	s, cfg := r.site, r.Remote.Config
	overGRPC := r.scenario.Interface == scenario.GRPC
	switch {
	case len(r.scenario.Faults) > 0:
		return errors.New("the scenario has faults, which can be played only on a cluster that the bench starts itself")
	case len(r.scenario.Cluster.Regions) > 0 && r.scenario.Cluster.Validators != len(cfg.Endpoints):
		return fmt.Errorf("the scenario's regions have %d validators, and the profile lists %d; it must list them all, region by region",
			r.scenario.Cluster.Validators, len(cfg.Endpoints))
	case overGRPC && len(r.Remote.GRPC) != len(cfg.Endpoints):
		return errors.New("the scenario uses gRPC, so the profile must list a grpc address for each endpoint")
	}
	for i, url := range cfg.Endpoints {
		var grpcAddress string
		if overGRPC {
			grpcAddress = r.Remote.GRPC[i]
		}
		if err := s.validators.add(url, grpcAddress, cfg.TLS, cfg.Token); err != nil {
			return err
		}
	}
	admin, err := client.New(cfg)
	if err != nil {
		return err
	}
	s.admin = admin
	if s.info, err = admin.Info(ctx); err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	if s.info.LogID == (api.LogID{}) {
		return errors.New("the cluster has no log yet; run `weir found` first")
	}
	status, err := admin.Status(ctx)
	if err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	if s.lab = status.Lab; !s.lab && s.info.Signatures == api.Ed25519 {
		r.note("the log is not a lab, so the gateways kept their keys secret, and signing took many times the CPU")
	}
	s.token, s.part, s.grpc, s.caFile = cfg.Token, r.Remote.Part, r.Remote.GRPC, r.Remote.CA
	s.command = func(ctx context.Context, command api.Command) error { return insist(ctx, admin, command) }
	s.register = func(ctx context.Context, gateways []api.NewGateway) error {
		for chunk := range slices.Chunk(gateways, api.MaxNewGateways) {
			if err := s.command(ctx, api.Command{AddGateways: chunk}); err != nil {
				return err
			}
		}
		if len(gateways) > 0 {
			s.validators.awaitGateway(ctx, gateways[len(gateways)-1].Name)
		}
		return nil
	}
	return nil
}

// checkCertificates fails for a target that no gateway would trust. The load would only count
// its writes as unsent. Other failures may pass, or be what the run is meant to show.
func checkCertificates(ctx context.Context, targets []*validator) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var checks errgroup.Group
	for _, target := range targets {
		checks.Go(func() error {
			if _, err := target.Call(ctx, api.PathInfo, nil, new(api.Info)); errors.As(err, new(*tls.CertificateVerificationError)) {
				return err
			}
			return nil
		})
	}
	return checks.Wait()
}

// awaitGateway gives each validator a little time to learn of a gateway. One may be down on purpose.
func (f *fleet) awaitGateway(ctx context.Context, name string) {
	var waits sync.WaitGroup
	for _, v := range f.all() {
		waits.Go(func() {
			await(ctx, stragglerWait, func() bool { return v.get(ctx, api.PathGateways+"?name="+name, new(api.GatewayPage)) == nil })
		})
	}
	waits.Wait()
}

// insist keeps trying, since all parts register at once and the cluster
// takes only so many commands at a time.
func insist(ctx context.Context, admin *client.Client, command api.Command) (err error) {
	await(ctx, patience, func() bool {
		_, err = admin.Admin(ctx, command)
		return err == nil || cluster.IsFinal(err)
	})
	return err
}
