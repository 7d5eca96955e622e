package server

import "context"

func (v *validator) KafkaPorts(ctx context.Context) (map[string]string, error) {
	ports, ok := ask(ctx, v.loop, func(answer func(map[string]string)) { answer(v.node.KafkaPorts()) })
	if !ok {
		return nil, errStopping
	}
	return ports, nil
}
