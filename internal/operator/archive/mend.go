package archive

import (
	"context"
	"crypto/rand"
	"io"
	"math"
	"slices"

	"github.com/weirlog/weir/api"
)

// readOrMend reads a part, unless that has already failed. It uploads a damaged one anew, if the log still holds its entries.
func (r *round) readOrMend(ctx context.Context, ref Ref, failure error) error {
	if failure == nil {
		failure = r.read(ctx, ref.Object, io.Discard)
	}
	if ReasonOf(failure) != api.ArchiveDamaged || ref.After.Index < r.Log.Base().Index {
		return failure
	}
	fresh, err := r.putEntries(ctx, ref.After, ref.Through.Index, math.MaxInt)
	if err != nil {
		return err
	}
	if !tiles(fresh, ref.After, ref.Through) {
		return errOtherEntry(ref.Through)
	}
	for range ref.Height {
		list, err := r.putList(ctx, fresh)
		if err != nil {
			return err
		}
		fresh = []Ref{list}
	}
	mended, err := r.replace(ctx, r.manifest.Records, ref, fresh)
	if err == nil {
		r.manifest.Records = mended
		r.noteMend(failure)
	}
	return err
}

// mendLists takes those that the manifest names itself. No upload gets past a list that it must add to.
func (r *round) mendLists(ctx context.Context) error {
	for _, ref := range r.manifest.Records {
		if ref.Height > 0 {
			if err := r.readOrMend(ctx, ref, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *round) noteMend(damage error) {
	r.manifest.Mend, r.changed = rand.Text(), true
	if r.OnMend != nil {
		r.OnMend(damage)
	}
}

// replace makes new copies of the lists above the old part.
func (s store) replace(ctx context.Context, refs []Ref, old Ref, fresh []Ref) ([]Ref, error) {
	i := slices.IndexFunc(refs, func(ref Ref) bool { return ref.Through.Index > old.After.Index })
	if refs[i].Height > old.Height {
		below, err := s.children(ctx, refs[i])
		if err == nil {
			below, err = s.replace(ctx, below, old, fresh)
		}
		if err != nil {
			return nil, err
		}
		list, err := s.putList(ctx, below)
		if err != nil {
			return nil, err
		}
		fresh = []Ref{list}
	}
	return slices.Concat(refs[:i], fresh, refs[i+1:]), nil
}
