package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// Loss is a stretch of a backup's log that cannot be read: the entries after one
// mark, through another.
type Loss struct{ After, Through record.Mark }

// Salvaged is what a salvage could not save.
type Salvaged struct {
	// Losses are filled with voids of the gateway StandIn.
	Losses  []Loss
	StandIn string
	// LostBefore is the first position restored, if earlier records were wanted and only their IDs are left.
	LostBefore uint64
	// LostEnd counts the entries that the backup once had after the last that is saved.
	LostEnd uint64
	// LostIDs are of trimmed records. Their retries are too old, if they are UUIDv7s.
	LostIDs []BarredIDs
	// Unbarred has the first and the last millisecond of each span in which AcceptDoubles lets lost IDs commit again.
	Unbarred []int64
}

// BarredIDs are lost ones. Any UUIDv7 that may be among them is too old, as are all that are dated through Through, or in the spans of Later.
type BarredIDs struct {
	ids.Gap
	Through time.Time
}

// salvage is a damaged backup as a Source. It gives every intact entry, and
// stand-ins for the others, so that every record keeps its position.
type salvage struct {
	Source // of the IDs
	saved  state.Snapshot
	// sealed is the last position whose ID is saved, and lostIDs lists the positions of a range that have none, for limits that may reach a date.
	sealed  uint64
	lostIDs func(first, last uint64, unixMilli int64) ([]ids.Gap, error)
	// scavenge returns the first intact entry at or after an index, and some that follow it.
	scavenge func(index uint64) ([]logstore.Found, error)
	found    []logstore.Found // not yet given out
	standIns standIns
	// keepsCommands reports whether a loss is known to hide no command.
	keepsCommands func(Loss) (bool, error)
	// last is where the backup's log should end.
	last record.Mark

	start, end record.Mark
	losses     []Loss
}

// planSalvage is planWhole for a damaged backup.
func (f *Folder) planSalvage(ctx context.Context, r *Recovery, o RestoreOptions, progress *Progress) (what restoring, current state.Snapshot, err error) {
	s, err := f.newSalvage(o.AllHistory)
	if err != nil {
		return what, current, err
	}
	if what, current, err = s.plan(ctx, r, o, progress); err == nil && o.AllHistory && f.LostStart() != nil && s.start.Position > 0 {
		r.Salvaged.LostBefore = s.start.Position + 1
	}
	return what, current, err
}

func (s *salvage) plan(ctx context.Context, r *Recovery, o RestoreOptions, progress *Progress) (what restoring, current state.Snapshot, err error) {
	s.standIns, s.end = newStandIns(s.saved.Checkpoint.Cluster), s.start
	if err := s.findLosses(ctx, o.AllHistory, progress); err != nil {
		return what, current, err
	}
	reached := max(s.saved.Checkpoint.Index, s.end.Index, s.last.Index)
	if err := s.endAtLostCommand(); err != nil {
		return what, current, err
	}
	if current, err = stateAt(ctx, s.saved, s, s.end); err != nil {
		return what, current, err
	}
	what = restoring{Source: s, start: s.start}
	if !o.AllHistory {
		what.skipped = s.takeTrimmed(current.Checkpoint.Cluster.Trim.Value())
	}
	if what.lostIDs, err = s.findLostIDs(what, current, o); err != nil {
		return what, current, err
	}

	r.End, r.KeptThrough = s.end, s.keptThrough()
	r.term = max(r.term, s.end.Term+1)
	r.Before.First = min(r.Before.First, s.start.Position+1)
	r.Before.Last, r.Before.Committed, r.Before.LastTerm, r.Before.LastEntry = s.end.Position, s.end.Position, s.end.Term, s.end.Index
	r.Salvaged = &Salvaged{Losses: s.losses, StandIn: s.standIns.gateway, LostEnd: reached - s.end.Index, Unbarred: what.lostIDs.unbarred}
	for _, gap := range what.lostIDs.gaps {
		r.Salvaged.LostIDs = append(r.Salvaged.LostIDs, BarredIDs{gap, time.UnixMilli(gap.BarredThrough(what.lostIDs.unixMilli))})
		if len(gap.Later) > 0 {
			current = current.WithLostIDs(gap.Later, gap.Last, what.lostIDs.gateways)
		}
	}
	if len(s.losses) > 0 {
		key := s.standIns.signer.PublicKey()
		current, s.standIns.number, err = current.WithRevokedGateway(s.standIns.gateway, key[:])
	}
	return what, current, err
}

