package kafka

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"strconv"

	"github.com/segmentio/asm/base64"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

// Places in a batch. Its length counts from lengthFrom, and its checksum covers all that follows that field.
const lengthFrom, checksumAt, recordsAt = 12, 17, 61

// recordOverhead is more than a record takes besides its payload, even with a batch of its own.
const recordOverhead = recordsAt + api.MaxNameBytes + 400

// noTime is the protocol's timestamp for a record that has none.
const noTime = -1

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// batcher encodes records in version 2 of Kafka's batches. It allocates nothing for a record, unlike kmsg.Record.
type batcher struct {
	numbering numbering
	// open is the header of the batch that starts at openAt, if that has any records.
	open   kmsg.RecordBatch
	openAt int
	// last is the offset of the last record encoded.
	last    int64
	scratch []byte
}

// add is a feed.Request's Encode. It passes over a void, whose empty value a sink would take for a deletion.
func (b *batcher) add(piece []byte, r *api.Record) []byte {
	if r.Void {
		return piece
	}
	offset, time := b.numbering.offset(r.Position), int64(noTime)
	if !r.Time.IsZero() {
		time = r.Time.UnixMilli()
	}
	// Times are differences from the batch's first, so records that have none need a batch of their own.
	if offset-b.open.FirstOffset > math.MaxInt32 || (time == noTime) != (b.open.FirstTimestamp == noTime) {
		b.seal(piece)
	}
	if b.open.NumRecords == 0 {
		b.openAt, piece = len(piece), append(piece, make([]byte, recordsAt)...)
		b.open = kmsg.RecordBatch{
			FirstOffset: offset, FirstTimestamp: time, MaxTimestamp: time,
			Magic: 2, PartitionLeaderEpoch: -1, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
		}
	}
	b.last, b.open.LastOffsetDelta, b.open.MaxTimestamp = offset, int32(offset-b.open.FirstOffset), max(b.open.MaxTimestamp, time)
	b.open.NumRecords++

	// The record's length comes first, so all but its value is laid out beforehand.
	rest := append(b.scratch[:0], 0) // no attributes
	rest = binary.AppendVarint(binary.AppendVarint(rest, time-b.open.FirstTimestamp), offset-b.open.FirstOffset)
	rest = binary.AppendVarint(appendSized(rest, r.Gateway), int64(len(r.Payload)))
	valueAt := len(rest)
	b.scratch = appendHeaders(rest, r, b.numbering.epochOf(r.Position).epoch)

	piece = binary.AppendVarint(piece, int64(len(b.scratch)+len(r.Payload)))
	return append(append(append(piece, b.scratch[:valueAt]...), r.Payload...), b.scratch[valueAt:]...)
}

// seal completes the batch at the end of a piece, unless the feed has taken its records back.
func (b *batcher) seal(piece []byte) {
	if b.open.NumRecords > 0 && len(piece) > b.openAt {
		putHeader(piece[b.openAt:], &b.open)
	}
	b.open.NumRecords = 0
}

// putHeader fills the room before a batch's records.
func putHeader(batch []byte, header *kmsg.RecordBatch) {
	header.Length = int32(len(batch) - lengthFrom)
	header.AppendTo(batch[:0])
	binary.BigEndian.PutUint32(batch[checksumAt:], crc32.Checksum(batch[checksumAt+4:], castagnoli))
}

// appendHeaders gives each value as the text that it has in JSON.
func appendHeaders(dst []byte, r *api.Record, epoch uint64) []byte {
	const usual, ofBundle = 5, 3
	var text [36]byte
	if r.Bundle.Count == 0 {
		dst = binary.AppendVarint(dst, usual)
	} else {
		dst = binary.AppendVarint(dst, usual+ofBundle)
	}
	dst = appendSized(appendSized(dst, "id"), api.AppendID(text[:0], &r.ID))
	dst = appendSized(appendSized(dst, "position"), strconv.AppendUint(text[:0], r.Position, 10))
	dst = appendSized(appendSized(dst, "epoch"), strconv.AppendUint(text[:0], epoch, 10))
	dst = appendSized(appendSized(dst, "key_version"), strconv.AppendUint(text[:0], uint64(r.KeyVersion), 10))
	dst = appendBase64(appendSized(dst, "signature"), r.Signature)
	if b := &r.Bundle; b.Count > 0 {
		dst = appendSized(appendSized(dst, "bundle_index"), strconv.AppendUint(text[:0], uint64(b.Index), 10))
		dst = appendSized(appendSized(dst, "bundle_count"), strconv.AppendUint(text[:0], uint64(b.Count), 10))
		dst = appendBase64(appendSized(dst, "bundle_seed"), b.Seed[:])
	}
	return dst
}

func appendBase64(dst, value []byte) []byte {
	length := base64.StdEncoding.EncodedLen(len(value))
	dst = append(binary.AppendVarint(dst, int64(length)), make([]byte, length)...)
	base64.StdEncoding.Encode(dst[len(dst)-length:], value)
	return dst
}

func appendSized[T string | []byte](dst []byte, value T) []byte {
	return append(binary.AppendVarint(dst, int64(len(value))), value...)
}
