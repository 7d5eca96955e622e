package load

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/protofields"
)

// Generated messages would cost more than all the rest of an attempt, so requests and answers
// are written and read here. These are the field numbers in weirpb.
const (
	requestTag, requestWrites, requestSequence, requestOffset, requestEpoch = 1, 2, 3, 4, 5

	writeGateway, writeID, writePayload, writeSignature = 1, 2, 3, 4
	writeWaiting, writeOldest, writeSource, writeTime   = 6, 7, 8, 9

	responseTag, responseResults = 1, 2

	resultOutcome, resultPosition, resultDuplicate, resultReason          = 1, 2, 3, 4
	resultRetryAfter, resultPace, resultField, resultMessage, resultScope = 5, 6, 7, 8, 15
)

// RawCodec passes messages as their bytes, in a *[]byte. It reuses the room of one that it receives into.
type RawCodec struct{}

// Name implements encoding.CodecV2.
func (RawCodec) Name() string { return proto.Name }

// Marshal takes the bytes over. It also takes a generated message.
func (RawCodec) Marshal(message any) (mem.BufferSlice, error) {
	if raw, ok := message.(*[]byte); ok {
		return mem.BufferSlice{mem.NewBuffer(raw, &messages)}, nil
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

var messages bufferPool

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

func appendNumber(dst []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(append(dst, byte(protowire.EncodeTag(field, protowire.VarintType))), value)
}

func appendBytes[T string | []byte](dst []byte, field protowire.Number, value T) []byte {
	return append(protowire.AppendVarint(append(dst, byte(protowire.EncodeTag(field, protowire.BytesType))), uint64(len(value))), value...)
}

// encoder turns requests into messages.
type encoder struct {
	signer signer
	write  []byte
}

// encode signs a request, and returns a WriteRequest or an OrderedWriteRequest for RawCodec.
func (e *encoder) encode(r *request, tag uint64) *[]byte {
	const framingBytes = 128 // around a payload and a group's name
	message := messages.Get(len(r.writes) * (int(r.group.MeanPayloadBytes()) + len(r.group.Name) + framingBytes))
	dst := appendNumber((*message)[:0], requestTag, tag)
	for i := range r.writes {
		e.write = appendWriteMessage(e.write[:0], e.signer.sign(r, i))
		dst = appendBytes(dst, requestWrites, e.write)
	}
	if r.ordered() {
		dst = appendBytes(dst, requestSequence, r.link.Sequence[:])
		dst = appendNumber(appendNumber(dst, requestOffset, uint64(r.link.Offset)), requestEpoch, r.link.Epoch)
	}
	*message = dst
	return message
}

func appendWriteMessage(dst []byte, w *api.Write) []byte {
	dst = appendBytes(appendBytes(dst, writeGateway, w.Gateway), writeID, w.ID[:])
	dst = appendBytes(appendBytes(dst, writePayload, w.Payload), writeSignature, w.Signature)
	if report := &w.Outbox; report.Given {
		dst = appendNumber(appendNumber(dst, writeWaiting, uint64(report.Waiting)), writeOldest, uint64(report.OldestMS))
		dst = appendNumber(dst, writeTime, uint64(report.TimeUS))
		if report.Source != 0 {
			dst = appendNumber(dst, writeSource, uint64(report.Source))
		}
	}
	return dst
}

// decoder turns WriteResponses into results.
type decoder struct {
	message []byte
	results results
	last    texts
}

// decode reads the message. The results are valid until the next call, and nil if it is broken.
func (d *decoder) decode() (tag uint64, _ results) {
	d.results = d.results[:0]
	var previous []byte
	f := protofields.Scanner{Rest: d.message}
	for f.Next() {
		switch {
		case f.IsVarint(responseTag):
			tag = f.Varint
		case !f.IsBytes(responseResults):
		case len(d.results) > 0 && bytes.Equal(f.Bytes, previous):
			d.results = append(d.results, d.results[len(d.results)-1])
		default:
			d.results, previous = append(d.results, api.Result{Outcome: api.Unknown}), f.Bytes
			if !d.decodeResult(f.Bytes, &d.results[len(d.results)-1]) {
				return tag, nil
			}
		}
	}
	if f.Broken {
		return tag, nil
	}
	return tag, d.results
}

func (d *decoder) decodeResult(message []byte, r *api.Result) bool {
	const paceTag = resultPace<<3 | byte(protowire.Fixed64Type)
	f := protofields.Scanner{Rest: message}
	for field := f.Rest; f.Next(); field = f.Rest {
		switch {
		case f.IsVarint(resultOutcome):
			r.Outcome = weirpb.Outcome(f.Varint).API()
		case f.IsVarint(resultPosition):
			r.Position = f.Varint
		case f.IsVarint(resultDuplicate):
			r.Duplicate = f.Varint != 0
		case f.IsVarint(resultRetryAfter):
			r.RetryAfterMS = int64(f.Varint)
		case field[0] == paceTag:
			pace, _ := protowire.ConsumeFixed64(field[1:])
			r.Pace = math.Float64frombits(pace)
		case f.IsBytes(resultReason):
			r.Reason = api.Reason(reuse(&d.last.reason, f.Bytes))
		case f.IsBytes(resultScope):
			r.Scope = api.Scope(reuse(&d.last.scope, f.Bytes))
		case f.IsBytes(resultField):
			r.Field = reuse(&d.last.field, f.Bytes)
		case f.IsBytes(resultMessage):
			r.Message = reuse(&d.last.message, f.Bytes)
		}
	}
	return !f.Broken
}
