package folder

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/upkeep"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// Founder is the validator from which a cluster grows again, and its configuration.
type Founder struct {
	Name string
	// Regions replaces the members' regions, unless they stay at their addresses.
	Regions map[string]string
	// Peers maps names to peer addresses, the founder's included.
	Peers      map[string]string
	Membership Membership
	Present    Present
	// Inquire is nil only for a drill, which shares nothing with the old cluster.
	Inquire Inquirer
	Lab     bool
	// SegmentBytes is zero for the default.
	SegmentBytes int64
	// Rights is nil only in a simulation, where all stay as they are.
	Rights *wire.Rights
	// Gone names old validators that the operator knows to be down, though their hosts do not answer.
	Gone []string
	// AcceptTooOld begins the epoch in spite of ErrBarsUndone.
	AcceptTooOld bool
	// OtherEpochs are known from elsewhere than the data. The new one follows them too, whatever the clock says.
	OtherEpochs []uint64

	Now time.Time
	// restoredFrom is the location of the archive that is restored, if any.
	restoredFrom string
	Simulated    Simulated
	// SetMarker, unless nil, makes the host's marker match the new folder, so that its first start is proved.
	SetMarker func(run, counter uint64) error
}

// RecoveryOptions says how to force a recovery.
type RecoveryOptions struct {
	Founder
	// DropFromDamage ends the log before its first damaged entry, instead of failing.
	DropFromDamage bool
}

// unlessDropped passes over a loss that the operator has accepted.
func (o RecoveryOptions) unlessDropped(err error) error {
	if o.DropFromDamage && errors.Is(err, errCutOff) {
		return nil
	}
	return err
}

// Recovery is a forced recovery, worked out and not yet begun.
type Recovery struct {
	// Before is the folder as it is.
	Before Summary
	// End is the last entry that the recovery keeps.
	End record.Mark
	// KeptThrough is the position through which every record is surely the one that the cluster committed.
	KeptThrough uint64
	// BarredThrough, unless zero, is the last position of the undone writes that may be too old to send again.
	BarredThrough uint64
	// Salvaged is nil unless a restore was told to save what it can.
	Salvaged *Salvaged
	// Cluster is what the new epoch begins with.
	Cluster *wire.Cluster

	dir      disk.FS
	founder  Founder
	old      *wire.Cluster
	label    Label
	snapshot state.Snapshot
	term     uint64
	// ageClock is read first, since the recovery may close a segment, and dates it by this machine's clock.
	ageClock int64
	// staleIDs is set if a run of the ID index holds records after End.
	staleIDs bool
	// closeFile is set if the newest file may have a bad frame, which a footer makes harmless.
	closeFile bool
}

