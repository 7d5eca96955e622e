package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// addReplicas follows the choice of routes, so that they get no writes. They are numbered after the validators.
func (r *run) addReplicas(ctx context.Context) error {
	s, want := r.site, r.scenario.Cluster.Replicas
	voters := len(s.validators.all())
	for n := 0; n < want && s.local != nil; n++ {
		i, err := s.local.AddValidator(ctx, true)
		if err == nil {
			err = s.local.WaitReady(ctx, i)
		}
		if err == nil {
			err = r.watch(i)
		}
		if err != nil {
			return fmt.Errorf("add a replica: %w", err)
		}
	}
	if want > 0 && s.local == nil {
		if err := r.findReplicas(ctx, want); err != nil {
			return err
		}
	}
	s.replicas = s.validators.all()[voters:]
	return nil
}

// findReplicas asks a cluster that runs elsewhere, whose profile lists only the voters.
func (r *run) findReplicas(ctx context.Context, want int) error {
	var listed api.Members
	turn, first := 0, r.site.validators.at(0)
	if !await(ctx, stragglerWait, func() bool {
		turn++
		return r.site.validators.at(turn).get(ctx, api.PathMembers, &listed) == nil && len(listed.Replicas) >= want
	}) {
		return fmt.Errorf("the scenario has %d replicas, and the cluster lists %d in reach", want, len(listed.Replicas))
	}
	slices.SortFunc(listed.Replicas, func(a, b api.Member) int { return strings.Compare(a.Name, b.Name) })
	scheme, _, _ := strings.Cut(first.URL, ":")
	for _, m := range listed.Replicas[:want] {
		if r.scenario.Interface != scenario.GRPC {
			m.GRPC = ""
		}
		if err := r.site.validators.add(scheme+"://"+m.HTTP, m.GRPC, r.Remote.Config.TLS, r.site.token); err != nil {
			return err
		}
	}
	return nil
}

// noteReplicas says what each local one has cost.
func (r *run) noteReplicas() {
	for i := 0; i < len(r.site.replicas) && r.site.local != nil; i++ {
		usage := r.site.local.Usage(r.scenario.Cluster.Validators + i)
		r.note("replica %d took %.1f s of CPU, and at most %d MiB", i+1, usage.CPU.Seconds(), usage.PeakRSSBytes/mebibyte)
	}
}
