// Package writepb writes and reads the gRPC messages that carry writes and their results. Generated
// code would cost five allocations a write, and this costs none. Tests hold it to the generated code.
package writepb

import (
	"math"

	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	pf "github.com/weirlog/weir/internal/base/protofields"
)

// The field numbers of weir.proto. The three kinds of request share theirs.
const (
	requestTag, requestWrites, requestSequence, requestOffset, requestEpoch, requestOrdered = 1, 2, 3, 4, 5, 6

	requestMoreParts, requestStarts, requestDoubted = 135, 136, 137

	writeGateway, writeID, writePayload, writeSignature, writeKeyVersion      = 1, 2, 3, 4, 5
	writeOutboxWaiting, writeOutboxOldest, writeOutboxSource, writeOutboxTime = 6, 7, 8, 9

	writeOutboxSpelling = 10

	// A Write, a Result and a Record all have this one.
	fieldVoid = 40
)

// ErrNotProtobuf is for a message that cannot be read.
var ErrNotProtobuf = api.Errorf(api.Malformed, "the message is not valid protobuf")

// Head is all of a request but its writes.
type Head struct {
	Tag uint64
	// Order holds the epoch of any request, or zero if it names none. Its other fields count only if the request is Ordered.
	api.Order
	Ordered, MoreParts, Doubted bool
}

// AppendHead begins a StreamedWriteRequest, which also reads as a WriteRequest or an OrderedWriteRequest.
func AppendHead(dst []byte, h Head) []byte {
	dst = pf.AppendVarint(pf.AppendVarint(dst, requestTag, h.Tag), requestEpoch, h.Epoch)
	if h.MoreParts {
		dst = append(protowire.AppendTag(dst, requestMoreParts, protowire.VarintType), 1)
	}
	if h.Doubted {
		dst = append(protowire.AppendTag(dst, requestDoubted, protowire.VarintType), 1)
	}
	if !h.Ordered {
		return dst
	}
	dst = pf.AppendVarint(pf.AppendBytes(dst, requestSequence, h.Sequence[:]), requestOffset, uint64(h.Offset))
	return pf.AppendVarint(dst, requestOrdered, 1)
}

// AppendStarts adds that field to a StreamedWriteRequest.
func AppendStarts(dst, starts []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, requestStarts, protowire.BytesType), starts)
}

// MaxWriteBytes is the most that AppendWrite adds beside the payload, if the name and the signature are well formed.
const MaxWriteBytes = api.MaxNameBytes + api.SignatureBytes + 80 + MaxBundleBytes

// AppendWrite adds a write to a request.
func AppendWrite(dst []byte, w *api.Write) []byte {
	var scratch [48 + MaxBundleBytes]byte
	rest := append(pf.AppendVarint(scratch[:0], writeKeyVersion, uint64(w.KeyVersion)), Void(w.Void)...)
	if report := &w.Outbox; report.Given {
		rest = protowire.AppendVarint(append(rest, writeOutboxWaiting<<3), uint64(report.Waiting)) // even if it is zero
		rest = pf.AppendVarint(pf.AppendVarint(rest, writeOutboxOldest, uint64(report.OldestMS)), writeOutboxSource, uint64(report.Source))
		rest = pf.AppendVarint(rest, writeOutboxTime, uint64(report.TimeUS))
	}
	rest = pf.AppendVarint(rest, writeOutboxSpelling, uint64(w.Outbox.Spelling))
	if w.Bundle.Count > 0 {
		rest = AppendBundle(rest, api.BundlePlace{Bundle: w.Bundle})
	}
	size := pf.SizeBytes(len(w.Gateway)) + pf.SizeBytes(len(w.ID)) + pf.SizeBytes(len(w.Payload)) + pf.SizeBytes(len(w.Signature)) + len(rest)
	dst = pf.AppendBytes(pf.AppendBytes(pf.AppendLength(dst, requestWrites, size), writeGateway, w.Gateway), writeID, w.ID[:])
	return append(pf.AppendBytes(pf.AppendBytes(dst, writePayload, w.Payload), writeSignature, w.Signature), rest...)
}

var void = protowire.AppendVarint(protowire.AppendTag(nil, fieldVoid, protowire.VarintType), 1)

