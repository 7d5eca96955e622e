package archive

import (
	"context"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// readBytes keeps each read of the log short, so that no sync waits long behind it.
	readBytes       = 1 << 20
	maxMessageBytes = 500
)

// Sizes are no part of the format.
type Sizes struct {
	ObjectBytes int
	// ObjectTime, unless zero, ends an object whose entries take so long to read, so that an interruption on a thin link loses little.
	ObjectTime time.Duration
	// These count objects: those of one kind that are on their way at once, that one round uploads, that a manifest names by itself, and that fill a list.
	AtOnce, Round, Loose, List int
}

// DefaultSizes put a billion objects within three lists of a manifest.
var DefaultSizes = Sizes{ObjectBytes: 16 << 20, AtOnce: 8, Round: 32, Loose: 32, List: 1024}

// Log is what an upload needs of a logstore.Log.
type Log interface {
	Base() record.Mark
	Entries(lo, hi uint64, maxBytes int) ([]*raftpb.Entry, error)
	IndexOf(position uint64) (uint64, error)
	MarkAt(index uint64) (record.Mark, error)
}

// Index is what it needs of an ids.Index.
type Index interface {
	Sealed() uint64
	Forgotten() uint64
	Export(at ids.Export) (piece []byte, next ids.Export, err error)
}

// Source is a validator, a cluster or a backup at one moment.
type Source struct {
	Log   Log
	Index Index
	// State is as of Applied. Commanded is the last entry that changed a gateway, a token or a setting.
	State     state.Snapshot
	Applied   record.Mark
	Commanded uint64
	// AsOf, unless zero, is a time before which nothing had committed after Applied.
	AsOf time.Time
	// Every entry after Start must be archived. Trim is where a restore may begin.
	Start, Trim record.Mark
	// TimesThrough, unless nil, returns a timeindex.Summary of exactly the records through a position.
	TimesThrough func(position uint64) ([]byte, error)
	// TrimDue is the position through which a trim waits for its records to be read again.
	TrimDue uint64
	// CheckExpired has that reading begin anew, since what it found is too old.
	CheckExpired bool
	// Taken counts the bytes that a validator has applied since it started.
	Taken uint64
	// Busy puts off the scrub.
	Busy bool
	// Pace, unless nil, returns once so many bytes may be read at a position.
	Pace func(position uint64, bytes int)
}

// Uploader adds to an archive in rounds. All that it must remember is in the replicated state, so any other can take over.
type Uploader struct {
	Name string
	Sizes
	// OnMend, unless nil, is told of damage that a new upload replaces.
	OnMend func(damage error)

	ids *idCopy
	// behind says that the last round left work.
	behind bool
	// surveyed says that it has read all of the state, and the lists that the manifest names.
	surveyed bool
	pace     pace
	latency  latency
	stall    stall
}

// round takes the archive from one manifest to the next.
type round struct {
	*Uploader
	Source
	store
	cluster    *wire.Cluster
	setting    *wire.Archive
	recipients []age.Recipient
	manifest   *Manifest
	// With changed, the manifest must be stored even if it gains no entry.
	more, changed, isBackup, surveys bool
	// lostTrack is as in wire.ArchiveReport.
	lostTrack bool
	// stopAt is zero if nobody would take over.
	stopAt time.Time
	// listedFirst is the manifest that a restore would have taken as the round began.
	listedFirst string
	// These are as in wire.ArchiveProgress.
	checked, scrubbedOthers uint64
	scrubbed                *wire.Mark
}

// Step does one round, and returns what the log is to be told. With more, the next should follow at once.
func (u *Uploader) Step(ctx context.Context, b bucket.Bucket, source Source) (report *wire.ArchiveReport, more bool) {
	cluster := source.State.Checkpoint.Cluster
	r := &round{Uploader: u, Source: source, store: store{b}, cluster: cluster, setting: cluster.Archive}
	r.checked, r.scrubbed, r.scrubbedOthers = state.Checked(cluster), r.setting.Progress.GetScrubbed(), r.setting.Progress.GetScrubbedOthers()
	if err := r.open(ctx); err != nil {
		return Failure(cluster, err), false
	}
	if r.CheckExpired { // The next round reads, so that every validator sees the position move.
		r.checked, r.more, r.TrimDue = r.Trim.Position, r.TrimDue > r.Trim.Position, 0
	}
	damage := r.scrubBriefly(ctx) // which keeps no new record out
	if last := r.setting.Progress; r.setting.Problem != nil && damage == nil || last != nil && last.Uploader != u.Name {
		u.pace.beWary(r.ObjectBytes)
	}

	// Together these fill both directions of the link.
	var due reread
	var added additions
	began := time.Now()
	r.stopAt = began.Add(roundTime)
	transfers, moving := errgroup.WithContext(ctx)
	transfers.SetLimit(r.AtOnce)
	transfers.Go(func() error { due = r.readDue(moving); return nil })
	transfers.Go(func() (err error) { added.ids, err = r.saveIDs(moving); return err })
	transfers.Go(func() (err error) { added.records, err = r.putNews(moving); return err })
	err := transfers.Wait()
	waited := max(waves(len(added.records), r.AtOnce)*u.latency.upload, waves(len(due.parts), u.pace.of(r.AtOnce))*u.latency.read)
	if u.pace.note(time.Since(began) - waited); err != nil {
		return Failure(cluster, err), false
	}

	r.noteStall(due.err)
	if err := r.clearForTrim(ctx, due); damage == nil && err != nil {
		damage = err
		r.scrubAtDamage(due)
	}
	if err := r.publish(ctx, added); err != nil {
		return Failure(cluster, err), false
	}
	if err := r.syncInherited(ctx, damage); err != nil {
		return Failure(cluster, err), false
	}
	report = Failure(cluster, damage)
	report.LostTrack = r.lostTrack
	report.Progress, u.behind, u.surveyed = r.progress(), r.more, u.surveyed || r.surveys && damage == nil
	return report, r.more
}

