package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
)

// IDBytes is the most that a saved ID takes.
const IDBytes = 32

// ErrNoRoom leaves a backup that is whole as far as it goes.
var ErrNoRoom = errors.New("the backup's disk has no space left for the new records")

// Backup is an unencrypted archive with a single writer, which may therefore delete what the last manifest does not list.
type Backup struct {
	Bucket bucket.Bucket
	Sizes  Sizes
	// Last names the manifest or draft to go on from, if there is one.
	Last string
	// Prune drops the records before the source's trim point, once their IDs are saved.
	Prune bool
	// Room returns the bytes that new records may take, and those that are free in all.
	Room func() (forRecords, free int64)
	// Stored hears of each new manifest, and whether it has pruned. Only then may it delete what that does not list.
	Stored func(m *Manifest, pruned bool) error
	Check

	checked bool // in this Run
}

// Run checks a part of the backup, and then brings it up to the source's end.
func (b *Backup) Run(ctx context.Context, source Source) error {
	b.checked = false
	if err := b.followEpochs(ctx, source); err != nil {
		return err
	}
	return b.run(ctx, source)
}

// followEpochs brings a backup of an earlier epoch as far as the entry that began the source's. It goes in stages, each with the state
// at its end. Otherwise it would be a draft until it had caught up, and a draft can neither be pruned nor let retention make room.
func (b *Backup) followEpochs(ctx context.Context, source Source) error {
	epoch := source.State.Checkpoint.Cluster.Epoch
	s, end := b.stateBefore(ctx, epoch)
	if s == nil {
		return nil
	}
	reached := stretch{through: end}
	stage := func() error {
		part := source
		part.State, part.Applied, part.Commanded, part.AsOf = s.Snapshot(), record.Mark(reached.through), reached.through.Index, time.Time{}
		reached = stretch{through: reached.through}
		return b.run(ctx, part)
	}
	err := stage() // which checks that the log continues the backup, and prunes
	for err == nil && s.Cluster().Epoch != epoch && s.Index() < source.Applied.Index {
		var entries []*raftpb.Entry
		if entries, err = source.Log.Entries(s.Index()+1, s.Index()+2, 0); err != nil {
			return err
		}
		e := entries[0]
		begins := state.EpochIn(e) != nil
		if begins || reached.bytes >= b.Sizes.Round*b.Sizes.ObjectBytes {
			err = stage()
		}
		if err == nil {
			_, err = s.Apply(e)
		}
		if err = cmp.Or(err, reached.add(e)); err == nil && begins {
			err = stage()
		}
	}
	return err
}

// stateBefore is nil unless the backup ends in an earlier epoch. The run itself meets any damage.
func (b *Backup) stateBefore(ctx context.Context, epoch uint64) (s *state.State, end Mark) {
	if newest, err := Manifests(ctx, b.Bucket, 1); err != nil || newest[0] != b.Last { // an interrupted run may have left one of the next epoch
		return nil, end
	}
	a, err := Open(ctx, b.Bucket, nil, b.Last)
	if err != nil || a.Epoch == epoch {
		return nil, end
	}
	s, _ = a.StateAtEnd(ctx)
	return s, a.End
}

