package archive

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
)

const mostUnmended = 100

// Laps is how far a backup has come in reading itself back, a part in each run.
type Laps struct {
	// Retained and Trimmed are the next entries to check, among those that the cluster
	// still holds and those that it does not. Each has its own lap, so that a long
	// history does not delay the check of what can still be mended.
	Retained uint64 `json:"retained,omitempty"`
	Trimmed  uint64 `json:"trimmed,omitempty"`
	// IDObject counts the objects of IDs that have been read.
	IDObject int `json:"id_object,omitempty"`
	// Damaged is an entry of an object that every run must read again, or zero.
	Damaged uint64 `json:"unmended,omitempty"`
}

// Check is the part of a backup's run that reads old objects, and replaces damaged ones by new.
type Check struct {
	Laps
	// Bytes is how much each lap may read.
	Bytes int64

	Repaired int
	// InDoubt is set while the last manifest that can be restored lists an object that could not be read.
	InDoubt bool
	// Unmended are the first damaged parts whose entries the source no longer holds.
	Unmended []Ref
}

func (c *Check) check(ctx context.Context, r *round) error {
	m := r.manifest
	present, err := r.First(ctx, recordsFolder, math.MaxInt)
	if c.Unmended = nil; err != nil {
		return err
	}
	known := c.Damaged
	for ref, err := range r.objects(ctx, m.Records, func(ref *Ref) bool { return ref.After.Index < known && known <= ref.Through.Index }) {
		if err := c.checkPart(ctx, r, ref, err); err != nil {
			return err
		}
	}
	for ref, err := range r.objects(ctx, m.Records, afterIndex(0)) {
		if _, there := slices.BinarySearch(present, ref.Name); !there {
			if err := c.checkPart(ctx, r, ref, err); err != nil {
				return err
			}
		}
	}
	base := min(max(r.Log.Base().Index, m.Start.Index), m.End.Index)
	if err := c.lap(ctx, r, &c.Retained, base+1, m.End.Index); err != nil {
		return err
	}
	if err := c.lap(ctx, r, &c.Trimmed, m.Start.Index+1, base); err != nil {
		return err
	}
	return c.checkOthers(ctx, r)
}

// lap reads from the entry next through last, and then from first, until it is back or its bytes are spent.
func (c *Check) lap(ctx context.Context, r *round, next *uint64, first, last uint64) error {
	start, left := min(max(*next, first), last+1), c.Bytes
	for _, span := range [][2]uint64{{start, last}, {first, start - 1}} {
		within := func(ref *Ref) bool { return max(ref.After.Index+1, span[0]) <= min(ref.Through.Index, span[1]) }
		for ref, err := range r.objects(ctx, r.manifest.Records, within) {
			if err := c.checkPart(ctx, r, ref, err); err != nil {
				return err
			}
			if *next, left = ref.Through.Index+1, left-int64(ref.Bytes); left <= 0 {
				return nil
			}
		}
	}
	return nil
}

func (c *Check) checkPart(ctx context.Context, r *round, ref Ref, err error) error {
	if err == nil {
		err = r.read(ctx, ref.Object, io.Discard)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	if len(c.Unmended) == 0 {
		c.Damaged = ref.After.Index + 1
	}
	if !isDamage(err) {
		return fmt.Errorf("%w; retention no longer relies on this backup. If only that file fails, move it away, and the next run replaces it", err)
	}
	before := r.manifest.Mend
	lost, err := r.mend(ctx, ref, err)
	if c.InDoubt = c.InDoubt || err != nil || r.manifest.Mend != before; err != nil || lost == nil {
		return err
	}
	ref = *lost
	if len(c.Unmended) < mostUnmended && !slices.ContainsFunc(c.Unmended, func(known Ref) bool { return known.Name == ref.Name }) {
		c.Unmended = append(c.Unmended, ref)
	}
	c.Damaged = c.Unmended[0].Through.Index
	return nil
}

// checkOthers reads all of the state, and the next objects of IDs.
func (c *Check) checkOthers(ctx context.Context, r *round) error {
	from, before := c.IDObject, r.manifest.Mend
	err := r.dropDamaged(ctx, func(objects []*Object, ofIDs bool) []*Object {
		if !ofIDs {
			return objects
		}
		var picked []*Object
		for left := c.Bytes; left > 0 && len(picked) < len(objects); {
			o := objects[(from+len(picked))%len(objects)]
			picked, left = append(picked, o), left-int64(o.Bytes)
		}
		if len(picked) < len(objects) && (c.IDObject == from || from+len(picked) < c.IDObject) {
			c.IDObject = from + len(picked) // by the set that got least far, so that neither skips any
		}
		return picked
	})
	c.InDoubt = c.InDoubt || r.manifest.Mend != before
	return err
}