// syncInherited comes before the log relies on objects that an operator has moved here, or has put back.
func (r *round) syncInherited(ctx context.Context, damage error) error {
	was := api.ArchiveProblem(r.setting.Problem.GetReason())
	cured := damage == nil && (was == api.ArchiveDamaged || was == api.ArchiveEmptied)
	if folder, caches := r.Bucket.(bucket.Syncer); caches && (cured || state.Archived(r.cluster) == nil) {
		return folder.Sync(ctx)
	}
	return nil
}

// Failure reports an error, unless that is nil, and no progress.
func Failure(cluster *wire.Cluster, err error) *wire.ArchiveReport {
	report := &wire.ArchiveReport{Version: cluster.Archive.Version, Epoch: cluster.Epoch}
	if err != nil {
		message := err.Error()
		report.Problem = &wire.ArchiveProblem{Reason: string(ReasonOf(err)), Message: strings.ToValidUTF8(message[:min(len(message), maxMessageBytes)], "")}
	}
	return report
}

func (r *round) progress() *wire.ArchiveProgress {
	m := r.manifest
	progress := &wire.ArchiveProgress{Epoch: m.Epoch, Manifest: m.Name, After: m.Start.Position, Uploader: r.Name, Checked: r.checked, Scrubbed: r.scrubbed, ScrubbedOthers: r.scrubbedOthers}
	if m.Restorable() {
		progress.Index, progress.Position = m.End.Index, m.End.Position
	}
	return progress
}

func (r *round) open(ctx context.Context) (err error) {
	if r.recipients, err = parseRecipients(r.setting.Recipients); err == nil {
		r.manifest, err = r.resume(ctx)
	}
	return err
}

// additions are in the bucket, but in no stored manifest.
type additions struct {
	ids     bool
	records []Ref
}

// extend asks the source for one thing at a time.
func (r *round) extend(ctx context.Context) (err error) {
	var added additions
	if added.ids, err = r.saveIDs(ctx); err != nil {
		return err
	}
	return r.publish(ctx, added)
}

// putNews uploads a round's share of the entries, if they are a reason for a manifest.
func (r *round) putNews(ctx context.Context) ([]Ref, error) {
	end := r.manifest.End
	if !r.Exceeds(end.Index, end.Position) {
		return nil, nil
	}
	return r.putEntries(ctx, end, r.Applied.Index, r.hasShare)
}

// publish stores the next manifest, if there is a reason for one.
func (r *round) publish(ctx context.Context, added additions) error {
	m := r.manifest
	if m.TimesBefore == nil && m.Start.Position > 0 && r.TimesThrough != nil {
		times, err := r.TimesThrough(m.Start.Position)
		if err != nil {
			return r.unreadable(err)
		}
		m.TimesBefore = times
	}
	undated := m.AsOf != nil && m.AsOf.IsZero() && !r.AsOf.IsZero()
	r.changed = r.changed || undated || m.State != nil && m.State.Cursors != cursorsOf(r.State)
	// Each report is an entry too, and is no reason for another manifest.
	if !added.ids && !r.changed && m.Trimmed == r.Trim.Position && !r.Exceeds(m.End.Index, m.End.Position) && r.inPlace(ctx) {
		return r.confirm(ctx)
	}
	if m.AsOf == nil && r.setting.Progress == nil { // it may be an import
		m.AsOf = new(time.Time)
	} else if m.AsOf == nil {
		m.AsOf = new(m.CompleteAsOf())
	}
	if err := r.saveEntries(ctx, added.records); err != nil {
		return err
	}
	if m.End.Index < r.Applied.Index {
		r.more = true
	} else if err := r.saveState(ctx, r.State); err != nil {
		return err
	} else if !r.AsOf.IsZero() {
		m.AsOf = new(r.AsOf.UTC().Truncate(time.Second))
	}
	m.Trimmed, m.Time = r.Trim.Position, time.Now().UTC().Truncate(time.Second)
	began := time.Now()
	if err := r.putManifest(ctx, m, r.cluster.IndexKey, r.listedFirst); err != nil {
		return err
	}
	r.latency.note(time.Since(began) / time.Duration(len(copiesOf(m.Name))))
	return r.confirm(ctx)
}

