package bench

import (
	"context"
	"errors"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// source visits records from a position until visit returns false, which is no error.
// A record is valid only during its visit. Each failure is followed by the next turn.
type source func(ctx context.Context, turn int, from uint64, visit func([]api.Record) bool) error

// oneValidator is the source that asks the validator whose turn it is.
func (r *readers) oneValidator(ctx context.Context, turn int, from uint64, visit func([]api.Record) bool) error {
	return r.site.validators.at(turn).tail(ctx, from, r.site.info.Epoch, r.readsOnlyIDs(), visit)
}

// readsOnlyIDs is true of a part with no reader of its own. Other parts vouch for the bytes.
func (r *run) readsOnlyIDs() bool {
	part, s := r.site.part, r.scenario
	return s.Interface == scenario.GRPC && part.Index > 0 && part.Share(s.Readers)+part.Share(s.ReplayReaders) == 0
}

func (r *run) tailsByClient() bool {
	return r.scenario.Interface == scenario.GRPC && len(r.scenario.Cluster.Regions) > 0 && !r.readsOnlyIDs()
}

// goClient is the source that leaves the choice of validators to package client, as a user's reader does.
// A local cluster's distances lie only between validators, so there it is told of one region alone.
func (r *readers) goClient(ctx context.Context, turn int, from uint64, visit func([]api.Record) bool) (err error) {
	all, regions := slices.DeleteFunc(slices.Clone(r.site.validators.all()), func(v *validator) bool { return slices.Contains(r.site.replicas, v) }), r.scenario.Cluster.Regions
	var addresses []string
	for i, v := range all {
		if r.Remote != nil || regions.Of(i) == regions.Of(turn%len(all)) {
			addresses = append(addresses, v.grpc.Address)
		}
	}
	cfg := client.Config{LogID: r.site.info.LogID, OnFailure: func(err error) {
		if errors.Is(err, client.ErrGap) { // which the client would get past at another validator
			r.violations.Add(check.Gap, "%v", err)
		}
	}}
	if security := all[0].grpc.TLS; security != nil {
		cfg.Transports, err = grpctransport.Dial(addresses, security, r.site.token)
	} else {
		cfg.Transports, err = grpctransport.DialPlain(addresses, r.site.token)
	}
	if err != nil {
		return err
	}
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	for page, err := range c.Follow(ctx, client.Query{From: from, Epoch: r.site.info.Epoch}) {
		if err != nil {
			cfg.OnFailure(err)
			return err
		}
		if !visit(page.Records) {
			break
		}
	}
	return nil
}
