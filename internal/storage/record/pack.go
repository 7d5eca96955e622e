package record

import (
	"bytes"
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

// Pack is a Packer's work for encoded records, of which each slice holds any number end to end.
func Pack(level Level, records [][]byte, effort Effort) (draft Draft, err error) {
	p := NewPacker(level)
	var r Record
	for _, rest := range records {
		for len(rest) > 0 {
			if rest, err = r.Cut(rest); err != nil {
				return Draft{}, err
			}
			p.Add(&r)
		}
	}
	return p.Finish(effort)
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

// Packer makes a batch of one or more records, in the best format that a log at its level
// may hold. It is the costly part of making an entry, and any goroutine may do it.
type Packer struct {
	level              Level
	count, recordBytes int
	fields             [headFields][]uint64
	voids              []uint64 // as far as the last void
	bundler            bundler
	columns            columnWriter
	// front is all that comes before the payloads, but for the list of bundles.
	front, list, payloads []byte
	compressor            compressor
}

var packers = sync.Pool{New: func() any { return &Packer{} }}

// NewPacker returns a Packer that is good until its Finish.
func NewPacker(level Level) *Packer {
	p := packers.Get().(*Packer)
	p.level, p.count, p.recordBytes, p.voids, p.payloads = level, 0, 0, p.voids[:0], p.payloads[:0]
	p.bundler, p.list = bundler{bundles: p.bundler.bundles[:0]}, p.list[:0]
	p.front = append(append(p.front[:0], tagPacked), make([]byte, packedHeaderBytes-1)...)
	if level < Level2 {
		p.front = append(p.front[:0], tagRows)[:RowsHeaderBytes]
	}
	for field := range p.fields {
		p.fields[field] = p.fields[field][:0]
	}
	return p
}

// Add copies the next record.
func (p *Packer) Add(r *Record) {
	if r.Void {
		p.voids = append(p.voidsSoFar(), 1)
	}
	p.bundler.add(p.count, r)
	p.count, p.recordBytes = p.count+1, p.recordBytes+r.Size()
	if p.level < Level2 {
		p.front = r.Append(p.front)
		return
	}
	for field, value := range fieldsOf(r) {
		p.fields[field] = append(p.fields[field], value)
	}
	if r.Bundle.Index == 0 {
		p.front = append(p.front, r.Signature...)
	}
	p.payloads = append(p.payloads, r.Payload...)
}

func (p *Packer) voidsSoFar() []uint64 {
	return append(p.voids, make([]uint64, p.count-len(p.voids))...)
}

// Finish returns the batch.
func (p *Packer) Finish(effort Effort) (Draft, error) {
	defer packers.Put(p)
	switch {
	case p.count == 0 || p.recordBytes > MaxBatchBytes:
		return Draft{}, fmt.Errorf("a batch cannot hold %d records of %d bytes in all", p.count, p.recordBytes)
	case len(p.voids) > 0 && p.level < Level4, len(p.bundler.bundles) > 0 && p.level < Level6:
		return Draft{}, ErrMalformed
	case !p.bundler.whole():
		return Draft{}, errPartOfBundle
	case p.level < Level2:
		return Draft{slices.Clone(p.front), uint32(p.count)}, nil
	}
	return p.packed(effort), nil
}

func (p *Packer) packed(effort Effort) Draft {
	for _, values := range p.fields[:fieldIDBytes8To11] {
		p.front = p.columns.append(p.front, values, p.bundler.bundles)
	}
	for _, values := range p.fields[fieldIDBytes8To11:] { // which are random, so the other form is not worth a try
		p.front = appendColumn(p.front, values)
	}
	binary.LittleEndian.PutUint32(p.front[recordBytesAt:], uint32(p.recordBytes))

	stored, flags := p.compressor.compress(p.level, p.payloads, p.fields[fieldPayloadBytes], effort)
	if len(p.voids) > 0 {
		p.front, flags = appendColumn(p.front, p.voidsSoFar()), flags|flagVoids
	}
	if len(p.bundler.bundles) > 0 {
		p.list, flags = appendBundles(p.list, p.bundler.bundles), flags|flagBundles
	}
	p.front[flagsAt] = flags
	parts := [][]byte{p.front[:packedHeaderBytes], p.list, p.front[packedHeaderBytes:], stored}
	return Draft{bytes.Join(parts, nil), uint32(p.count)} // which, unlike slices.Concat, clears nothing first
}
