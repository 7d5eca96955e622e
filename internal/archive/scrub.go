package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
)

// These bound the requests with which one round scrubs, and checks for a trim. Sizes bound what they read.
const scrubObjects, checkObjects = 8, 64

// reread is what came of reading parts again, through a position.
type reread struct {
	parts   []*Part
	reached uint64
	more    bool
	err     error
}

// readDue reads again the records that are about to be trimmed. The bucket may have lost them since their upload.
// It changes nothing in the round, so it can run beside the uploads.
func (r *round) readDue(ctx context.Context) reread {
	from, due := r.checked, min(r.TrimDue, r.manifest.End.Position)
	if from >= due || r.restsFromStall() {
		return reread{reached: from}
	}
	var parts []*Part
	s := store{impatient{r.Bucket}}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(r.pace.of(r.AtOnce))
	reached, size := due, 0
	for ref, err := range s.objects(ctx, r.manifest.Records, func(ref *Ref) bool {
		// A trim may take the commands after its last record too.
		return ref.Through.Index > r.Trim.Index && ref.Through.Position >= from && ref.After.Position <= due
	}) {
		if ref.After.Position > from+1 && (len(parts) >= checkObjects || size >= r.Round*r.ObjectBytes || r.late()) {
			reached = ref.After.Position - 1
			break
		}
		if errors.Is(err, bucket.ErrStalled) { // a list, which its mend would wait for again
			_ = reads.Wait()
			return reread{err: err}
		}
		part := &Part{Ref: ref, Err: err}
		if parts, size = append(parts, part), size+ref.Bytes; err == nil {
			reads.Go(func() error {
				if part.Err = s.read(reading, ref.Object, io.Discard); isDamage(part.Err) {
					return nil
				}
				return part.Err
			})
		}
	}
	err := reads.Wait()
	return reread{parts, reached, reached < due, err}
}

// clearForTrim lets a trim pass the parts that were intact, or that it can mend.
func (r *round) clearForTrim(ctx context.Context, due reread) error {
	if due.err != nil {
		return due.err
	}
	from := r.checked
	for _, part := range due.parts {
		if r.checked = max(from+1, part.After.Position) - 1; part.Err != nil {
			if err := r.readOrMend(ctx, part.Ref, part.Err); err != nil {
				return err
			}
			part.Err = nil
		}
	}
	r.checked, r.more = due.reached, r.more || due.more
	return nil
}

// scrubAtDamage moves the scrub to the first damage that was found for a trim. The trim's request ends, but the scrub stays there.
func (r *round) scrubAtDamage(due reread) {
	if i := slices.IndexFunc(due.parts, func(p *Part) bool { return isDamage(p.Err) }); i >= 0 {
		r.scrubbed = wire.MarkOf(record.Mark(due.parts[i].After))
	}
}

// scrub reads a little more of the archive, and notes how far it came. It stops before
// damage that it cannot mend, so every round reports that until the object is back.
func (r *round) scrub(ctx context.Context) error {
	if r.setting.Problem == nil && (r.Busy || r.behind) {
		return nil
	}
	// What an earlier release or a move has left with one copy should not wait for its turn.
	if r.surveys = !r.surveyed || r.setting.Progress == nil; r.surveys || r.setting.Problem != nil {
		if err := r.mendLists(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(r.scrubRecords(ctx), r.scrubOthers(ctx))
}

// scrubRecords begins the next pass in the round that ends one. By the following round there may be new objects again.
func (r *round) scrubRecords(ctx context.Context) error {
	fromStart := r.scrubbed == nil
	if err := r.scrubOn(ctx); err != nil || fromStart || r.scrubbed.GetIndex() < r.manifest.End.Index {
		return err
	}
	r.scrubbed = nil
	return r.scrubOn(ctx)
}

func (r *round) scrubOn(ctx context.Context) error {
	count, size := 0, 0
	for ref, err := range r.objects(ctx, r.manifest.Records, afterIndex(r.scrubbed.GetIndex())) {
		if err := r.readOrMend(ctx, ref, err); err != nil {
			return err
		}
		r.scrubbed = &wire.Mark{Index: ref.Through.Index, Position: ref.Through.Position}
		if count, size = count+1, size+ref.Bytes; count == scrubObjects || size >= r.ObjectBytes {
			break
		}
	}
	return nil
}

// scrubOthers reads one list of each height, one object of the state, and one of each set of IDs.
func (r *round) scrubOthers(ctx context.Context) error {
	err := cmp.Or(r.scrubLists(ctx), r.dropDamaged(ctx, func(objects []*Object, ofIDs bool) []*Object {
		if r.surveys && !ofIDs {
			return objects
		}
		return objects[r.scrubbedOthers%uint64(len(objects)):][:1]
	}))
	if err == nil {
		r.scrubbedOthers++
	}
	return err
}

// scrubLists takes another path down the tree in each round.
func (r *round) scrubLists(ctx context.Context) (err error) {
	for refs, turn := r.manifest.Records, r.scrubbedOthers; ; {
		lists := slices.DeleteFunc(slices.Clone(refs), func(ref Ref) bool { return ref.Height == 0 })
		if len(lists) == 0 {
			return nil
		}
		list, before := lists[turn%uint64(len(lists))], r.manifest.Mend
		if err := r.readOrMendList(ctx, list); err != nil || r.manifest.Mend != before {
			return err
		}
		if refs, err = r.children(ctx, list); err != nil {
			return err
		}
		turn /= uint64(len(lists))
	}
}

// dropDamaged reads the objects that pick takes from the state and from each set of IDs. The cluster
// holds all of those, so the manifest drops a set that is damaged, and it is uploaded as if it were new.
func (r *round) dropDamaged(ctx context.Context, pick func(objects []*Object, ofIDs bool) []*Object) (failure error) {
	m := r.manifest
	damaged := func(objects []*Object, ofIDs bool, err error) bool {
		if err == nil && len(objects) > 0 {
			for _, o := range pick(objects, ofIDs) {
				if err = r.keepTwice(ctx, o); err != nil {
					break
				}
			}
		}
		if !isDamage(err) {
			failure = cmp.Or(failure, err)
			return false
		}
		r.noteMend(err)
		return true
	}
	damagedIDs := func(saved *SavedIDs) bool {
		if err := r.keepTwice(ctx, &saved.List); err != nil {
			return damaged(nil, true, err)
		}
		objects, err := r.objectsOfIDs(ctx, saved)
		return damaged(objects, true, err)
	}
	if m.State != nil && damaged(m.State.objects(), false, nil) {
		m.State = nil
	}
	if m.FirstIDs != nil && damagedIDs(m.FirstIDs) {
		m.FirstIDs, m.IDs, r.ids = nil, nil, nil
	}
	if m.IDs != nil && damagedIDs(m.IDs) {
		m.IDs, r.ids = m.FirstIDs, nil
	}
	return failure
}
