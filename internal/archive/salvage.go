package archive

import (
	"context"
	"io"
	"iter"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// Scavenge returns the first intact entry at or after an index, and those that follow it
// without a gap in its object. It returns none at the end.
func (a *Archive) Scavenge(ctx context.Context, index uint64) (found []logstore.Found, err error) {
	for ref, err := range a.Find(ctx, afterIndex(index-1)) {
		remains, err := a.remainsOf(ctx, ref, err)
		if err != nil {
			return nil, err
		}
		for e, position := range remains {
			if n := len(found); n > 0 && e.GetIndex() != found[n-1].Mark.Index+1 {
				break
			} else if e.GetIndex() >= index {
				found = append(found, logstore.Found{Entry: e, Mark: record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: position}})
			}
		}
		if len(found) > 0 {
			break
		}
	}
	return found, nil
}

// remainsOf is intactEntries for a part that Find has yielded.
func (a *Archive) remainsOf(ctx context.Context, ref Ref, failure error) (iter.Seq2[*raftpb.Entry, uint64], error) {
	var data []byte
	if failure == nil {
		data, failure = a.get(ctx, ref.Object)
	}
	if failure != nil && !isDamage(failure) {
		return nil, failure
	}
	if a.Encrypted {
		data, ref.Bytes = decryptAround(a.identities, data)
	}
	return intactEntries(ref, data), nil
}

// KeepsCommands reports whether the entries after one index, through another, are known to have lost no command.
func (a *Archive) KeepsCommands(ctx context.Context, after, through uint64) (bool, error) {
	for ref, err := range a.Find(ctx, func(r *Ref) bool { return r.Through.Index > after && r.After.Index < through }) {
		remains, err := a.remainsOf(ctx, ref, err)
		if err != nil || ref.Commands == nil {
			return false, err
		}
		var intact []*raftpb.Entry
		for e := range remains {
			intact = append(intact, e)
		}
		if countCommands(intact) != *ref.Commands {
			return false, nil
		}
	}
	return true, nil
}

// countCommands counts the entries on which the meaning of later ones may depend. Reports of progress are not among them.
func countCommands(entries []*raftpb.Entry) (count int) {
	for _, e := range entries {
		if d, err := record.Describe(e); err == nil && (d.Kind == record.KindBatch || d.Kind == record.KindEmpty) {
			continue
		}
		var c wire.Command
		if data, ok := record.CommandOf(e); !ok || proto.Unmarshal(data, &c) != nil || c.ArchiveReport == nil && c.ShardUpdates == nil && c.RaiseFloors == nil {
			count++
		}
	}
	return count
}

// LostIDs lists the runs of some saved IDs that have a damaged object.
func (a *Archive) LostIDs(ctx context.Context, saved *SavedIDs) (gaps []ids.Gap, err error) {
	list, err := a.idObjects(ctx, saved)
	if isDamage(err) {
		return []ids.Gap{{First: 1, Last: saved.Through.Position}}, nil
	}
	for _, o := range list {
		switch err := a.read(ctx, o.Object, io.Discard); {
		case err == nil || len(gaps) > 0 && gaps[len(gaps)-1].First == o.First:
		case isDamage(err):
			gaps = append(gaps, ids.Gap{First: o.First, Last: o.Last})
		default:
			return nil, err
		}
	}
	return gaps, err
}

// DateGaps notes the times in some lost IDs, on either side of a limit. The summaries of their records have outlived them.
func (a *Archive) DateGaps(ctx context.Context, gaps []ids.Gap, limitMilli int64) (dated []ids.Gap, err error) {
	timesOf := func(encoded []byte) timeindex.IDTimes {
		summary, err := timeindex.ParseSummary(encoded)
		if err != nil {
			return timeindex.IDTimes{}
		}
		return summary.IDTimes(limitMilli)
	}
	for _, gap := range gaps {
		gap.DatesKnown = gap.Last <= a.End.Position
		gap.Barred = gap.DatesKnown
		note := func(t timeindex.IDTimes) {
			gap.LatestID, gap.Later = max(gap.LatestID, t.Latest), t.Later.With(gap.Later)
			gap.DatesKnown, gap.Barred = gap.DatesKnown && t.Known, gap.Barred && t.AllDated
		}
		if gap.First <= a.Start.Position {
			note(timesOf(a.TimesBefore))
		}
		// The parts of a list have narrower summaries than the whole, so they bar less of the future.
		needsParts := func(r *Ref) bool {
			t := timesOf(r.Times)
			if r.After.Position+1 < gap.First || r.Through.Position > gap.Last || !t.Known || len(t.Later) > 0 {
				return true
			}
			note(t)
			return false
		}
		for ref, err := range a.Find(ctx, func(r *Ref) bool { return holdsAnyOf(r, gap) && needsParts(r) }) {
			if err != nil && !isDamage(err) {
				return nil, err
			}
			note(timesOf(ref.Times))
		}
		dated = append(dated, gap)
	}
	return dated, nil
}

func holdsAnyOf(r *Ref, gap ids.Gap) bool {
	return r.Through.Position >= gap.First && r.After.Position < gap.Last
}

// HoldsRecordsOf reports whether every record of some lost IDs is intact.
func (a *Archive) HoldsRecordsOf(ctx context.Context, gaps []ids.Gap) (bool, error) {
	for _, gap := range gaps {
		if gap.First <= a.Start.Position {
			return false, nil
		}
		for part := range a.PartsOf(ctx, gap) {
			if isDamage(part.Err) {
				return false, nil
			} else if part.Err != nil {
				return false, part.Failure()
			}
		}
	}
	return true, nil
}

// PartsOf is Read for the records of some lost IDs.
func (a *Archive) PartsOf(ctx context.Context, gap ids.Gap) iter.Seq[Part] {
	return a.Read(ctx, func(r *Ref) bool { return holdsAnyOf(r, gap) })
}
