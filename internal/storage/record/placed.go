package record

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"
)

// A placed batch exists only in a lab. Its entry names a body, which is a packed batch
// with no position that a majority of the validators has already synced:
//
//	0xf0 | as a packed batch, through record bytes | the body's term (8), serial (8),
//	bytes (4) and checksum (4) | payload digests (8 each) | a column for each of headFields
//
// So applying, replay, ID checks and sealing need no body.
const (
	tagPlaced = 0xf0

	bodyTermAt, bodySerialAt = packedHeaderBytes, bodyTermAt + 8
	bodyBytesAt, bodySumAt   = bodySerialAt + 8, bodyBytesAt + 4
	placedHeaderBytes        = bodySumAt + 4
	digestBytes              = 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrNoBody reports a placed batch whose body cannot be had.
	ErrNoBody = errors.New("no validator in reach has the batch's body")
)

// BodyID names a body for good, since a term has one leader.
type BodyID struct{ Term, Serial uint64 }

// BodyRef is what an entry says of its body.
type BodyRef struct {
	BodyID
	Bytes int
	Sum   uint32
}

// Matches reports whether data is the body.
func (r BodyRef) Matches(data []byte) bool {
	return len(data) == r.Bytes && crc32.Checksum(data, castagnoli) == r.Sum
}

// Split makes a packed draft of the records into a body, and the draft of the entry that names it.
func (d Draft) Split(records [][]byte, digest func(Key, []byte) uint64) (body []byte, entry Draft) {
	data := make([]byte, placedHeaderBytes, placedHeaderBytes+32*len(records))
	copy(data, d.data[:packedHeaderBytes])
	data[0], data[flagsAt] = tagPlaced, 0
	binary.LittleEndian.PutUint32(d.data[countAt:], d.count)
	binary.LittleEndian.PutUint32(data[bodyBytesAt:], uint32(len(d.data)))
	binary.LittleEndian.PutUint32(data[bodySumAt:], crc32.Checksum(d.data, castagnoli))
	var r Record
	for _, encoded := range records {
		_, _ = r.Cut(encoded) // Pack has cut them all
		data = binary.LittleEndian.AppendUint64(data, digest(r.Key, r.Payload))
	}
	columns := d.data[packedHeaderBytes+len(records)*len(r.Signature):]
	rest := columns
	for range headFields {
		rest, _ = new(column).cut(rest, d.count)
	}
	return d.data, Draft{append(data, columns[:len(columns)-len(rest)]...), d.count}
}

// Name says which body the draft of a placed batch stands for.
func (d Draft) Name(id BodyID) {
	binary.LittleEndian.PutUint64(d.data[bodyTermAt:], id.Term)
	binary.LittleEndian.PutUint64(d.data[bodySerialAt:], id.Serial)
}

// placedBody is fetched when a reader first needs it.
type placedBody struct {
	BodyRef
	fetch func(BodyRef) ([]byte, error)

	mu      sync.Mutex
	records Records
}

func (b *Batch) readPlaced() error {
	if len(b.data) < placedHeaderBytes {
		return ErrMalformed
	}
	le := binary.LittleEndian
	b.placed = &placedBody{BodyRef: BodyRef{
		BodyID{le.Uint64(b.data[bodyTermAt:]), le.Uint64(b.data[bodySerialAt:])},
		int(le.Uint32(b.data[bodyBytesAt:])), le.Uint32(b.data[bodySumAt:]),
	}}
	_, rest, err := b.readColumns(placedHeaderBytes + len(b.Heads)*digestBytes)
	if err == nil && len(rest) > 0 {
		return ErrMalformed
	}
	return err
}

// Body says which body holds the records, if the batch is a placed one.
func (b *Batch) Body() (ref BodyRef, placed bool) {
	if b.placed == nil {
		return BodyRef{}, false
	}
	return b.placed.BodyRef, true
}

// FetchWith says where a placed batch gets its body. It must precede any sharing of the batch.
func (b *Batch) FetchWith(fetch func(BodyRef) ([]byte, error)) {
	if b.placed != nil {
		b.placed.fetch = fetch
	}
}

// Digested is the record at a position of a placed batch, with a digest in place of its payload.
func (b *Batch) Digested(position uint64) Record {
	nth := position - b.First
	head := &b.Heads[nth]
	digest := binary.LittleEndian.Uint64(b.data[placedHeaderBytes+nth*digestBytes:])
	return Record{Key: head.Key, KeyVersion: head.KeyVersion, Digest: digest, Digested: true}
}

func (b *Batch) placedRecords() (Records, error) {
	p := b.placed
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.records.batch != nil {
		return p.records, nil
	}
	if p.fetch == nil {
		return Records{}, ErrNoBody
	}
	data, err := p.fetch(p.BodyRef)
	if err != nil {
		return Records{}, err
	}
	if !p.Matches(data) {
		return Records{}, ErrMalformed
	}
	body := &Batch{Description: b.Description, Heads: make([]Head, b.Count), data: data}
	if err := body.readPacked(); err != nil {
		return Records{}, err
	}
	records, err := body.Records()
	if err == nil {
		p.records = records
	}
	return records, err
}