// Void returns that field of a Write, a Result or a Record.
func Void(is bool) []byte {
	if is {
		return void
	}
	return nil
}

// Survey is what a refusal needs to know of a request.
type Survey struct {
	Head
	Writes int
	// Starts points into the message.
	Starts string
	// BadOrder, if set, is why the request cannot be taken as an ordered one.
	BadOrder *api.Error
}

// SurveyRequest reads a request, but only counts its writes.
func SurveyRequest(message []byte) (s Survey, err error) {
	f := pf.Scanner{Rest: message}
	for f.Next() {
		switch {
		case f.IsBytes(requestWrites):
			s.Writes++
		case f.IsVarint(requestTag):
			s.Tag = f.Varint
		case f.IsVarint(requestEpoch):
			s.Epoch = f.Varint
		case f.IsBytes(requestSequence) && len(f.Bytes) > 0:
			s.Sequence, s.BadOrder = weirpb.ParseID("sequence", f.Bytes)
		case f.IsVarint(requestOffset):
			s.Offset = uint32(f.Varint)
		case f.IsVarint(requestOrdered):
			s.Ordered = f.Varint != 0
		case f.IsVarint(requestMoreParts):
			s.MoreParts = f.Varint != 0
		case f.IsBytes(requestStarts):
			s.Starts = unsafe.String(unsafe.SliceData(f.Bytes), len(f.Bytes))
		case f.IsVarint(requestDoubted):
			s.Doubted = f.Varint != 0
		}
	}
	if f.Broken {
		return Survey{}, ErrNotProtobuf
	}
	return s, nil
}

// NextWrite cuts the first write out of a request that SurveyRequest has passed, or out of the rest of one.
func NextWrite(message []byte) (write, rest []byte) {
	if write, rest = pf.CutBytes(message, requestWrites); write != nil {
		return write, rest
	}
	f := pf.Scanner{Rest: message}
	for f.Next() && !f.IsBytes(requestWrites) {
	}
	return f.Bytes, f.Rest
}

// ParseWrite fills in a zero write, which then points into the message.
func ParseWrite(message []byte, w *api.Write) (cause *api.Error) {
	// Every encoder begins with these, in this order. The loop would take them too, more slowly.
	gateway, message := pf.CutBytes(message, writeGateway)
	id, message := pf.CutBytes(message, writeID)
	w.Gateway = unsafe.String(unsafe.SliceData(gateway), len(gateway))
	w.Payload, message = pf.CutBytes(message, writePayload)
	w.Signature, message = pf.CutBytes(message, writeSignature)
	f := pf.Scanner{Rest: message}
	for f.Next() {
		switch {
		case f.IsBytes(writeGateway):
			w.Gateway = unsafe.String(unsafe.SliceData(f.Bytes), len(f.Bytes))
		case f.IsBytes(writeID):
			id = f.Bytes
		case f.IsBytes(writePayload):
			w.Payload = f.Bytes
		case f.IsBytes(writeSignature):
			w.Signature = f.Bytes
		case f.IsVarint(writeKeyVersion):
			w.KeyVersion = uint32(f.Varint)
		case f.IsVarint(fieldVoid):
			w.Void = f.Varint != 0
		case f.IsBytes(fieldBundle):
			if w.Bundle, cause = parseBundleOfWrite(f.Bytes); cause != nil {
				return cause
			}
		case f.IsVarint(writeOutboxWaiting):
			w.Outbox.Given, w.Outbox.Waiting = true, uint32(f.Varint)
		case f.IsVarint(writeOutboxOldest):
			w.Outbox.OldestMS = uint32(f.Varint)
		case f.IsVarint(writeOutboxSource):
			w.Outbox.Source = uint32(f.Varint)
		case f.IsVarint(writeOutboxTime):
			w.Outbox.TimeUS = int64(f.Varint)
		case f.IsVarint(writeOutboxSpelling):
			w.Outbox.Spelling = api.StatedSpelling(min(f.Varint, math.MaxUint8))
		}
	}
	if f.Broken {
		return ErrNotProtobuf
	}
	w.ID, cause = weirpb.ParseID("id", id)
	return cause
}
