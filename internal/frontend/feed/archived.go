package feed

import (
	"context"

	"github.com/weirlog/weir/api"
)

// Scanner is what a turn reads: the service, or a part of its archive. It may be a PackedScanner too.
type Scanner interface {
	Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error)
}

// Archived is a service that may be able to fetch what it has trimmed.
type Archived interface {
	// FetchArchived returns a Scanner that is good for one scan, from that position and with that filter.
	// If there is no archive to read, it fails with the error of the trim.
	FetchArchived(ctx context.Context, from uint64, filter api.Filter, trimmed error) (Scanner, error)
}

// takeTurn appends up to limit records, and none once dst has reached the length end. It asks the log
// first every time, so a trim can overtake it anywhere. A download holds no place in a lane.
func (r *Reader) takeTurn(ctx context.Context, dst *[]byte, end, limit int) (n int, err error) {
	n, err = r.turnOn(ctx, r.svc, dst, end, limit)
	archived, ok := r.svc.(Archived)
	if r.inArchive = ok && r.Next != 0 && api.ReasonOf(err) == api.Trimmed; !r.inArchive {
		return n, err
	}
	part, err := archived.FetchArchived(ctx, r.Next, r.request.Filter, err)
	if err != nil {
		return 0, err
	}
	return r.turnOn(ctx, part, dst, end, limit)
}
