package writepb

import (
	"math/bits"
	"slices"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// RawCodec passes messages as their bytes, in a *[]byte. It reuses the room of one that it receives into.
type RawCodec struct{}

// Name implements encoding.CodecV2.
func (RawCodec) Name() string { return proto.Name }

// Marshal takes the bytes over. It also takes a generated message.
func (RawCodec) Marshal(message any) (mem.BufferSlice, error) {
	if raw, ok := message.(*[]byte); ok {
		return mem.BufferSlice{mem.NewBuffer(raw, &Messages)}, nil
	}
	return encoding.GetCodecV2(proto.Name).Marshal(message)
}

// Unmarshal implements encoding.CodecV2.
func (RawCodec) Unmarshal(data mem.BufferSlice, into any) error {
	message := into.(*[]byte)
	*message = slices.Grow((*message)[:0], data.Len())[:data.Len()]
	data.CopyTo(*message)
	return nil
}

// bufferPool holds buffers by the power of two that they have room for. Unlike gRPC's own, it does not clear them.
type bufferPool [bits.UintSize]sync.Pool

// Messages has the buffers in which to encode for RawCodec, which gives them back once they are sent.
var Messages bufferPool

// Get implements mem.BufferPool.
func (p *bufferPool) Get(length int) *[]byte {
	const smallest = 2 << 10 // gRPC gives no smaller one back
	class := bits.Len(uint(max(length, smallest) - 1))
	buffer, ok := p[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<class))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// Put implements mem.BufferPool.
func (p *bufferPool) Put(buffer *[]byte) { p[bits.Len(uint(cap(*buffer)))-1].Put(buffer) }
