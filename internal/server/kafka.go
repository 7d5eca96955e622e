package server

import (
	"context"

	"github.com/weirlog/weir/internal/protocol/state"
)

func (v *validator) OldestServed() (uint64, error) {
	return state.OldestServed(v.node.State.Cluster(), v.archiveServed())
}

func (v *validator) MayWork(ctx context.Context, token, consumer string) error {
	if err := v.Await(ctx, 0); err != nil {
		return err
	}
	return state.MayWork(v.node.State.TokenOf(token), v.node.State.Consumers().Named(consumer))
}

func (v *validator) KafkaPorts(ctx context.Context) (map[string]string, error) {
	ports, ok := ask(ctx, v.loop, func(answer func(map[string]string)) { answer(v.node.KafkaPorts()) })
	if !ok {
		return nil, errStopping
	}
	return ports, nil
}
