package validator

import (
	"cmp"
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/frontend/kafka"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
)

var errNoBrokerHasKey = api.Errorf(api.Trimmed, "the group's next records are in the archive, and no validator with a Kafka port has its key; "+
	"give one an archive_identity, or give the records up with `weir consumer resume --from POSITION --skip-unread`")

// brokersReadArchive is archiveServed for Kafka's clients, which cannot ask a validator that has no such port.
func (v *Service) brokersReadArchive() bool {
	return v.readsArchive() || v.archiveBegun() && v.othersKeys().HeldByBroker
}

func (v *Service) OldestServed() (uint64, error) {
	return state.OldestServed(v.node.State.Cluster(), v.brokersReadArchive())
}

func (v *Service) WouldStart(consumer string, shards uint32) (uint64, error) {
	return v.node.State.WouldStart(consumer, shards, v.brokersReadArchive())
}

func (v *Service) CheckBrokersRead(ctx context.Context, consumer string) error {
	if v.brokersReadArchive() || !v.archiveServed() {
		return nil
	}
	s, err := v.gate.Log(ctx)
	if err != nil {
		return err
	}
	cluster, behind := s.Cluster(), false
	var remarks []*wire.ShardUpdate
	for i, shard := range s.Consumers().Named(consumer).GetShards() {
		if shard.Position < cluster.Trim.GetPosition() {
			if behind = true; !shard.LackedKey && (shard.Fence == 0 || state.HeldByKafka(cluster, shard)) {
				remarks = append(remarks, &wire.ShardUpdate{Consumer: consumer, Shard: uint32(i), LackedKey: true})
			}
		}
	}
	if !behind {
		return nil
	}
	if len(remarks) > 0 {
		_, err = v.updateShards(ctx, s, cluster.Epoch, remarks)
	}
	return cmp.Or(err, error(errNoBrokerHasKey))
}

func (v *Service) NoteKafkaReadFailed(ctx context.Context) {
	call.Do(ctx, v.gate.Loop, v.node.NoteKafkaReadFailed)
}

func (v *Service) MayWork(token, consumer string) error {
	return state.MayWork(v.node.State.TokenOf(token), v.node.State.Consumers().Named(consumer))
}

// adviceAfterMove is empty if no validator in reach has a Kafka port. One that refuses a commit logs the same.
func (v *Service) adviceAfterMove(ctx context.Context, consumer string) string {
	if ports, _ := v.KafkaPorts(ctx); len(ports) == 0 {
		return ""
	}
	s, err := v.gate.State(ctx)
	if err != nil {
		return ""
	}
	var last uint64
	for _, shard := range s.Consumers().Named(consumer).GetShards() {
		last = max(last, state.LastMove(shard))
	}
	return "; " + kafka.AfterMove(last)
}

func (v *Service) KafkaPorts(ctx context.Context) (map[string]node.KafkaPort, error) {
	ports, ok := call.Get(ctx, v.gate.Loop, v.node.KafkaPorts)
	if !ok {
		return nil, errStopping
	}
	return ports, nil
}
