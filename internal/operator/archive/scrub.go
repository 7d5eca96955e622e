package archive

import (
	"cmp"
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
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
	if from >= due {
		return reread{reached: from}
	}
	var parts []*Part
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(r.AtOnce)
	reached, size := due, 0
	for ref, err := range r.objects(ctx, r.manifest.Records, func(ref *Ref) bool {
		// A trim may take the commands after its last record too.
		return ref.Through.Index > r.Trim.Index && ref.Through.Position >= from && ref.After.Position <= due
	}) {
		if ref.After.Position > from+1 && (len(parts) >= checkObjects || size >= r.Round*r.ObjectBytes) {
			reached = ref.After.Position - 1
			break
		}
		part := &Part{Ref: ref, Err: err}
		if parts, size = append(parts, part), size+ref.Bytes; err == nil {
			reads.Go(func() error {
				if part.Err = r.read(reading, ref.Object, io.Discard); ReasonOf(part.Err) == api.ArchiveDamaged {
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
		}
	}
	r.checked, r.more = due.reached, r.more || due.more
	return nil
}

// scrub reads a little more of the archive, and notes how far it came. It stops before
// damage that it cannot mend, so every round reports that until the object is back.
func (r *round) scrub(ctx context.Context) error {
	if r.setting.Problem != nil {
		if err := r.mendLists(ctx); err != nil {
			return err
		}
	} else if r.Busy || r.behind {
		return nil
	}
	return cmp.Or(r.scrubRecords(ctx), r.scrubOthers(ctx))
}

func (r *round) scrubRecords(ctx context.Context) error {
	if r.scrubbed.GetIndex() >= r.manifest.End.Index {
		r.scrubbed = nil
	}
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

// scrubOthers reads one object of the state, and one of each set of IDs.
func (r *round) scrubOthers(ctx context.Context) error {
	err := r.dropDamaged(ctx, func(objects []Object, _ bool) []Object { return objects[r.scrubbedOthers%uint64(len(objects)):][:1] })
	if err == nil {
		r.scrubbedOthers++
	}
	return err
}

// dropDamaged reads the objects that pick takes from the state and from each set of IDs. The cluster
// holds all of those, so the manifest drops a set that is damaged, and it is uploaded as if it were new.
func (r *round) dropDamaged(ctx context.Context, pick func(objects []Object, ofIDs bool) []Object) (failure error) {
	m := r.manifest
	read := func(saved *SavedIDs) error {
		objects, err := r.objectsOfIDs(ctx, saved)
		if saved == nil {
			objects = m.State.objects()
		}
		if len(objects) > 0 {
			for _, o := range pick(objects, saved != nil) {
				err = cmp.Or(err, r.read(ctx, o, io.Discard))
			}
		}
		return err
	}
	damaged := func(saved *SavedIDs) bool { // nil stands for the state
		err := read(saved)
		if ReasonOf(err) == api.ArchiveDamaged { // one wrong answer must not start a copy that takes hours
			err = read(saved)
		}
		if ReasonOf(err) != api.ArchiveDamaged {
			failure = cmp.Or(failure, err)
			return false
		}
		r.noteMend(err)
		return true
	}
	if m.State != nil && damaged(nil) {
		m.State = nil
	}
	if m.FirstIDs != nil && damaged(m.FirstIDs) {
		m.FirstIDs, m.IDs, r.ids = nil, nil, nil
	}
	if m.IDs != nil && damaged(m.IDs) {
		m.IDs, r.ids = m.FirstIDs, nil
	}
	return failure
}