// PlanRecovery reads the whole of a stopped validator's folder, and changes nothing.
func PlanRecovery(ctx context.Context, dir disk.FS, o RecoveryOptions, progress *Progress) (*Recovery, error) {
	f, err := Inspect(dir)
	suspect := err == nil && f.Lost() != nil
	if suspect { // its validator may have read more of it
		if err = f.Close(); err == nil {
			f, err = open(dir, logstore.Preview, logstore.Options{SegmentBytes: o.SegmentBytes})
		}
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if f.Label.Kind != Recovering && f.Label.Kind != Validator {
		return nil, f.Label.Kind.unfit()
	}
	r, err := f.newRecovery(o.Founder)
	if err != nil {
		return nil, err
	}
	r.closeFile = suspect
	cutOff := f.checkNothingCutOff()
	if err := o.unlessDropped(cutOff); err != nil {
		return nil, err
	}
	if err := f.findDamagedIDs(progress); err != nil {
		return nil, err
	}
	if err := f.checkSealed(); err != nil {
		return nil, fmt.Errorf("%w, so a retry could commit twice; use another validator's folder, or a backup", err)
	}
	// Every other validator will copy this log, so none of it may be damaged, unless a trim has passed that.
	current, err := f.replay(ctx, f.Log.Base().Index+1, progress)
	if damage, ok := errors.AsType[*logstore.DamageError](err); ok {
		if !o.DropFromDamage {
			return nil, fmt.Errorf("%s is damaged; use another validator's folder or a backup, "+
				"or give --drop-from-damage to lose it and all that follows", f.describeEntry(damage.Index))
		}
		cutOff = errCutOff
		r.End, err = f.Log.MarkAt(damage.Index - 1)
	}
	var rejoining error
	if err == nil {
		rejoining = f.checkKeptItsPlace(current.Checkpoint.Cluster.Roster)
		err = o.unlessDropped(rejoining)
	}
	if err != nil {
		return nil, err
	}
	trimmed, err := f.heldOf(current.Checkpoint.Cluster.Trim.Value())
	if err != nil {
		return nil, err
	}
	// The rest of the log stays too, but a later leader may have given its positions to other records.
	r.KeptThrough = min(max(r.Before.Committed, trimmed), r.End.Position)
	r.label = Label{Kind: Recovering, LogID: r.Before.LogID, Epoch: r.Before.Epoch, Committed: r.KeptThrough}
	if r.staleIDs, err = f.index.ReachesPast(r.End.Position); err != nil {
		return nil, err
	}
	indexAhead := f.index.Covered() > r.End.Position
	if indexAhead && (f.index.Forgotten() > r.End.Position || f.index.Damaged()) {
		return nil, fmt.Errorf("the log ends at position %d, but its IDs cannot be parted from later ones; "+
			"use another validator's folder, or a backup", r.End.Position)
	}
	if indexAhead || cutOff != nil {
		if err := f.checkNoTrimCutOff(ctx, current, r.End); err != nil {
			return nil, err
		}
	}
	if f.index.Forgotten() > 0 {
		if err := r.checkLimits(f, current.Checkpoint.Cluster); err != nil {
			return nil, err
		}
	}
	// Such a folder may have lost files, or may be a joiner's with a peer's later state. Only the operator can tell.
	if rejoining != nil && !o.AcceptTooOld {
		if err := f.checkNoTrimCutOff(ctx, current, r.End); err != nil {
			return nil, fmt.Errorf("%w. If there is none, --accept-too-old undoes them all the same", err)
		}
	}
	if err := r.force(ctx, current); err != nil {
		return r, err
	}
	return r, f.keepHorizon(r.Cluster, r.snapshot.Checkpoint.DateUnixMilli)
}

// keepHorizon gives the new epoch a horizon over all that the folder has forgotten, as by a peer's word of
// a trim that its log lacks. The records would otherwise be readable without their IDs.
func (f *Folder) keepHorizon(c *wire.Cluster, unixMilli int64) error {
	forgotten, through := f.index.Forgotten(), f.Log.Base()
	if forgotten <= c.Horizon.GetPosition() {
		return nil
	}
	if forgotten > through.Position {
		index, err := f.Log.IndexOf(forgotten)
		if err == nil {
			through, err = f.Log.MarkAt(index)
		}
		if err != nil {
			return err
		}
	}
	if through.Index > c.Trim.GetIndex() {
		c.Trim = wire.MarkOf(through)
	}
	c.Horizon, c.Remembered = &wire.PastTrim{Position: forgotten, UnixMilli: unixMilli}, nil
	return nil
}

var errNotLab = errors.New("the configuration has a lab section, but this log was not founded as a lab")

func (f *Folder) newRecovery(founder Founder) (*Recovery, error) {
	before, err := f.Summary()
	if err != nil {
		return nil, err
	}
	if founder.Lab && !f.cluster().Lab {
		return nil, errNotLab
	}
	local, err := wire.DecodeLocal(f.found.State.Local)
	if err != nil {
		return nil, err
	}
	last := f.Log.Last()
	return &Recovery{
		Before: before, End: last, dir: f.dir, founder: founder, term: max(f.found.State.Term, last.Term) + 1,
		ageClock: upkeep.LastAgeReading(local.AgeClockUnixNano, f.Log.Segments(), founder.Now),
	}, nil
}

// findDamagedIDs has the index check every run, and mark those that fail.
func (f *Folder) findDamagedIDs(progress *Progress) error {
	progress.Set("checking IDs", 0, 0)
	if err := f.index.Verify(); err != nil && !errors.Is(err, ids.ErrDamaged) {
		return err
	}
	return nil
}

// replay reads the log from an index on, and returns the state at its end, or
// before the first damage, which is then the error.
func (f *Folder) replay(ctx context.Context, from uint64, progress *Progress) (state.Snapshot, error) {
	var s state.State
	s.Restore(f.Snapshot)
	report := f.reporter(progress)
	err := f.walk(ctx, from,
		func(entries []*raftpb.Entry) error { return errors.Join(report(entries), applyAll(&s, entries)) },
		f.unlessTrimmed(func(index uint64) error { return &logstore.DamageError{Index: index} }))
	return s.Snapshot(), err
}

func (r *Recovery) force(ctx context.Context, current state.Snapshot) (err error) {
	old, founder := current.Checkpoint.Cluster, r.founder
	if err := founder.checkDown(ctx, old); err != nil {
		return err
	}
	members, err := founder.members(old.Roster)
	if err != nil {
		return err
	}
	r.old = old
	endTerm := r.End.Term
	if r.label.Salvaged { // stand-ins hold the place of some records
		endTerm = 0
	}
	r.snapshot, err = current.Force(state.Forcing{
		Index: r.End.Index + 1, End: r.End.Position, KeptThrough: r.KeptThrough,
		Epoch: state.NextEpoch(old, founder.Simulated.now(), founder.Simulated.Draw(), founder.OtherEpochs...), EndTerm: endTerm,
		Members: members,
	})
	r.Cluster = r.snapshot.Checkpoint.GetCluster()
	if err != nil || founder.Rights == nil {
		return inPlainWords(err)
	}
	r.snapshot.Grant(founder.Rights)
	return nil
}

// inPlainWords keeps the state's refusal from passing for an answer of the cluster.
func inPlainWords(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return errors.New(refusal.Message)
	}
	return err
}

