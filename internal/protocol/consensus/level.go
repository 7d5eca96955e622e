package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// readableAt returns the entries before the first that needs a higher level.
//
// A member can go back to an older release just after the log's level has risen.
// It must store no batch that it would misread. It is sent the entry that raised
// the level, at which it stops.
func readableAt(level record.Level, entries []*raftpb.Entry) []*raftpb.Entry {
	if level >= record.NewestLevel {
		return entries
	}
	unreadable := slices.IndexFunc(entries, func(e *raftpb.Entry) bool {
		d, err := record.Describe(e)
		return err != nil || d.Level > level
	})
	if unreadable < 0 {
		return entries
	}
	return entries[:unreadable]
}
