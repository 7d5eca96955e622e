package server

import (
	"context"

	"github.com/weirlog/weir/internal/protocol/state"
)

func (v *validator) OldestServed() (uint64, error) {
	if v.readsArchive() {
		return state.OldestKept(v.node.State.Cluster()), nil
	}
	return v.First(), nil
}

func (v *validator) KafkaPorts(ctx context.Context) (map[string]string, error) {
	ports, ok := ask(ctx, v.loop, func(answer func(map[string]string)) { answer(v.node.KafkaPorts()) })
	if !ok {
		return nil, errStopping
	}
	return ports, nil
}