// endAtLostCommand ends the log at the first loss past the saved state that may hide a command.
// That may have numbered a gateway, and the records after it would go to the wrong ones.
func (s *salvage) endAtLostCommand() error {
	for i, loss := range s.losses {
		oneBatch := loss.Through.Index == loss.After.Index+1 && loss.Through.Position > loss.After.Position
		if loss.Through.Index <= s.saved.Checkpoint.Index || oneBatch {
			continue
		}
		if kept, err := s.keepsCommands(loss); err != nil || !kept {
			s.end, s.losses = loss.After, s.losses[:i]
			return err
		}
	}
	return nil
}

// newSalvage chooses where to start looking.
func (f *Folder) newSalvage(allHistory bool) (*salvage, error) {
	scavenger, err := logstore.Scavenge(f.dir)
	if err != nil {
		return nil, err
	}
	start, trim := f.Log.Base(), f.cluster().Trim.Value()
	if f.lacksStart(allHistory) != nil {
		if oldest, found := scavenger.Start(); found {
			start = oldest // files may remain from before a gap
		}
		if first := f.Label.First; first > trim.Position+1 && start.Position >= first && start.Index > trim.Index+1 {
			// A recovery has moved the trim point back before the log's start. Nothing is left that gives the entry there.
			trim = record.Mark{Index: trim.Index + 1, Term: max(trim.Term, 1), Position: first - 1}
			f.cluster().Trim = wire.MarkOf(trim)
		}
		if start.Index > trim.Index {
			start = trim // what the cluster had not trimmed is a loss like any other
		}
	} else if trimmed, err := f.dispensable(); err == nil && !allHistory {
		start = trimmed // if the log cannot be followed that far, all of it is searched
	}
	return &salvage{
		Source: asSource{Folder: f}, saved: f.Snapshot, sealed: f.index.Sealed(), start: start, last: f.Log.Last(),
		lostIDs:       func(first, last uint64, _ int64) ([]ids.Gap, error) { return f.index.Gaps(first, last) },
		keepsCommands: func(Loss) (bool, error) { return false, nil },
		scavenge: func(index uint64) ([]logstore.Found, error) {
			entries, err := f.Log.Entries(index, math.MaxUint64, readBytes)
			if err != nil || len(entries) == 0 {
				return scavenger.From(index)
			}
			last, err := f.Log.MarkAt(entries[len(entries)-1].GetIndex())
			found := make([]logstore.Found, len(entries))
			for i, e := range slices.Backward(entries) {
				d, unfit := record.Describe(e)
				found[i] = logstore.Found{Entry: e, Mark: record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: last.Position}}
				last.Position, err = last.Position-uint64(d.Count), cmp.Or(err, unfit)
			}
			return found, err
		},
	}, nil
}

// takeTrimmed takes the losses through the trim point out of the salvage. It never undoes a
// trimmed record: gateways would send that again, and no reader could go back to undo it.
func (s *salvage) takeTrimmed(trim record.Mark) (trimmed []Loss) {
	if s.end.Index < trim.Index {
		s.losses, s.end = append(s.losses, Loss{s.end, trim}), trim
	}
	var later []Loss
	for _, loss := range s.losses {
		switch {
		case loss.After.Index >= trim.Index:
			later = append(later, loss)
		case loss.Through.Index < trim.Index:
			trimmed = append(trimmed, loss)
		default:
			if trimmed = append(trimmed, Loss{loss.After, trim}); loss.Through.Index > trim.Index {
				later = append(later, Loss{trim, loss.Through})
			}
		}
	}
	s.losses = later
	return trimmed
}

