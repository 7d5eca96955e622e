package server

import (
	"context"

	"github.com/weirlog/weir/internal/protocol/state"
)

// OldestServed goes by this validator's own key, since Kafka's clients are sent to those that have one, if any does.
func (v *validator) OldestServed() (uint64, error) {
	return state.OldestServed(v.node.State.Cluster(), v.readsArchive())
}

func (v *validator) WouldStart(consumer string, shards uint32) (uint64, error) {
	return v.node.State.WouldStart(consumer, shards, v.readsArchive())
}

func (v *validator) MayWork(token, consumer string) error {
	return state.MayWork(v.node.State.TokenOf(token), v.node.State.Consumers().Named(consumer))
}

func (v *validator) KafkaPorts(ctx context.Context) (map[string]string, error) {
	ports, ok := ask(ctx, v.loop, func(answer func(map[string]string)) { answer(v.node.KafkaPorts()) })
	if !ok {
		return nil, errStopping
	}
	return ports, nil
}
