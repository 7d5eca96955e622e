package feed

import (
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

const (
	// A reader that is behind gets several batches in a piece, which it can unpack side by side.
	packedPieceBytes = 1 << 20
	// guessedPackedBytes is about what a stored record takes, and packedSlack the rest of a piece.
	guessedPackedBytes, packedSlack = 256, 512

	// A filtered tail is offered stored batches once a turn has picked one record in densePart. It then takes them for
	// as long as they are at most mostBytesRatio times what its records would be, and may save up mostSavedBytes for sparse ones.
	// Those bytes cost the validator far less than to unpack and encode, at which a wallet's worker is three times slower.
	densePart, mostBytesRatio, mostSavedBytes = 8, 2, 4 << 20
)

// Packed is a stored batch.
type Packed = reader.Packed

// PackedScanner is a service that holds the log itself.
type PackedScanner interface {
	ScanPacked(from uint64, form packedtail.Form, take func(*Packed) bool) (next uint64)
}

// packer is nil unless the reader may have stored batches now. They make larger pieces, which need room to wait.
func (r *Reader) packer(source Scanner) PackedScanner {
	if transit := &r.budget.Transit; r.request.Packed.Level == 0 || r.Filtered() && !r.picksMuch() || transit.Used() > transit.Limit()/4 {
		return nil
	}
	scanner, _ := source.(PackedScanner)
	return scanner
}

func (r *Reader) picksMuch() bool {
	form := &r.request.Packed
	return form.Picks && !form.IDsOnly && form.Stripe.Of <= 1 && !r.request.Filter.HasRange() && (r.dense || r.savedBytes > 0)
}

// affords takes a filtered tail's batch out of its savings. One that they do not cover ends them.
func (r *Reader) affords(p *Packed) bool {
	saved := r.savedBytes + mostBytesRatio*p.PickedBytes - len(p.Entry) - len(p.Gateways)
	r.savedBytes = min(max(saved, 0), mostSavedBytes)
	return saved >= 0
}

// scanPacked fills an empty piece with stored batches, and returns how many records they bring.
func (r *Reader) scanPacked(source Scanner, piece *[]byte) (n int) {
	scanner := r.packer(source)
	if scanner == nil {
		return 0
	}
	room := int(min((r.Last+1-min(r.Next, r.Last))*guessedPackedBytes, packedPieceBytes))
	if room > cap(*piece) {
		other := limits.GetBuffer(room)
		*piece, *other = *other, *piece
		limits.PutBuffer(other)
	}
	unpacked, form := 0, r.request.Packed
	form.Filter = r.request.Filter
	next := scanner.ScanPacked(r.Next, form, func(p *Packed) bool {
		size := len(*piece) + len(p.Entry) + len(p.Gateways) + len(p.IDs) + packedSlack
		if unpacked += p.RecordBytes; size > 2*packedPieceBytes || n > 0 && (size > cap(*piece) || unpacked > packedtail.MaxRecordBytes) {
			return false
		} else if r.Filtered() && !r.affords(p) {
			return false
		}
		*piece, n = r.request.EncodePacked(*piece, p), n+p.Count
		return true
	})
	r.Next = max(r.Next, next)
	return n
}
