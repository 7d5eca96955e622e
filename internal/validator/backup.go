package validator

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/network/wire"
)

func (v *Service) Fetch(ctx context.Context, encoded []byte) ([]byte, error) {
	if err := v.gate.AwaitReadable(ctx); err != nil {
		return nil, err
	}
	var request wire.Fetch
	if err := proto.Unmarshal(encoded, &request); err != nil {
		return nil, api.Errorf(api.Malformed, "this is no request of a backup: %v", err)
	}
	if request.Piece == wire.Fetch_CHECKPOINT {
		// A backup holds all that was acknowledged before it began.
		if err := v.Await(ctx, 0); err != nil {
			return nil, err
		}
	}
	position := ^uint64(0) // the state is never old
	if request.Piece == wire.Fetch_ENTRIES || request.Piece == wire.Fetch_IDS {
		position = v.PositionAt(request.At)
		_ = v.AwaitDisk(ctx, position) // retention may wait for the backup, so it is slowed and never refused
	}
	fetched, ok := call.Ask(ctx, v.gate.Loop, func(answer func(*wire.Fetched)) { v.node.Serve(&request, answer) })
	if !ok {
		return nil, errStopping
	}
	v.Sent(position, proto.Size(fetched))
	return proto.Marshal(fetched)
}
