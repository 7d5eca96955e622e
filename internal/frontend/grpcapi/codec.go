package grpcapi

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/weirlog/weir/internal/frontend/limits"
)

// maxQueryBytes bounds every request that is not a write or a check-in, as those are held
// for the whole call and charged to no quota.
const maxQueryBytes = 4 << 10

// codec is the protobuf codec, except that it passes two types through: it
// sends a mem.BufferSlice as it is, and receives into a *rawMessage undecoded.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(proto.Name)} }

// rawMessage holds a buffer to be given to limits.PutBuffer.
type rawMessage struct{ bytes *[]byte }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	if encoded, ok := v.(mem.BufferSlice); ok {
		return encoded, nil
	}
	return c.CodecV2.Marshal(v)
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	raw, ok := v.(*rawMessage)
	if !ok {
		if data.Len() > maxQueryBytes {
			return fmt.Errorf("only a WriteRequest may be over %d bytes", maxQueryBytes)
		}
		return c.CodecV2.Unmarshal(data, v)
	}
	raw.bytes = limits.GetBuffer(data.Len())
	*raw.bytes = (*raw.bytes)[:data.Len()]
	data.CopyTo(*raw.bytes)
	return nil
}
