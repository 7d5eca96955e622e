package grpcapi

import (
	"math"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/protofields"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// The field numbers of weir.proto. Tests hold this file to the generated code.
const (
	requestTag, requestWrites, requestEpoch = 1, 2, 5
	// An OrderedWriteRequest has these as well.
	orderSequence, orderOffset = 3, 4

	writeGateway, writeID, writePayload, writeSignature, writeKeyVersion      = 1, 2, 3, 4, 5
	writeOutboxWaiting, writeOutboxOldest, writeOutboxSource, writeOutboxTime = 6, 7, 8, 9

	responseTag, responseResults, responseEpoch = 1, 2, 3

	resultOutcome, resultPosition, resultDuplicate, resultReason = 1, 2, 3, 4
	resultRetryAfter, resultPace, resultField, resultMessage     = 5, 6, 7, 8
	resultScope                                                  = 15

	recordPosition, recordGateway, recordID          = 1, 2, 3
	recordKeyVersion, recordPayload, recordSignature = 4, 5, 6
	recordTime                                       = 8

	// A Write, a Result and a Record all have this one.
	fieldVoid = 40

	pageRecords, pageNext, pageLast, pageEpoch = 1, 2, 3, 4
	pageCursor                                 = 15
	pageUndated, pageUndatedUnknown            = 65, 105
)

var errNotProtobuf = api.Errorf(api.Malformed, "the message is not valid protobuf")

// surveyRequest finds a WriteRequest's tag and epoch and counts its writes, which is all
// that a refusal needs.
func surveyRequest(message []byte) (tag, epoch uint64, writes int, err error) {
	f := protofields.Scanner{Rest: message}
	for f.Next() {
		switch {
		case f.IsVarint(requestTag):
			tag = f.Varint
		case f.IsVarint(requestEpoch):
			epoch = f.Varint
		case f.IsBytes(requestWrites):
			if writes++; writes > api.MaxRequestWrites {
				return 0, 0, 0, submit.ErrTooMany
			}
		}
	}
	if f.Broken {
		return 0, 0, 0, errNotProtobuf
	}
	return tag, epoch, writes, nil
}

// parseRequest parses a message that surveyRequest has passed. The writes point
// into it.
func parseRequest(message []byte, writes int) *submit.Batch {
	batch := submit.New(writes)
	for f := (protofields.Scanner{Rest: message}); f.Next(); {
		if f.IsBytes(requestWrites) {
			if cause := parseWrite(f.Bytes, batch.Add()); cause != nil {
				batch.Reject(cause)
			}
		}
	}
	return batch
}

// parseOrder parses an OrderedWriteRequest that surveyRequest has passed.
func parseOrder(message []byte) (order *api.Order, cause *api.Error) {
	order = new(api.Order)
	for f := (protofields.Scanner{Rest: message}); cause == nil && f.Next(); {
		switch {
		case f.IsBytes(orderSequence) && len(f.Bytes) > 0:
			order.Sequence, cause = weirpb.ParseID("sequence", f.Bytes)
		case f.IsVarint(orderOffset):
			order.Offset = uint32(f.Varint)
		case f.IsVarint(requestEpoch):
			order.Epoch = f.Varint
		}
	}
	return order, cause
}

func parseWrite(message []byte, w *api.Write) (cause *api.Error) {
	var id []byte
	f := protofields.Scanner{Rest: message}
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
		case f.IsVarint(writeOutboxWaiting):
			w.Outbox.Given, w.Outbox.Waiting = true, uint32(f.Varint)
		case f.IsVarint(writeOutboxOldest):
			w.Outbox.OldestMS = uint32(f.Varint)
		case f.IsVarint(writeOutboxSource):
			w.Outbox.Source = uint32(f.Varint)
		case f.IsVarint(writeOutboxTime):
			w.Outbox.TimeUS = int64(f.Varint)
		}
	}
	if f.Broken {
		return errNotProtobuf
	}
	w.ID, cause = weirpb.ParseID("id", id)
	return cause
}

// resultBytes is a guess at the length of one encoded result.
const resultBytes = 32

