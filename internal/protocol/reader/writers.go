package reader

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// maxWriters bounds what a trim remembers. A shard that has none of so many gateways is a rare one.
const maxWriters = timeindex.MostWriters

var errWritersUnread = hint.Errorf(api.CatchingUp, hint.Moment, "this validator is still noting whose records were just trimmed; ask again")

// PassTrimmed moves a position that a shard has read through up to the log's start, if no trim has taken a later record of the shard.
func (r *Reader) PassTrimmed(shard api.Shard, position uint64) (uint64, error) {
	trim, noted := r.First()-1, r.state.TrimmedTimes()
	quietAfter := r.QuietAfter(shard, trim)
	switch {
	case position >= quietAfter:
	case position < lastTrimmed(noted, shard):
		return position, nil
	case quietAfter > noted.GetThrough():
		return position, errWritersUnread
	}
	return max(position, trim), nil
}

// lastTrimmed is a position after which the noted records have none of a shard.
func lastTrimmed(noted *wire.TrimmedTimes, shard api.Shard) uint64 {
	if noted.GetWriters() == nil {
		return noted.GetThrough()
	}
	if i := slices.IndexFunc(noted.Writers.Lasts, func(w *wire.TrimmedWriters_Last) bool { return state.InShard(w.Gateway, shard) }); i >= 0 {
		return noted.Writers.Lasts[i].Position
	}
	return noted.Writers.UnknownThrough
}

type lastRecord struct {
	gateway  uint32
	position uint64
}

// writers is a wire.TrimmedWriters in the making.
type writers struct {
	unknownThrough uint64
	// lasts is in the log's order, and may repeat a gateway.
	lasts []lastRecord
}

func writersOf(noted *wire.TrimmedTimes) writers {
	w := writers{unknownThrough: noted.GetThrough()}
	if known := noted.GetWriters(); known != nil {
		w.unknownThrough = known.UnknownThrough
		for _, last := range slices.Backward(known.Lasts) {
			w.lasts = append(w.lasts, lastRecord{last.Gateway, last.Position})
		}
	}
	return w
}

// add takes a later record.
func (w *writers) add(gateway uint32, position uint64) {
	if w.lasts = append(w.lasts, lastRecord{gateway, position}); len(w.lasts) >= 8*maxWriters {
		w.prune()
	}
}

// prune keeps the last record of each of the latest gateways.
func (w *writers) prune() {
	kept, seen := len(w.lasts), map[uint32]bool{}
	for _, last := range slices.Backward(w.lasts) {
		if last.position <= w.unknownThrough {
			break
		} else if seen[last.gateway] {
			continue
		} else if len(seen) == maxWriters {
			w.unknownThrough = last.position
			break
		}
		kept--
		w.lasts[kept], seen[last.gateway] = last, true
	}
	w.lasts = slices.Delete(w.lasts, 0, kept)
}

func (w *writers) stored() *wire.TrimmedWriters {
	w.prune()
	all := &wire.TrimmedWriters{UnknownThrough: w.unknownThrough}
	for _, last := range slices.Backward(w.lasts) {
		all.Lasts = append(all.Lasts, &wire.TrimmedWriters_Last{Gateway: last.gateway, Position: last.position})
	}
	return all
}
