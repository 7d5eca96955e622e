package server

import (
	"context"

	"github.com/weirlog/weir/internal/storage/record"
)

// body gets the records of a placed batch for a reader, from a holder if need be.
func (l *loop) body(ref record.BodyRef) ([]byte, error) {
	if data, err := l.node.LocalBody(ref.BodyID); err == nil {
		return data, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), readWait)
	defer cancel()
	if data, _ := ask(ctx, l, func(answer func([]byte)) { l.node.FetchBody(ref, answer) }); data != nil {
		return data, nil
	}
	return nil, record.ErrNoBody
}
