package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"math"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	// IDs are saved again once a restore would copy this part more than the cluster retains.
	// Until then their records stand for them, so no trim waits for IDs.
	unsavedPart = 8
	// leastStale is how many objects of IDs must lie behind the horizon before a copy of the tombstones replaces them.
	leastStale = 8
)

// SavedIDs is what the ID index knew of the records through a mark.
type SavedIDs struct {
	// List holds the idObjects.
	List    Object `json:"list"`
	Through Mark   `json:"through"`
	// Compacted is the position through which they were copied in one go, from behind the horizon.
	Compacted uint64 `json:"compacted"`
	// Reach is the last position whose ID may be among their limits.
	Reach uint64 `json:"reach"`
}

// idObject holds some pieces of the run for a range of positions, each after its length (4).
type idObject struct {
	Object
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// idCopy may take many rounds, so that records need not wait for it.
type idCopy struct {
	// basis is what it adds to. It is void once another uploader or epoch has changed that.
	basis  idBasis
	result SavedIDs
	// It copies the positions from next through last, between done and rest.
	next, last uint64
	done, rest []idObject
	at         ids.Export
	// inherited counts those in done that the basis lists.
	inherited int
}

type idBasis struct {
	epoch           uint64
	ownerFile, list string
	start           Mark
}

func (m *Manifest) idBasis() idBasis {
	basis := idBasis{epoch: m.Epoch, ownerFile: m.OwnerFile, start: m.Start}
	if m.IDs != nil {
		basis.list = m.IDs.List.Name
	}
	return basis
}

func (s store) idObjects(ctx context.Context, saved *SavedIDs) (list []idObject, err error) {
	if saved != nil {
		err = s.getJSON(ctx, saved.List, &list)
	}
	return list, err
}

func (s store) objectsOfIDs(ctx context.Context, saved *SavedIDs) (objects []*Object, err error) {
	list, err := s.idObjects(ctx, saved)
	for _, o := range list {
		objects = append(objects, &o.Object)
	}
	return objects, err
}

// planIDs returns nil if no copy is due.
func (r *round) planIDs(ctx context.Context) (*idCopy, error) {
	m, horizon := r.manifest, r.cluster.Horizon.GetPosition()
	c := &idCopy{basis: m.idBasis(), next: 1}
	if m.IDs != nil {
		c.result = *m.IDs
	}
	if m.FirstIDs == nil && m.Start.Position > 0 {
		c.last, c.result = m.Start.Position, SavedIDs{Through: m.Start, Compacted: min(horizon, m.Start.Position)}
		return c, nil
	}
	saved, slack := c.result.Through.Position, (m.End.Position-r.Trim.Position)/unsavedPart
	if r.isBackup {
		slack = 0
	}
	if r.Trim.Index > m.End.Index || r.Trim.Position <= saved+slack {
		return nil, nil
	}
	list, err := r.idObjects(ctx, m.IDs)
	if forgotten := compactable(list, c.result.Compacted, horizon); forgotten > 0 {
		c.last, c.rest = list[forgotten-1].Last, list[forgotten:]
		c.result.Compacted = c.last
	} else {
		c.done, c.next, c.last, c.result.Through = list, saved+1, r.Trim.Position, Mark(r.Trim)
		c.inherited = len(list)
	}
	return c, err
}

// compactable counts the objects behind the horizon, if those have doubled in size. So each ID is copied only a few times.
func compactable(list []idObject, compacted, horizon uint64) (count int) {
	var stale, growth int
	for ; count < len(list) && list[count].Last <= horizon; count++ {
		if o := list[count]; o.Last <= compacted {
			growth -= o.Bytes
		} else {
			stale, growth = stale+1, growth+o.Bytes
		}
	}
	if stale < leastStale || growth < 0 {
		return 0
	}
	return count
}

// saveIDs does a round's share of a copy, and reports whether that has changed the manifest.
func (r *round) saveIDs(ctx context.Context) (changed bool, err error) {
	if r.ids == nil || r.ids.basis != r.manifest.idBasis() {
		planned, err := r.planIDs(ctx)
		if r.ids = nil; err != nil || planned == nil {
			return false, err
		}
		r.ids, planned.at = planned, ids.NewExport(planned.next, planned.last)
	}
	c := r.ids
	if r.Index.Sealed() < c.last { // sealing follows a trim
		return false, nil
	}
	earlier := c.done[c.inherited:]
	if err := r.copyIDs(ctx, c); err != nil {
		return false, err
	}
	if c.next <= c.last {
		r.more = true
		return false, nil
	}
	if err := r.findAll(ctx, earlier); isDamage(err) {
		r.ids = nil
		return r.saveIDs(ctx)
	} else if err != nil {
		return false, err
	}
	saved := c.result
	saved.Reach = max(saved.Through.Position, r.Index.Forgotten())
	if saved.List, err = r.putJSON(ctx, listsFolder, saved.Through.Index, slices.Concat(c.done, c.rest)); err != nil {
		return false, err
	}
	if r.manifest.IDs = &saved; r.manifest.FirstIDs == nil && saved.Through == r.manifest.Start {
		r.manifest.FirstIDs = &saved
	}
	return true, nil
}

// findAll looks for what earlier rounds of one copy have uploaded. The archive may have been moved or rolled back since.
func (s store) findAll(ctx context.Context, objects []idObject) error {
	if len(objects) == 0 {
		return nil
	}
	present, err := s.First(ctx, path.Dir(objects[0].Name), math.MaxInt)
	for _, o := range objects {
		if _, there := slices.BinarySearch(present, o.Name); !there && err == nil { // a listing may be stale
			err = s.read(ctx, o.Object, io.Discard)
		}
	}
	return err
}

// copyIDs uploads a round's share of objects. After an error the copy can go on from where it was.
func (r *round) copyIDs(ctx context.Context, c *idCopy) error {
	uploads, uploading := errgroup.WithContext(ctx)
	uploads.SetLimit(max(r.AtOnce/2, 1))
	done, next, at := slices.Clone(c.done), c.next, c.at
	var added []*idObject
	for count := 0; count <= r.Round/4 && next <= c.last && uploading.Err() == nil; count++ {
		parts, after, err := r.exportIDs(at)
		if errors.Is(err, ids.ErrRunReplaced) {
			done = slices.DeleteFunc(done, func(o idObject) bool { return o.First == next })
			added = slices.DeleteFunc(added, func(o *idObject) bool { return o.First == next })
			at = ids.NewExport(next, c.last)
			continue
		} else if err != nil {
			_ = uploads.Wait() // the round has failed either way
			return err
		}
		o := &idObject{First: next, Last: after.Last()}
		uploads.Go(func() (err error) {
			o.Object, err = r.putSecret(uploading, idsFolder, c.result.Through.Index, parts)
			return err
		})
		if added, at = append(added, o), after; at.Done {
			next = at.Last() + 1
			at = ids.NewExport(next, c.last)
		}
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	for _, o := range added {
		done = append(done, *o)
	}
	c.done, c.next, c.at = done, next, at
	return ctx.Err()
}

// exportIDs reads the pieces for one object.
func (r *round) exportIDs(at ids.Export) (parts [][]byte, after ids.Export, err error) {
	for size := 0; !at.Done && size < r.ObjectBytes; {
		piece, next, err := r.Index.Export(at)
		if err != nil {
			return nil, at, err
		}
		at, size = next, size+len(piece)
		parts = append(parts, binary.LittleEndian.AppendUint32(nil, uint32(len(piece))), piece)
	}
	return parts, at, nil
}

// IDPieces yields what ids.Index.Accept takes, in order, but for the runs that are known to be lost.
func (a *Archive) IDPieces(ctx context.Context, saved *SavedIDs, lost ...ids.Gap) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		list, err := a.idObjects(ctx, saved)
		if err != nil {
			yield(nil, err)
			return
		}
		for _, o := range list {
			if slices.ContainsFunc(lost, func(gap ids.Gap) bool { return gap.First == o.First }) {
				continue
			}
			var pieces [][]byte
			err := a.eachPiece(ctx, o.Object, func(piece []byte) error { pieces = append(pieces, piece); return nil })
			for _, piece := range pieces {
				if !yield(piece, nil) {
					return
				}
			}
			if err != nil && !yield(nil, err) {
				return
			}
		}
	}
}

func (a *Archive) eachPiece(ctx context.Context, o Object, visit func(piece []byte) error) error {
	data, err := a.getSecret(ctx, o)
	for err == nil && len(data) > 0 {
		if len(data) < 4 || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)-4) {
			return errMalformed(o)
		}
		end := 4 + binary.LittleEndian.Uint32(data)
		err, data = visit(data[4:end]), data[end:]
	}
	return err
}
