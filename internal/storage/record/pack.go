package record

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// Draft is a batch that has no place in the log yet.
type Draft struct {
	data  []byte
	count uint32
}

// Pack makes a batch of one or more encoded records, in the best format that a log
// at the level may hold. It is the costly part of making an entry, and any goroutine
// may do it.
func Pack(level Level, records [][]byte, effort Effort) (Draft, error) {
	recordBytes := 0
	for _, encoded := range records {
		recordBytes += len(encoded)
	}
	if len(records) == 0 || recordBytes > MaxBatchBytes {
		return Draft{}, fmt.Errorf("a batch cannot hold %d records of %d bytes in all", len(records), recordBytes)
	}
	if level < Level2 {
		data := append(make([]byte, 0, RowsHeaderBytes+recordBytes), tagRows)[:RowsHeaderBytes]
		for _, encoded := range records {
			data = append(data, encoded...)
		}
		return Draft{data, uint32(len(records))}, nil
	}
	p := packers.Get().(*packer)
	defer packers.Put(p)
	data, err := p.pack(level, records, effort)
	return Draft{data, uint32(len(records))}, err
}

// Place gives the batch its first position and its date, and returns the entry's data.
// A batch of Level1 has no room for a date.
func (d Draft) Place(first uint64, date Date) []byte {
	binary.LittleEndian.PutUint64(d.data[firstAt:], first)
	binary.LittleEndian.PutUint32(d.data[countAt:], d.count)
	if d.data[0] == tagPacked {
		binary.LittleEndian.PutUint64(d.data[dateAt:], uint64(date.UnixMilli))
		if date.Known {
			d.data[flagsAt] |= flagDated
		}
	}
	return d.data
}

// packer is the scratch space of one Pack.
type packer struct {
	fields          [headFields][]uint64
	front, payloads []byte // front is all that comes before the payloads
	compressor      compressor
}

var packers = sync.Pool{New: func() any { return &packer{} }}

func (p *packer) pack(level Level, records [][]byte, effort Effort) ([]byte, error) {
	p.front, p.payloads = append(p.front[:0], make([]byte, packedHeaderBytes)...), p.payloads[:0]
	for field := range p.fields {
		p.fields[field] = slices.Grow(p.fields[field][:0], len(records))[:len(records)]
	}
	var r Record
	var voids []uint64 // nil unless there is one
	recordBytes := 0
	for i, encoded := range records {
		if rest, err := r.Cut(encoded); err != nil || len(rest) > 0 || r.Void && level < Level4 {
			return nil, ErrMalformed
		}
		if r.Void {
			if voids == nil {
				voids = make([]uint64, len(records))
			}
			voids[i] = 1
		}
		for field, value := range fieldsOf(&r) {
			p.fields[field][i] = value
		}
		p.front, p.payloads = append(p.front, r.Signature...), append(p.payloads, r.Payload...)
		recordBytes += r.Size()
	}
	for _, values := range p.fields {
		p.front = appendColumn(p.front, values)
	}
	p.front[0] = tagPacked
	binary.LittleEndian.PutUint32(p.front[recordBytesAt:], uint32(recordBytes))

	stored, flags := p.compressor.compress(level, p.payloads, p.fields[fieldPayloadBytes], effort)
	if voids != nil {
		p.front, flags = appendColumn(p.front, voids), flags|flagVoids
	}
	p.front[flagsAt] = flags
	return slices.Concat(p.front, stored), nil
}