// encodeResponse returns a WriteResponse in a pooled buffer.
func encodeResponse(tag, epoch uint64, results []api.Result) *[]byte {
	buffer := startResponse(tag, epoch, len(results))
	for i := range results {
		*buffer = appendResult(*buffer, &results[i])
	}
	return buffer
}

// encodeRefusal returns a WriteResponse that turns away every write. Only the
// first result has the message, to keep the answer small.
func encodeRefusal(tag, epoch uint64, writes int, cause *api.Error) *[]byte {
	buffer, result := startResponse(tag, epoch, writes), submit.Failure(cause)
	for range writes {
		*buffer = appendResult(*buffer, &result)
		result.Message = ""
	}
	return buffer
}

func startResponse(tag, epoch uint64, results int) *[]byte {
	buffer := limits.GetBuffer(resultBytes * results)
	*buffer = appendVarint(appendVarint(*buffer, responseTag, tag), responseEpoch, epoch)
	return buffer
}

func appendResult(dst []byte, r *api.Result) []byte {
	var scratch [128]byte
	b := appendVarint(scratch[:0], resultOutcome, uint64(weirpb.FromOutcome(r.Outcome)))
	b = appendVarint(b, resultPosition, r.Position)
	b = appendVarint(b, resultDuplicate, protowire.EncodeBool(r.Duplicate))
	b = appendBytes(b, resultReason, r.Reason)
	b = appendVarint(b, resultRetryAfter, uint64(r.RetryAfterMS))
	if r.Pace != 0 {
		b = protowire.AppendFixed64(protowire.AppendTag(b, resultPace, protowire.Fixed64Type), math.Float64bits(r.Pace))
	}
	// One string that is not UTF-8 would make a client discard the whole answer.
	b = appendBytes(b, resultField, strings.ToValidUTF8(r.Field, "?"))
	b = appendBytes(b, resultMessage, strings.ToValidUTF8(r.Message, "?"))
	b = append(appendBytes(b, resultScope, r.Scope), encodeVoid(r.Void)...)
	return protowire.AppendBytes(protowire.AppendTag(dst, responseResults, protowire.BytesType), b)
}

// appendRecord appends a record to a Page.
func appendRecord(dst []byte, r *api.Record) []byte {
	committed := uint64(r.Time.Milliseconds())
	size := sizeVarint(r.Position) + sizeVarint(committed) + sizeBytes(len(r.Gateway)) + sizeBytes(len(r.ID)) +
		sizeVarint(uint64(r.KeyVersion)) + sizeBytes(len(r.Payload)) + sizeBytes(len(r.Signature)) + len(encodeVoid(r.Void))
	dst = protowire.AppendVarint(protowire.AppendTag(dst, pageRecords, protowire.BytesType), uint64(size))
	dst = appendVarint(dst, recordPosition, r.Position)
	dst = appendBytes(dst, recordGateway, r.Gateway)
	dst = appendBytes(dst, recordID, r.ID[:])
	dst = appendVarint(dst, recordKeyVersion, uint64(r.KeyVersion))
	dst = appendBytes(dst, recordPayload, r.Payload)
	dst = appendVarint(appendBytes(dst, recordSignature, r.Signature), recordTime, committed)
	return append(dst, encodeVoid(r.Void)...)
}

var encodedVoid = protowire.AppendVarint(protowire.AppendTag(nil, fieldVoid, protowire.VarintType), 1)

func encodeVoid(void bool) []byte {
	if void {
		return encodedVoid
	}
	return nil
}

func appendPageEnd(dst []byte, next, last, epoch uint64) []byte {
	return appendVarint(appendVarint(appendVarint(dst, pageNext, next), pageLast, last), pageEpoch, epoch)
}

// The functions below leave out a zero value, and take every tag to be one byte.

func appendVarint(dst []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return dst
	}
	return protowire.AppendVarint(append(dst, byte(protowire.EncodeTag(field, protowire.VarintType))), v)
}

func appendBytes[T ~string | []byte](dst []byte, field protowire.Number, v T) []byte {
	if len(v) == 0 {
		return dst
	}
	dst = append(dst, byte(protowire.EncodeTag(field, protowire.BytesType)))
	return append(protowire.AppendVarint(dst, uint64(len(v))), v...)
}

func sizeVarint(v uint64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(v)
}

func sizeBytes(n int) int {
	if n == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(n)
}
