package archive

import (
	"context"
	"io"

	"github.com/weirlog/weir/internal/network/wire"
)

// scrubObjects bounds the requests of one round's scrub, and ObjectBytes what it reads.
const scrubObjects = 8

// scrub reads a little more of the archive, and notes how far it came. It stops
// before damage, so every round reports that until the object is back.
func (r *round) scrub(ctx context.Context, progress *wire.ArchiveProgress) error {
	progress.Scrubbed, progress.ScrubbedOthers = r.setting.Progress.GetScrubbed(), r.setting.Progress.GetScrubbedOthers()
	if (r.Busy || r.more) && r.setting.Problem == nil {
		return nil
	}
	if progress.Scrubbed.GetIndex() >= r.setting.Progress.GetIndex() { // the rest has only just been read back
		progress.Scrubbed = nil
	}
	count, size := 0, 0
	for ref, err := range r.objects(ctx, r.manifest.Records, afterIndex(progress.Scrubbed.GetIndex())) {
		if err == nil {
			err = r.read(ctx, ref.Object, io.Discard)
		}
		if err != nil {
			return err
		}
		progress.Scrubbed = &wire.Mark{Index: ref.Through.Index, Position: ref.Through.Position}
		if count, size = count+1, size+ref.Bytes; count == scrubObjects || size >= r.ObjectBytes || ref.Through.Index >= r.setting.Progress.GetIndex() {
			break
		}
	}
	others, err := r.others(ctx)
	if err == nil && len(others) > 0 {
		progress.ScrubbedOthers %= uint64(len(others))
		if err = r.read(ctx, others[progress.ScrubbedOthers], io.Discard); err == nil {
			progress.ScrubbedOthers++
		}
	}
	return err
}

// others lists the objects besides records that a restore needs.
func (r *round) others(ctx context.Context) (objects []Object, err error) {
	if r.manifest.State != nil {
		objects = append(objects, r.manifest.State.Checkpoint)
		for _, page := range r.manifest.State.Pages {
			objects = append(objects, page.Object)
		}
	}
	for _, saved := range []*SavedIDs{r.manifest.FirstIDs, r.manifest.IDs} {
		list, err := r.idObjects(ctx, saved)
		if err != nil {
			return nil, err
		}
		for _, o := range list {
			objects = append(objects, o.Object)
		}
	}
	return objects, nil
}
