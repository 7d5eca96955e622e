package record

import (
	"encoding/binary"
	"math"

	"github.com/weirlog/weir/api"
)

// A packed batch, which needs Level2, stores its records field by field:
//
//	3 | first position (8) | count (4) | date (8) | flags (1) | record bytes (4)
//	| with flagBundles, the list in bundle.go | signatures (64 each)
//	| a column for each of headFields | with flagVoids, a column of 1 for each void | payloads
//
// Only the payloads are ever compressed. So a validator applies a batch, and a
// reader finds a gateway's records in it, without decompressing anything, and a
// signature is at an offset that the position and the list give.
const (
	dateAt, flagsAt, recordBytesAt = RowsHeaderBytes, dateAt + 8, flagsAt + 1
	packedHeaderBytes              = recordBytesAt + 4

	flagDated      = 1
	flagCompressed = 2
	flagSplit      = 4 // only with flagCompressed
	flagVoids      = 8
	flagBundles    = 16

	// MaxBatchBytes bounds a packed batch's record bytes, and so the memory that
	// unpacking any entry can take.
	MaxBatchBytes = 1 << 20
)

// The fields of a head. An ID is cut where UUIDs and ULIDs change their nature:
// after the 48 bits of a time, and before the bits of a UUID's version and variant.
// So what a batch's IDs have in common is stored once, and other IDs lose nothing.
const (
	fieldGateway = iota
	fieldKeyVersion
	fieldPayloadBytes
	fieldIDBytes0To5
	fieldIDBytes6To7
	fieldIDBytes8To11
	fieldIDBytes12To15
	headFields
)

var fieldLimits = [headFields]uint64{
	math.MaxUint32, math.MaxUint32, api.MaxPayloadBytes, 1<<48 - 1, math.MaxUint16, math.MaxUint32, math.MaxUint32,
}

func fieldsOf(r *Record) [headFields]uint64 {
	high, low := binary.BigEndian.Uint64(r.ID[:]), binary.BigEndian.Uint64(r.ID[8:])
	return [headFields]uint64{
		uint64(r.Gateway), uint64(r.KeyVersion), uint64(len(r.Payload)),
		high >> 16, high & math.MaxUint16, low >> 32, low & math.MaxUint32,
	}
}

func describePacked(data []byte) (Description, error) {
	if len(data) < packedHeaderBytes {
		return Description{}, ErrMalformed
	}
	d, err := describeRows(data)
	switch data[flagsAt] &^ (flagDated | flagVoids | flagBundles) {
	case 0, flagCompressed:
		d.Level = Level2
	case flagCompressed | flagSplit:
		d.Level = Level3
	default:
		return Description{}, ErrUnknownKind
	}
	if data[flagsAt]&flagVoids != 0 {
		d.Level = Level4
	}
	if data[flagsAt]&flagBundles != 0 {
		d.Level = Level6
	}
	d.Date = Date{UnixMilli: int64(binary.LittleEndian.Uint64(data[dateAt:])), Known: data[flagsAt]&flagDated != 0}
	recordBytes := binary.LittleEndian.Uint32(data[recordBytesAt:])
	if d.RecordBytes = int(recordBytes); recordBytes > MaxBatchBytes {
		return Description{}, ErrMalformed
	}
	return d, err
}

func (b *Batch) readPacked() error {
	parts, err := layoutOf(b.data)
	if err != nil || parts.columnsAt > len(b.data) {
		return ErrMalformed
	}
	var columns [headFields]columnReader
	rest := b.data[parts.columnsAt:]
	for i := range columns {
		if rest, err = columns[i].cut(rest, b.Count, parts.bundles); err != nil {
			return err
		}
	}
	if b.data[flagsAt]&flagVoids != 0 {
		if rest, err = b.readVoids(rest); err != nil {
			return err
		}
	}
	payloadBytes, err := b.readHeads(&columns)
	if b.bundles = parts.bundles; err == nil {
		err = parts.placeSignatures(b.Heads)
	}
	switch {
	case err != nil:
		return err
	case b.data[flagsAt]&flagCompressed != 0:
		b.compressed = &compressedPayloads{data: rest, flags: b.data[flagsAt], size: payloadBytes}
	case len(rest) != payloadBytes:
		return ErrMalformed
	default:
		b.payloads = rest
	}
	return nil
}

func (b *Batch) readVoids(data []byte) (rest []byte, err error) {
	var voids column
	if rest, err = voids.cut(data, b.Count); err != nil {
		return nil, err
	}
	var value [1]uint64
	for i := range b.Heads {
		if voids.read(value[:], i) > 1 {
			return nil, ErrMalformed
		}
		b.Heads[i].Void = value[0] == 1
	}
	return rest, nil
}

// readHeads decodes the columns a few rows at a time, which keeps them on the stack.
func (b *Batch) readHeads(columns *[headFields]columnReader) (payloadBytes int, err error) {
	const rows = 64
	var values [headFields][rows]uint64
	recordBytes := 0
	for first := 0; first < len(b.Heads); first += rows {
		heads := b.Heads[first:min(first+rows, len(b.Heads))]
		for field := range columns {
			if columns[field].read(values[field][:len(heads)]) > fieldLimits[field] {
				return 0, ErrMalformed
			}
		}
		for i := range heads {
			h := &heads[i]
			h.Gateway, h.KeyVersion = uint32(values[fieldGateway][i]), uint32(values[fieldKeyVersion][i])
			binary.BigEndian.PutUint64(h.ID[:], values[fieldIDBytes0To5][i]<<16|values[fieldIDBytes6To7][i])
			binary.BigEndian.PutUint64(h.ID[8:], values[fieldIDBytes8To11][i]<<32|values[fieldIDBytes12To15][i])
			if h.PayloadBytes = uint32(values[fieldPayloadBytes][i]); h.Void && h.PayloadBytes > 0 {
				return 0, ErrMalformed
			}
			h.payloadAt = uint32(payloadBytes)
			payloadBytes, recordBytes = payloadBytes+int(h.PayloadBytes), recordBytes+h.Size()
		}
	}
	if recordBytes != b.RecordBytes {
		return 0, ErrMalformed
	}
	return payloadBytes, nil
}
