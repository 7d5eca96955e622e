package server

import (
	"cmp"
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

var errNoBrokerHasKey = api.Errorf(api.Trimmed, "the group's next records are in the archive, and no validator with a Kafka port has its key; "+
	"give one an archive_identity, or give the records up with `weir consumer resume --from POSITION --skip-unread`")

// brokersReadArchive is archiveServed for Kafka's clients, which cannot ask a validator that has no such port.
func (v *validator) brokersReadArchive() bool {
	return v.readsArchive() || v.archiveBegun() && v.othersKeys().HeldByBroker
}

func (v *validator) OldestServed() (uint64, error) {
	if err := v.checkKafkaStartKnown(); err != nil {
		return 0, err
	}
	return state.OldestServed(v.node.State.Cluster(), v.brokersReadArchive())
}

func (v *validator) WouldStart(consumer string, shards uint32) (uint64, error) {
	if err := v.checkKafkaStartKnown(); err != nil {
		return 0, err
	}
	return v.node.State.WouldStart(consumer, shards, v.brokersReadArchive())
}

func (v *validator) CheckBrokersRead(ctx context.Context, consumer string) error {
	cluster, behind := v.node.State.Cluster(), false
	var remarks []*wire.ShardUpdate
	for i, shard := range v.node.State.Consumers().Named(consumer).GetShards() {
		if shard.Position < cluster.Trim.GetPosition() {
			if behind = true; !shard.LackedKey && (shard.Fence == 0 || state.HeldByKafka(cluster, shard)) && cluster.Level() >= record.Level5 {
				remarks = append(remarks, &wire.ShardUpdate{Consumer: consumer, Shard: uint32(i), LackedKey: true})
			}
		}
	}
	if !behind || v.brokersReadArchive() || !v.archiveServed() {
		return nil
	}
	err := v.checkKafkaStartKnown()
	if err == nil && len(remarks) > 0 {
		_, err = v.updateShards(ctx, cluster.Epoch, remarks)
	}
	return cmp.Or(err, error(errNoBrokerHasKey))
}

// checkKafkaStartKnown has a client wait while the oldest record served depends on a silent member.
func (v *validator) checkKafkaStartKnown() error {
	if silent := v.silentOnKey(); silent != "" {
		return hint.Errorf(api.Repairing, hint.CatchUp, "%s has not said whether it has the archive's key, so the oldest record is unknown; start or upgrade it", silent)
	}
	return nil
}

func (v *validator) NoteKafkaReadFailed(ctx context.Context) {
	ask(ctx, v.loop, func(done func(struct{})) {
		v.node.NoteKafkaReadFailed()
		done(struct{}{})
	})
}

func (v *validator) MayWork(token, consumer string) error {
	return state.MayWork(v.node.State.TokenOf(token), v.node.State.Consumers().Named(consumer))
}

func (v *validator) Heed(ctx context.Context, heeds ...api.Heed) error {
	if len(heeds) == 0 {
		return nil
	}
	updates := make([]*wire.ShardUpdate, len(heeds))
	for i, h := range heeds {
		updates[i] = &wire.ShardUpdate{Consumer: h.Consumer, Shard: h.Shard, Move: h.Move, Heeded: uint32(h.Step)}
	}
	_, err := v.updateShards(ctx, v.Info().Epoch, updates)
	return err
}

func (v *validator) KafkaPorts(ctx context.Context) (map[string]node.KafkaPort, error) {
	ports, ok := ask(ctx, v.loop, func(answer func(map[string]node.KafkaPort)) { answer(v.node.KafkaPorts()) })
	if !ok {
		return nil, errStopping
	}
	return ports, nil
}
