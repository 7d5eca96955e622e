package folder

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/protocol/upkeep"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// RestoreArchive is Restore for an archive.
func RestoreArchive(ctx context.Context, a *archive.Archive, dir disk.FS, o RestoreOptions, progress *Progress) (*Recovery, error) {
	saved, start, end := a.IDs, record.Mark(a.Start), record.Mark(a.End)
	if o.AllHistory {
		saved = a.FirstIDs
	}
	if saved != nil {
		start = record.Mark(saved.Through)
	}
	source := &fromArchive{Archive: a, sealed: start.Position, stopReading: func() {}}
	defer func() { source.stopReading() }()
	nextIDs, stop := iter.Pull2(a.IDPieces(ctx, saved))
	defer stop()
	source.nextIDs = nextIDs

	current, err := (&Folder{Snapshot: a.Snapshot}).stateAt(ctx, source, end)
	if err != nil {
		return nil, err
	}
	c := proto.CloneOf(current.Checkpoint.Cluster)
	if current.Checkpoint.Cluster = c; c.Trim.GetIndex() < start.Index { // the entry of that trim came later
		c.Trim = wire.MarkOf(start)
	}
	r := &Recovery{
		Before: summaryOf(a), End: end, KeptThrough: end.Position, founder: o.Founder, term: end.Term + 1, ageClock: upkeep.LastAgeReading(0, nil, o.Now),
	}
	what := restoring{Source: source, start: start}
	if err := r.planEpoch(ctx, current, what, o); err != nil {
		return nil, err
	}
	return r, r.restoreInto(ctx, dir, what, progress)
}

func summaryOf(a *archive.Archive) Summary {
	return Summary{
		LogID: a.LogID, Epoch: a.Epoch, Finished: a.Time, First: a.Start.Position + 1, Last: a.End.Position, Committed: a.End.Position,
		Trimmed: a.Trimmed, LastTerm: a.End.Term, LastEntry: a.End.Index,
	}
}

// fromArchive is a Source that reads ahead. It gives its IDs once, from the first.
type fromArchive struct {
	*archive.Archive
	sealed  uint64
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
		return nil, describePart(part)
	}
	s.expected = part.Through.Index + 1
	return part.Entries[from-part.After.Index-1:], nil
}

func describePart(p archive.Part) error {
	return fmt.Errorf("positions %d to %d: %w", p.After.Position+1, p.Through.Position, p.Err)
}

func (s *fromArchive) IDs(context.Context, []byte) ([]byte, error) {
	piece, err, ok := s.nextIDs()
	if !ok {
		return nil, errors.New("the archive's IDs end too early")
	}
	return piece, err
}

func (s *fromArchive) SealedThrough() uint64 { return s.sealed }
