package archive

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

func timesOf(entries []*raftpb.Entry) ([]byte, error) {
	var times timeindex.Summary
	for _, e := range entries {
		batch, err := record.Open(e)
		if err != nil {
			return nil, err
		}
		times.Add(batch.Heads, batch.Date)
	}
	return times.Append(nil), nil
}

func mergeTimes(refs []Ref) ([]byte, error) {
	var times timeindex.Summary
	for _, ref := range refs {
		part, err := timeindex.ParseSummary(ref.Times)
		if err != nil {
			return nil, err
		}
		times.Merge(&part)
	}
	return times.Append(nil), nil
}
