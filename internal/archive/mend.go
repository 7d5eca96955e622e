package archive

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
)

// readOrMend reads a part, unless that has already failed, and mends what it can. It fails while any damage is left.
func (r *round) readOrMend(ctx context.Context, ref Ref, failure error) error {
	if failure == nil {
		failure = r.read(ctx, ref.Object, io.Discard)
	}
	if !isDamage(failure) {
		return failure
	}
	if lost, err := r.mend(ctx, ref, failure); err != nil || lost == nil {
		return err
	}
	return failure
}

// mend uploads a damaged part anew, as far as the log still holds its entries. The rest
// is lost, and stays listed under the old name, so that the object can be put back.
func (r *round) mend(ctx context.Context, ref Ref, damage error) (lost *Ref, err error) {
	after := ref.After
	var front []Ref
	if base := Mark(r.Log.Base()); base.Index >= ref.Through.Index {
		return &ref, nil
	} else if base.Index > after.Index {
		after, front = base, clip([]Ref{ref}, base)
		if saved, err := r.saveFront(ctx, ref, base); err != nil {
			return nil, err
		} else if saved != nil {
			front[0] = *saved
		} else {
			lost = &front[0]
		}
	}
	fresh, err := r.putEntries(ctx, after, ref.Through.Index, func(int) bool { return false })
	if err != nil {
		return nil, err
	}
	if !tiles(slices.Concat(front, fresh), ref.After, ref.Through) {
		return nil, errOtherEntry(ref.Through)
	}
	for range ref.Height {
		list, err := r.putList(ctx, fresh)
		if err != nil {
			return nil, err
		}
		fresh = []Ref{list}
	}
	mended, err := r.replace(ctx, r.manifest.Records, ref, append(front, fresh...))
	if err == nil {
		r.manifest.Records = mended
		r.noteMend(damage)
	}
	return lost, err
}

// saveFront uploads a damaged object's entries through the log's start, or returns nil unless they are all
// intact. Anybody could forge their checksums, so with the log's entries they must give the object's hash.
func (r *round) saveFront(ctx context.Context, ref Ref, base Mark) (*Ref, error) {
	if ref.Height > 0 || r.manifest.Encrypted {
		return nil, nil
	}
	data, err := r.get(ctx, ref.Object)
	if err != nil && !isDamage(err) {
		return nil, err
	}
	front, err := decodeEntries(clip([]Ref{ref}, base)[0], data)
	if err != nil {
		return nil, nil //nolint:nilerr // the damage is among them
	}
	whole := *front
	for whole.through.Index < ref.Through.Index {
		if err := r.readOn(&whole, ref.Through.Index, readBytes); err != nil {
			return nil, err
		}
	}
	// A new epoch cuts an object at its last batch, though the log may keep the commands after that.
	for ref.Cut && whole.through.Position == ref.Through.Position && whole.through.Index < r.Applied.Index && sizeOf(whole.encode(ref.RowsTwice)) < ref.Bytes {
		if err := r.readOn(&whole, whole.through.Index+1, readBytes); err != nil {
			return nil, err
		}
	}
	if !isIntact(ref.Name, slices.Concat(whole.encode(ref.RowsTwice)...)) {
		return nil, nil
	}
	saved, err := r.putStretch(ctx, front)
	return &saved, err
}

// readOrMendList is readOrMend for a list, which also keeps both of its copies.
func (r *round) readOrMendList(ctx context.Context, list Ref) error {
	kept := list
	if err := r.keepTwice(ctx, &kept.Object); err != nil {
		return r.readOrMend(ctx, list, err)
	} else if kept.Object == list.Object {
		return nil
	}
	records, err := r.replace(ctx, r.manifest.Records, list, []Ref{kept})
	if err == nil {
		r.manifest.Records = records
	}
	return err
}

// mendLists takes those that the manifest names itself. No upload gets past a list that it must add to.
func (r *round) mendLists(ctx context.Context) error {
	for _, ref := range r.manifest.Records {
		if ref.Height > 0 {
			if err := r.readOrMendList(ctx, ref); err != nil {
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
