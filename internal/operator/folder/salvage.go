package folder

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// Loss is a stretch of a backup's log that cannot be read: the entries after one
// mark, through another.
type Loss struct{ After, Through record.Mark }

// Salvaged is what a salvage could not save.
type Salvaged struct {
	// Losses are filled with empty records of the gateway StandIn.
	Losses  []Loss
	StandIn string
	// LostBefore is the first position restored, if earlier records were wanted and only their IDs are left.
	LostBefore uint64
	// LostEnd counts the entries that the backup once had after the last that is saved.
	LostEnd uint64
}

// salvage is a damaged backup as a Source. It gives every intact entry, and
// stand-ins for the others, so that every record keeps its position.
type salvage struct {
	asSource
	scavenger *logstore.Scavenger
	found     []logstore.Found // the scavenger's, not yet given out
	standIns  standIns

	start, end record.Mark
	losses     []Loss
}

// planSalvage is planWhole for a damaged backup.
func (f *Folder) planSalvage(ctx context.Context, r *Recovery, allHistory bool, progress *Progress) (what restoring, current state.Snapshot, err error) {
	if err := f.findDamagedIDs(progress); err != nil {
		return what, current, err
	}
	scavenger, err := logstore.Scavenge(f.dir)
	if err != nil {
		return what, current, err
	}
	start, lacksStart := f.Log.Base(), f.lacksStart(allHistory) != nil
	if oldest, found := scavenger.Start(); found && lacksStart {
		start = oldest // files may remain from before a gap
	}
	// If the log cannot be followed as far as the trim point, all of it is searched.
	if trimmed, err := f.dispensable(); err == nil && !allHistory && !lacksStart {
		start = trimmed
	}
	s, err := f.findLosses(ctx, scavenger, start, progress)
	if err != nil {
		return what, current, err
	}
	stateAt := f.Snapshot.Checkpoint.Index
	reached := max(stateAt, s.end.Index)
	// Past the saved state, a loss may hide a command that numbered a gateway, and the
	// records after it would go to the wrong ones. No finished run reaches so far.
	if i := slices.IndexFunc(s.losses, func(l Loss) bool { return l.Through.Index > stateAt }); i >= 0 {
		s.end, s.losses = s.losses[i].After, s.losses[:i]
	}
	r.End, r.KeptThrough = s.end, s.keptThrough()
	r.term = max(r.term, s.end.Term+1)
	r.Salvaged = &Salvaged{Losses: s.losses, StandIn: s.standIns.gateway, LostEnd: reached - s.end.Index}
	if lacksStart && s.start.Position > 0 && (allHistory || s.start.Position > f.cluster().Trim.GetPosition()) {
		r.Salvaged.LostBefore = s.start.Position + 1
	}
	if current, err = f.stateAt(ctx, s, s.end); err != nil || len(s.losses) == 0 {
		return restoring{s, s.start}, current, err
	}
	key := s.standIns.signer.PublicKey()
	if current, s.standIns.number, err = current.WithRevokedGateway(s.standIns.gateway, key[:]); err != nil {
		return what, current, err
	}
	// But for its last, the entries of a loss end at other positions than they did.
	cluster := current.Checkpoint.Cluster
	if loss, lost := s.lossAt(cluster.Trim.GetIndex()); lost && cluster.Trim.Index != loss.Through.Index {
		state.MoveTrimBack(cluster, wire.MarkOf(loss.After), loss.After.Position)
	}
	return restoring{s, s.start}, current, nil
}

// findLosses reads the backup from start on.
func (f *Folder) findLosses(ctx context.Context, scavenger *logstore.Scavenger, start record.Mark, progress *Progress) (*salvage, error) {
	s := &salvage{asSource: asSource{Folder: f}, scavenger: scavenger, standIns: newStandIns(f.cluster()), start: start, end: start}
	if sealed := f.index.Sealed(); sealed < start.Position {
		// A validator needs an ID for every position, and can index only what is in its log.
		entries := min((start.Position-sealed)/standInsPerEntry+1, start.Index-min(sealed, 1))
		s.start = record.Mark{Index: start.Index - entries, Term: start.Term, Position: sealed}
		if s.start.Index == 0 {
			s.start.Term = 0
		}
		s.losses = []Loss{{s.start, start}}
	}
	for {
		progress.Set("looking for intact records", s.end.Position, f.Log.Last().Position)
		entries, last, err := s.intactFrom(s.end.Index + 1)
		if err = errors.Join(err, ctx.Err()); err != nil || len(entries) == 0 {
			return s, err
		}
		if first := entries[0].GetIndex(); first > s.end.Index+1 {
			count, err := countRecords(entries)
			if err != nil {
				return nil, err
			}
			s.losses = append(s.losses, Loss{s.end, record.Mark{Index: first - 1, Term: entries[0].GetTerm(), Position: last.Position - count}})
		}
		s.end = last
	}
}

func countRecords(entries []*raftpb.Entry) (count uint64, err error) {
	for _, e := range entries {
		described, err := record.Describe(e)
		if err != nil {
			return 0, err
		}
		count += uint64(described.Count)
	}
	return count, nil
}

// intactFrom returns the first intact entry at or after an index, some that follow
// it, and the mark of the last. It returns none at the end.
func (s *salvage) intactFrom(index uint64) (entries []*raftpb.Entry, last record.Mark, err error) {
	if len(s.found) == 0 || s.found[0].Mark.Index != index {
		if entries, err = s.Log.Entries(index, math.MaxUint64, readBytes); err == nil && len(entries) > 0 {
			last, err = s.Log.MarkAt(entries[len(entries)-1].GetIndex())
			return entries, last, err
		}
		if s.found, err = s.scavenger.From(index); err != nil {
			return nil, last, err
		}
	}
	for bytes := 0; len(s.found) > 0 && bytes < readBytes; s.found = s.found[1:] {
		entries, last = append(entries, s.found[0].Entry), s.found[0].Mark
		bytes += len(s.found[0].Entry.Data)
	}
	return entries, last, nil
}

func (s *salvage) lossAt(index uint64) (Loss, bool) {
	i := slices.IndexFunc(s.losses, func(l Loss) bool { return l.After.Index < index && index <= l.Through.Index })
	if i < 0 {
		return Loss{}, false
	}
	return s.losses[i], true
}

func (s *salvage) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	if loss, lost := s.lossAt(from); lost {
		return []*raftpb.Entry{s.standIns.entry(loss, from)}, ctx.Err()
	}
	entries, _, err := s.intactFrom(from)
	if err == nil && (len(entries) == 0 || entries[0].GetIndex() != from) {
		err = fmt.Errorf("entry %d of the backup could be read a moment ago, and now cannot; copy the backup to a sound disk", from)
	}
	return entries, errors.Join(err, ctx.Err())
}

// SealedThrough keeps back the IDs of restored records, since some may be of lost ones.
func (s *salvage) SealedThrough() uint64 { return 0 }

// keptThrough is the position before the first record that is lost.
func (s *salvage) keptThrough() uint64 {
	for _, loss := range s.losses {
		if loss.Through.Position > loss.After.Position {
			return loss.After.Position
		}
	}
	return s.end.Position
}
