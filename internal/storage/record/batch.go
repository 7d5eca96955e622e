package record

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/weirlog/weir/api"
)

// Head is a record without its signature and payload.
type Head struct {
	Key
	KeyVersion   uint32
	PayloadBytes uint32
	Void         bool

	bundle uint16 // among the batch's, from 1
	// These are offsets in the entry's data and in the batch's payloads.
	signatureAt, payloadAt uint32
}

// Size is the record's.
func (h *Head) Size() int { return sizeOf(h.Gateway, h.KeyVersion, h.PayloadBytes, h.Void) }

// Batch is an entry whose heads have all been read and checked. An entry of
// another kind opens as a batch of no records. Any goroutine may use it.
type Batch struct {
	Description
	// Heads[i] is of the record at position First+i. It must not be changed.
	Heads []Head

	data    []byte
	bundles []bundle
	// The payloads are either part of data, or compressed.
	payloads   []byte
	compressed *compressedPayloads
}

// Open reads an entry as far as its heads. The batch shares the entry's data.
func Open[T ~int32](e Entry[T]) (*Batch, error) {
	d, err := Describe(e)
	if err != nil {
		return nil, err
	}
	b := &Batch{Description: d}
	if d.Kind != KindBatch {
		return b, nil
	}
	if int64(d.Count) > int64(d.RecordBytes/fixedBytes) {
		return nil, d.explain(ErrMalformed)
	}
	b.data, b.Heads = e.GetData(), make([]Head, d.Count)
	read := b.readRows
	if e.GetData()[0] == tagPacked {
		read = b.readPacked
	}
	if err := read(); err != nil {
		return nil, d.explain(err)
	}
	return b, nil
}

func (b *Batch) readRows() error {
	b.Heads = b.Heads[:0]
	if b.appendRows(RowsHeaderBytes) != nil || len(b.Heads) != int(b.Count) || b.bundles != nil || slices.ContainsFunc(b.Heads, func(h Head) bool { return h.Void }) {
		return ErrMalformed
	}
	return nil
}

// appendRows reads the heads of the records from an offset of the data to its end.
func (b *Batch) appendRows(from int) (err error) {
	Prefetch(b.data)
	b.payloads = b.data
	var r Record
	var list bundler
	for rest := b.data[from:]; len(rest) > 0; {
		if rest, err = r.Cut(rest); err != nil {
			return err
		}
		payloadAt := uint32(len(b.data) - len(rest) - len(r.Payload))
		signatureAt, bundle := payloadAt-api.SignatureBytes, list.add(len(b.Heads), &r)
		if bundle != 0 {
			signatureAt -= uint32(bundleBytes)
		}
		b.Heads = append(b.Heads, Head{r.Key, r.KeyVersion, uint32(len(r.Payload)), r.Void, bundle, signatureAt, payloadAt})
	}
	if b.bundles = list.bundles; !list.whole() {
		return errPartOfBundle
	}
	return nil
}

// MemoryBytes is the most memory that the batch comes to hold.
func (b *Batch) MemoryBytes() int {
	bytes := int(unsafe.Sizeof(*b)) + len(b.data) + len(b.Heads)*int(unsafe.Sizeof(Head{})) + len(b.bundles)*bundleBytes
	if b.compressed != nil {
		bytes += b.compressed.size
	}
	return bytes
}

// Records gives the whole records of a batch. The first call may decompress them.
func (b *Batch) Records() (Records, error) {
	if b.compressed == nil {
		return Records{b, b.payloads}, nil
	}
	payloads, err := b.compressed.get()
	return Records{b, payloads}, b.explain(err)
}

// Records is a batch with its payloads at hand.
type Records struct {
	batch    *Batch
	payloads []byte
}

// At returns the record at a position that the batch holds.
func (r Records) At(position uint64) Record {
	i := int(position - r.batch.First)
	h := &r.batch.Heads[i]
	signatureEnd, payloadEnd := h.signatureAt+api.SignatureBytes, h.payloadAt+h.PayloadBytes
	place, legs := r.batch.Place(i), uint16(0)
	if place.Index == 0 && place.Count > 1 && !h.Void && r.batch.Heads[i+1].ID == api.LegID(h.ID, 1, int(place.Count)) {
		legs = place.Count - 1
	}
	return Record{
		Key: h.Key, KeyVersion: h.KeyVersion, Void: h.Void, Bundle: place, Legs: legs,
		Signature: r.batch.data[h.signatureAt:signatureEnd:signatureEnd], Payload: r.payloads[h.payloadAt:payloadEnd:payloadEnd],
	}
}

// From yields each record at or after a position. The Record is reused between turns.
func (r Records) From(position uint64) iter.Seq2[uint64, *Record] {
	return func(yield func(uint64, *Record) bool) {
		var record Record
		for at, end := max(position, r.batch.First), r.batch.First+uint64(r.batch.Count); at < end; at++ {
			if record = r.At(at); !yield(at, &record) {
				return
			}
		}
	}
}
