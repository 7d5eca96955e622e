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
)

// Packed is a stored batch.
type Packed = reader.Packed

// PackedScanner is a service that holds the log itself.
type PackedScanner interface {
	ScanPacked(from uint64, form packedtail.Form, take func(*Packed) bool) (next uint64)
}

// packer is nil unless the reader may have stored batches now. They make larger pieces, which need room to wait.
func (r *Reader) packer(source Scanner) PackedScanner {
	if transit := &r.budget.Transit; r.request.Packed.Level == 0 || r.Filtered() || transit.Used() > transit.Limit()/4 {
		return nil
	}
	scanner, _ := source.(PackedScanner)
	return scanner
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
	unpacked := 0
	next := scanner.ScanPacked(r.Next, r.request.Packed, func(p *Packed) bool {
		size := len(*piece) + len(p.Entry) + len(p.Gateways) + len(p.IDs) + packedSlack
		if unpacked += p.RecordBytes; size > 2*packedPieceBytes || n > 0 && (size > cap(*piece) || unpacked > packedtail.MaxRecordBytes) {
			return false
		}
		*piece, n = r.request.EncodePacked(*piece, p), n+p.Count
		return true
	})
	r.Next = max(r.Next, next)
	return n
}