// Gateways counts those that may write in the new epoch, and those that are revoked.
func (r *Recovery) Gateways() (live, revoked int) {
	var s state.State
	s.Restore(r.snapshot)
	for g := s.Gateways.ByNumber(1); g != nil; g = s.Gateways.ByNumber(g.Number + 1) {
		if public := g.Public(); int(public.Retired) < len(public.Keys) {
			live++
		}
	}
	return live, s.Gateways.Count() - live
}

// Carry makes the recovery. No validator runs on the folder until it has
// finished, and after an interruption it can be planned and carried again.
func (r *Recovery) Carry(ctx context.Context) error {
	// The plan may be hours old by now.
	if err := r.founder.checkDown(ctx, r.old); err != nil {
		return err
	}
	if err := r.label.Write(r.dir); err != nil {
		return err
	}
	if err := ids.RemoveTops(r.dir); err != nil {
		return err
	}
	if r.staleIDs {
		if err := r.cutIDs(); err != nil {
			return err
		}
	}
	f, err := Open(r.dir, r.founder.SegmentBytes, r.founder.Simulated)
	if err != nil {
		return err
	}
	if err := errors.Join(r.beginEpoch(f), f.Close()); err != nil {
		return err
	}
	if err := checkNewEpoch(r.dir); err != nil {
		return err
	}
	return removeLabel(r.dir)
}

func (r *Recovery) cutIDs() error {
	f, err := Inspect(r.dir)
	if err != nil {
		return err
	}
	return errors.Join(f.index.Cut(r.End.Position), f.Close())
}

// beginEpoch commits the whole log with an entry of a new term, and puts the new
// state at that entry, so that no validator applies an older change of members to it.
func (r *Recovery) beginEpoch(f *Folder) error {
	id, index := r.Cluster.Roster.Member(r.founder.Name).Voter, r.snapshot.Checkpoint.Index
	local, err := (&wire.Local{
		Run: id, Start: &wire.Start{RaftId: id, Id: id, Entry: &wire.Mark{}},
		Name: r.founder.Name, RaftId: id, LogId: r.Cluster.LogId, Epoch: r.Cluster.Epoch, AgeClockUnixNano: r.ageClock,
	}).Encode()
	if err != nil {
		return err
	}
	if r.closeFile {
		if err := f.Log.Rotate(); err != nil {
			return err
		}
	}
	first := &raftpb.Entry{Index: new(index), Term: new(r.term), Type: raftpb.EntryNormal.Enum()}
	stored := logstore.State{Term: r.term, Commit: index, Counter: f.found.State.Counter + 1, Local: local}
	if err := f.Log.Append([]*raftpb.Entry{first}, stored); err != nil {
		return err
	}
	if err := f.Log.Sync(); err != nil {
		return err
	}
	if err := errors.Join(f.Log.ClearSuspect(), f.Log.ClearTailCut()); err != nil {
		return err
	}
	if r.founder.SetMarker != nil {
		if err := r.founder.SetMarker(id, stored.Counter); err != nil {
			return err
		}
	}
	return r.snapshot.Save(r.dir, state.Snapshot{})
}