func (b *Backup) run(ctx context.Context, source Source) error {
	r := &round{
		Uploader: &Uploader{Name: "the cluster", Sizes: b.Sizes, OnMend: func(error) { b.Repaired++ }}, Source: source, store: store{b.Bucket},
		cluster: source.State.Checkpoint.Cluster, setting: &wire.Archive{Progress: &wire.ArchiveProgress{Manifest: b.Last}}, isBackup: true,
	}
	var pruned bool
	var savedBefore *SavedIDs
	return r.catchUp(ctx, func() (err error) {
		if r.Sizes = b.Sizes; !b.checked {
			b.checked, err = true, b.check(ctx, r)
			b.InDoubt = b.InDoubt || err != nil && ctx.Err() == nil
		}
		if err == nil && b.Prune {
			pruned, err = r.prune(ctx)
		}
		if savedBefore = r.manifest.IDs; err == nil {
			err = b.fit(ctx, r, source.Trim.Index)
		}
		return err
	}, func() error {
		m := r.manifest
		if err := b.Stored(m, pruned); err != nil {
			return err
		}
		if pruned { // no manifest lists the objects of an unfinished copy
			r.ids = nil
		}
		b.Last, b.InDoubt = m.Name, b.InDoubt && !m.Restorable()
		b.Unmended = slices.DeleteFunc(b.Unmended, func(ref Ref) bool { return ref.Through.Index <= m.Start.Index })
		copyingIDs := r.ids != nil && r.ids.next <= r.ids.last || m.IDs != savedBefore
		if r.Round == 0 && m.End.Index < r.Applied.Index && !pruned && !copyingIDs {
			return ErrNoRoom
		}
		return nil
	})
}

// fit sizes a round to the disk. It has IDs saved through the end of an object, where a prune can then cut.
func (b *Backup) fit(ctx context.Context, r *round, trim uint64) error {
	m, room, free := r.manifest, int64(math.MaxInt64), int64(math.MaxInt64)
	if m.Restorable() {
		room, free = b.Room()
	}
	r.ObjectBytes = int(max(min(room, int64(r.ObjectBytes)), 1))
	r.Round = int(min(max(room, 0)/int64(r.ObjectBytes), int64(r.Round)))
	most := uint64(free / 2 / IDBytes)
	if m.IDs != nil {
		most += m.IDs.Through.Position
	}
	r.Trim = record.Mark(m.End)
	for ref, err := range r.objects(ctx, m.Records, func(ref *Ref) bool { return ref.Through.Index > trim || ref.Through.Position > most }) {
		if r.Trim = record.Mark(ref.After); err == nil && ref.Through.Index <= trim {
			r.Trim = record.Mark(ref.Through)
		}
		return err
	}
	return nil
}

// prune moves the start up to where the IDs are saved.
func (r *round) prune(ctx context.Context) (pruned bool, err error) {
	m := r.manifest
	if !m.Restorable() || m.IDs == nil || m.FirstIDs != nil && *m.FirstIDs == *m.IDs {
		return false, nil
	}
	if m.State.Index < m.IDs.Through.Index { // a run that ran out of room has left it behind
		a := &Archive{Manifest: m, store: r.store}
		if err := a.loadState(ctx); err != nil {
			return false, err
		}
		last, err := a.StateAtEnd(ctx)
		if err == nil {
			err = r.saveState(ctx, last.Snapshot())
		}
		if err != nil {
			return false, err
		}
	}
	dropped := []Ref{{Times: m.TimesBefore}}
	if m.Start.Position == 0 {
		dropped = nil
	}
	if m.Records, err = r.dropThrough(ctx, m.Records, m.IDs.Through.Index, &dropped); err == nil {
		m.TimesBefore, err = mergeTimes(dropped)
	}
	m.Start, m.FirstIDs, r.changed = m.IDs.Through, m.IDs, true
	if err == nil && !tiles(m.Records, m.Start, m.End) {
		err = errMalformed(m.IDs.List)
	}
	return true, err
}

// dropThrough makes new copies of the lists that it cuts into.
func (s store) dropThrough(ctx context.Context, refs []Ref, index uint64, dropped *[]Ref) ([]Ref, error) {
	for len(refs) > 0 && refs[0].Through.Index <= index {
		*dropped, refs = append(*dropped, refs[0]), refs[1:]
	}
	if len(refs) == 0 || refs[0].Height == 0 || refs[0].After.Index == index {
		return refs, nil
	}
	below, err := s.children(ctx, refs[0])
	if err == nil {
		below, err = s.dropThrough(ctx, below, index, dropped)
	}
	if err != nil {
		return nil, err
	}
	list, err := s.putList(ctx, below)
	return append([]Ref{list}, refs[1:]...), err
}
