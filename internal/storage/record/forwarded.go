package record

import (
	"github.com/weirlog/weir/api"
)

// OpenRows opens encoded records that lie end to end, as a batch whose first position is zero.
func OpenRows(rows []byte) (*Batch, error) {
	const usualBytes = 200
	b := &Batch{data: rows, Heads: make([]Head, 0, len(rows)/usualBytes+1)}
	err := b.appendRows(0)
	b.Description = Description{Kind: KindBatch, Count: uint32(len(b.Heads)), RecordBytes: len(rows), StoredBytes: len(rows)}
	if b.bundles != nil {
		b.Level, b.RecordBytes = Level6, 0
		for i := range b.Heads {
			b.RecordBytes += b.Heads[i].Size()
		}
	}
	return b, err
}

// OpenDraft opens the Bytes of a Draft. Both results share the data.
func OpenDraft(data []byte) (*Batch, *Draft, error) {
	b, err := Open(Data(data))
	if err != nil {
		return nil, nil, err
	}
	if b.Count == 0 {
		return nil, nil, ErrMalformed
	}
	return b, &Draft{data, b.Count}, nil
}

// Bytes is the draft for another validator to place.
func (d Draft) Bytes() []byte { return d.Place(0, Date{}) }

// Signature is that of Heads[i]. It decompresses nothing.
func (b *Batch) Signature(i int) []byte { return b.data[b.Heads[i].signatureAt:][:api.SignatureBytes] }