// findLostIDs lists the trimmed positions of which the backup has neither the record nor the ID.
func (s *salvage) findLostIDs(what restoring, current state.Snapshot, o RestoreOptions) (lost lostIDs, err error) {
	var last state.State
	last.Restore(current)
	latest := cmp.Or(last.Date().UnixMilli, o.Now.UnixMilli())
	for _, loss := range append([]Loss{{Through: what.start}}, what.skipped...) {
		gaps, err := s.lostIDs(loss.After.Position+1, loss.Through.Position, latest) // and not the present, which differs in a repeat
		if err != nil {
			return lost, err
		}
		lost.gaps = append(lost.gaps, gaps...)
	}
	if len(lost.gaps) == 0 {
		return lost, nil
	}
	if err := checkBarred(lost.gaps, last.Gateways.Count()); err != nil && !o.AcceptDoubles {
		return lost, err
	}
	for i := range lost.gaps {
		unbarred, err := weighBars(&lost.gaps[i], o)
		if err != nil {
			return lost, err
		}
		lost.unbarred = append(lost.unbarred, unbarred...)
	}
	next, err := s.dateAfter(what.base())
	lost.gateways, lost.unixMilli = last.Gateways.Count(), max(cmp.Or(next, latest), last.Disorder().GetHighest())
	return lost, err
}

// checkBarred fails if a write whose ID is in one of the gaps could commit again.
func checkBarred(gaps []ids.Gap, gateways int) error {
	if gateways > ids.MaxGateways { // which release 0.6.0 allowed
		return fmt.Errorf("%w, and cannot bar those of any gateway after the first %d", ErrLostIDs, ids.MaxGateways)
	}
	if i := slices.IndexFunc(gaps, func(gap ids.Gap) bool { return !gap.Barred }); i >= 0 {
		return fmt.Errorf("%w, at positions %d to %d, and cannot show that each was a UUIDv7", ErrLostIDs, gaps[i].First, gaps[i].Last)
	}
	return nil
}

// dateAfter is that of the first intact batch after a mark that has one, or zero.
func (s *salvage) dateAfter(mark record.Mark) (unixMilli int64, err error) {
	for mark.Index < s.end.Index {
		var entries []*raftpb.Entry
		if entries, mark, err = s.intactFrom(mark.Index + 1); err != nil || len(entries) == 0 {
			return 0, err
		}
		for _, e := range entries {
			if described, err := record.Describe(e); err != nil || described.Date.UnixMilli != 0 {
				return described.Date.UnixMilli, err
			}
		}
	}
	return 0, nil
}

// findLosses reads the backup from the start on. It moves the start past trimmed records whose IDs are saved.
func (s *salvage) findLosses(ctx context.Context, allHistory bool, progress *Progress) error {
	for {
		progress.Set("looking for intact records", s.end.Position, s.last.Position)
		entries, last, err := s.intactFrom(s.end.Index + 1)
		if err = errors.Join(err, ctx.Err()); err != nil || len(entries) == 0 {
			return err
		}
		if first := entries[0].GetIndex(); first > s.end.Index+1 {
			count, err := countRecords(entries)
			if err != nil {
				return err
			}
			s.losses = append(s.losses, Loss{s.end, record.Mark{Index: first - 1, Term: entries[0].GetTerm(), Position: last.Position - count}})
		}
		if s.end = last; !allHistory && last.Index <= s.saved.Checkpoint.Cluster.Trim.GetIndex() && last.Position <= s.sealed {
			s.start, s.losses = last, nil
		}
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
		if s.found, err = s.scavenge(index); err != nil {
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
		e, err := s.standIns.entry(loss, from)
		return []*raftpb.Entry{e}, errors.Join(err, ctx.Err())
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
