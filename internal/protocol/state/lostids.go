package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// A salvage bars lost IDs with limits. A limit bars every lower ID too, so one that stood for an ID
// of next year would stop its gateway until then. The state holds the times of such IDs instead.

// MayBeLost reports whether an ID that the index lacks may have committed, at or before lost.Position.
func MayBeLost(lost *wire.LostIDs, key record.Key) bool {
	if lost == nil || key.Gateway > lost.Gateways {
		return false
	}
	at, dated := api.IDTime(key.ID)
	return dated && timeindex.Spans(lost.Spans).Hold(at.UnixMilli())
}

// LookupOfLost is the error for a lookup that has not found a key, or nil if it was not lost.
func (s *State) LookupOfLost(key record.Key) error {
	lost := s.Cluster().GetLostIds()
	if !MayBeLost(lost, key) {
		return nil
	}
	failure := api.Errorf(api.TooOld, "a salvage has lost IDs of that time; if the write committed, it was before position %d, and may be in an older backup", lost.Position+1)
	failure.FirstPosition = lost.Position + 1
	return failure
}

// WithLostIDs adds the times of some IDs that were lost through a position.
func (s Snapshot) WithLostIDs(spans timeindex.Spans, position uint64, gateways int) Snapshot {
	s.Checkpoint = proto.CloneOf(s.Checkpoint)
	before := s.Checkpoint.Cluster.LostIds
	s.Checkpoint.Cluster.LostIds = &wire.LostIDs{Spans: spans.With(before.GetSpans()), Position: max(position, before.GetPosition()), Gateways: uint32(gateways)}
	s.Checkpoint.Format = uint32(LevelNeeded(s.Checkpoint.Cluster))
	return s
}
