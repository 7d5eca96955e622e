package folder

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/upkeep"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// RestoreArchive is Restore for an archive, or a backup in its format.
func RestoreArchive(ctx context.Context, a *archive.Archive, dir disk.FS, o RestoreOptions, progress *Progress) (r *Recovery, err error) {
	if o.Lab && !a.Snapshot.Checkpoint.Cluster.Lab {
		return nil, errNotLab
	}
	if o.Salvage {
		a = a.Insisting()
	}
	saved, lost, remade, err := chooseIDs(ctx, a, o)
	if err != nil {
		return nil, err
	}
	source, stop := readArchive(ctx, a, saved, slices.Concat(lost, remade))
	defer stop()
	end := record.Mark(a.End)
	r = &Recovery{
		Before: SummaryOf(a), End: end, KeptThrough: end.Position, founder: o.Founder, term: end.Term + 1, ageClock: upkeep.LastAgeReading(0, nil, o.Now),
	}
	var current state.Snapshot
	what := restoring{Source: source, start: source.start}
	if o.Salvage {
		what, current, err = source.salvage(ctx, lost).plan(ctx, r, o, progress)
		what.remade, what.history = remade, a
	} else {
		current, err = stateAt(ctx, a.Snapshot, source, end)
	}
	if err == nil && saved != nil {
		err = r.checkReach(saved.Reach)
	}
	if err != nil {
		return nil, err
	}
	current.Checkpoint = proto.CloneOf(current.Checkpoint)
	if c := current.Checkpoint.Cluster; c.Trim.GetIndex() < source.start.Index { // the entry of that trim came later
		c.Trim = wire.MarkOf(source.start)
	}
	r.founder.restoredFrom = o.Location
	for _, earlier := range a.Earlier {
		r.founder.OtherEpochs = append(slices.Clip(r.founder.OtherEpochs), earlier.Epoch)
	}
	if err := r.planEpoch(ctx, current, what, o); err != nil {
		return nil, err
	}
	// Only the new epoch moves, since the old cluster is also watched for where it uploaded. An import may be of a level with no archives.
	if c := r.Cluster; o.Location != "" && !o.Unarchived && c.Level() >= record.Level4 {
		c.Archive = a.SettingAt(o.Location, c.Archive)
	}
	return r, r.restoreInto(ctx, dir, what, o, progress)
}

// chooseIDs returns those after which a restore copies the records. Of those that a salvage finds damaged, some are lost, or else all can be remade.
func chooseIDs(ctx context.Context, a *archive.Archive, o RestoreOptions) (saved *archive.SavedIDs, lost, remade []ids.Gap, err error) {
	if saved = a.IDs; o.AllHistory {
		saved = a.FirstIDs
	}
	if o.Salvage {
		lost, err = a.LostIDs(ctx, saved)
	}
	if len(lost) == 0 || saved.Through == a.Start {
		return saved, lost, nil, err
	}
	if intact, err := a.HoldsRecordsOf(ctx, lost); err != nil || intact {
		return saved, nil, lost, err
	}
	lost, err = a.LostIDs(ctx, a.FirstIDs) // whatever is left of the records stands in for the later ones
	return a.FirstIDs, lost, nil, err
}

// SummaryOf describes an archive, but for its size.
func SummaryOf(a *archive.Archive) Summary {
	cluster := a.Snapshot.Checkpoint.Cluster
	s := Summary{
		LogID: a.LogID, Epoch: a.Epoch, Ancestors: ancestorsOf(cluster), KeysSuspended: cluster.KeysSuspended, First: a.Start.Position + 1, Last: a.End.Position,
		Committed: a.End.Position, Trimmed: max(a.Trimmed, cluster.Trim.GetPosition()), LastTerm: a.End.Term, LastEntry: a.End.Index,
	}
	if !s.KeysSuspended { // an operator confirms the keys by this date
		s.Finished = a.CompleteAsOf()
	}
	return s
}

func readArchive(ctx context.Context, a *archive.Archive, saved *archive.SavedIDs, lost []ids.Gap) (s *fromArchive, stop func()) {
	s = &fromArchive{Archive: a, start: record.Mark(a.Start), stopReading: func() {}}
	if saved != nil {
		s.start = record.Mark(saved.Through)
	}
	var stopIDs func()
	s.nextIDs, stopIDs = iter.Pull2(a.IDPieces(ctx, saved, lost...))
	return s, func() { stopIDs(); s.stopReading() }
}

func (s *fromArchive) salvage(ctx context.Context, lost []ids.Gap) *salvage {
	return &salvage{
		Source: s, saved: s.Snapshot, sealed: s.start.Position, start: s.start, last: record.Mark(s.End),
		keepsCommands: func(l Loss) (bool, error) { return s.KeepsCommands(ctx, l.After.Index, l.Through.Index) },
		scavenge:      func(index uint64) ([]logstore.Found, error) { return s.Scavenge(ctx, index) },
		lostIDs: func(first, last uint64, limitMilli int64) ([]ids.Gap, error) {
			switch {
			case first > last:
				return nil, nil
			case last <= s.start.Position:
				return s.DateGaps(ctx, lost, limitMilli)
			}
			return s.DateGaps(ctx, []ids.Gap{{First: first, Last: last}}, limitMilli)
		},
	}
}

// fromArchive is a Source that reads ahead. It gives its IDs once, from the first.
type fromArchive struct {
	*archive.Archive
	start   record.Mark
	nextIDs func() ([]byte, error, bool)

	nextPart    func() (archive.Part, bool)
	stopReading func()
	expected    uint64 // the first entry of the next part
}

func (s *fromArchive) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	if from != s.expected {
		s.stopReading()
		s.nextPart, s.stopReading = iter.Pull(s.Read(ctx, func(r *archive.Ref) bool { return r.Through.Index >= from }))
	}
	part, ok := s.nextPart()
	if !ok {
		return nil, fmt.Errorf("the archive ends before entry %d", from)
	} else if part.Err != nil {
		return nil, part.Failure()
	}
	s.expected = part.Through.Index + 1
	return part.Entries[from-part.After.Index-1:], nil
}

func (s *fromArchive) IDs(context.Context, []byte) ([]byte, error) { return s.nextPiece() }

func (s *fromArchive) nextPiece() ([]byte, error) {
	piece, err, ok := s.nextIDs()
	if !ok {
		return nil, errors.New("the archive's IDs end too early")
	}
	return piece, err
}

func (s *fromArchive) SealedThrough() uint64 { return s.start.Position }