// inPlace reports whether the manifest is stored twice, and where it will be looked for.
func (r *round) inPlace(ctx context.Context) bool {
	m := r.manifest
	if m.State == nil || m.Name != r.listedFirst && m.Restorable() {
		return false
	}
	_, err := r.readCopies(ctx, Object{Name: m.Name})
	return !isDamage(err)
}

// Exceeds reports whether the source has a record or a command after some place in the log.
func (s *Source) Exceeds(index, position uint64) bool {
	return s.Applied.Position > position || max(s.Commanded, s.State.Checkpoint.Cluster.Roster.GetIndex()) > index
}

// saveEntries lists the round's entries in the manifest, and first uploads them unless that is done.
func (r *round) saveEntries(ctx context.Context, added []Ref) (err error) {
	m := r.manifest
	if len(added) == 0 {
		added, err = r.putEntries(ctx, m.End, r.Applied.Index, r.hasShare)
	}
	if err != nil || len(added) == 0 {
		return err
	}
	records, err := r.fold(ctx, slices.Concat(m.Records, added), r.Sizes)
	if ReasonOf(err) == api.ArchiveDamaged && r.mendLists(ctx) == nil {
		records, err = r.fold(ctx, slices.Concat(m.Records, added), r.Sizes)
	}
	m.Records, m.End = records, added[len(added)-1].Through
	m.LastBatch = lastBatch(r.Log, m.End)
	return err
}

// hasShare reports whether so many new objects are enough for one round.
func (r *round) hasShare(objects int) bool { return objects >= r.Round || objects > 0 && r.late() }

// putEntries stops at an entry's index, or once it has enough objects.
func (r *round) putEntries(ctx context.Context, after Mark, through uint64, enough func(objects int) bool) (refs []Ref, err error) {
	uploads, uploading := errgroup.WithContext(ctx)
	uploads.SetLimit(r.AtOnce)
	var added []*Ref
	for after.Index < through && !enough(len(added)) && uploading.Err() == nil {
		s, err := r.readAfter(after, through)
		if err != nil {
			_ = uploads.Wait() // the round has failed either way
			return nil, err
		}
		ref := new(Ref)
		added, after = append(added, ref), s.through
		uploads.Go(func() (err error) { *ref, err = r.putStretch(uploading, s); return err })
	}
	err = uploads.Wait()
	for _, ref := range added {
		refs = append(refs, *ref)
	}
	return refs, err
}

func (r *round) putStretch(ctx context.Context, s *stretch) (ref Ref, err error) {
	ref = Ref{After: s.after, Through: s.through, RowsTwice: true, Commands: new(countCommands(s.entries))}
	if ref.Times, err = timesOf(s.entries); err != nil {
		return ref, err
	}
	data, err := encrypt(r.recipients, s.encode(ref.RowsTwice))
	if err != nil {
		return ref, err
	}
	ref.Object, err = r.put(ctx, recordsFolder, s.after.Index+1, data)
	return ref, err
}

// readAfter reads the entries for one object.
func (r *round) readAfter(after Mark, through uint64) (*stretch, error) {
	s, size := &stretch{after: after, through: after}, r.pace.of(r.ObjectBytes)
	for began := time.Now(); s.through.Index < through && s.bytes < size && (r.ObjectTime == 0 || s.bytes == 0 || time.Since(began) < r.ObjectTime); {
		if err := r.readOn(s, through, min(readBytes, size-s.bytes)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// readOn adds at least one of the log's next entries to a stretch.
func (r *round) readOn(s *stretch, through uint64, maxBytes int) error {
	if r.Pace != nil {
		r.Pace(s.through.Position+1, readBytes)
	}
	entries, err := r.Log.Entries(s.through.Index+1, through+1, maxBytes)
	if err != nil {
		return r.unreadable(err)
	}
	for _, e := range entries {
		if err := s.add(e); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) putSecret(ctx context.Context, folder string, index uint64, parts [][]byte) (Object, error) {
	data, err := encrypt(r.recipients, parts)
	if err != nil {
		return Object{}, err
	}
	return r.put(ctx, folder, index, data)
}
