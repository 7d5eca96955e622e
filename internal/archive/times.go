package archive

import (
	"context"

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

// TimesThrough summarizes all records through a position, and those after it in the same object. It returns the last that it covers.
func (a *Archive) TimesThrough(ctx context.Context, position uint64) (times timeindex.Summary, through uint64, err error) {
	var parts []Ref
	if through = a.Start.Position; through > 0 {
		parts = append(parts, Ref{Times: a.TimesBefore})
	}
	for refs := a.Records; len(refs) > 0 && through < position; {
		if next := refs[0]; next.Height == 0 || next.Through.Position <= position {
			parts, through, refs = append(parts, next), next.Through.Position, refs[1:]
		} else if refs, err = a.children(ctx, next); err != nil {
			return times, 0, err
		}
	}
	merged, err := mergeTimes(parts)
	if err != nil {
		return times, 0, errMalformed(Object{Name: a.Name})
	}
	times, err = timeindex.ParseSummary(merged)
	return times, through, err
}
