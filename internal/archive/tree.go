package archive

import (
	"context"
	"fmt"
	"iter"
	"slices"
)

// Ref is a part of the log: an object of entries at height 0, and otherwise a list of Refs
// of the height below. Whatever it holds past Through was undone, and is no part of it.
type Ref struct {
	Object
	Height  int  `json:"height,omitempty"`
	After   Mark `json:"after"`
	Through Mark `json:"through"`
	// Times is a timeindex.Summary of its records.
	Times []byte `json:"times,omitempty"`
	// Cut says that Times covers undone records too.
	Cut bool `json:"cut,omitempty"`
	// These help a salvage, and release 0.5.0 gave neither. Commands is as countCommands gives it for an object of entries.
	RowsTwice bool `json:"rows_twice,omitempty"`
	Commands  *int `json:"commands,omitempty"`
}

// Positions names them for a person.
func (r Ref) Positions() string {
	if r.After.Position == r.Through.Position {
		return fmt.Sprintf("the commands after position %d", r.After.Position)
	}
	return fmt.Sprintf("positions %d to %d", r.After.Position+1, r.Through.Position)
}

func tiles(refs []Ref, after, through Mark) bool {
	for _, ref := range refs {
		if ref.After != after || ref.Through.Index <= after.Index {
			return false
		}
		after = ref.Through
	}
	return after == through
}

// clip ends a list at a mark.
func clip(refs []Ref, through Mark) []Ref {
	refs = slices.DeleteFunc(slices.Clone(refs), func(r Ref) bool { return r.After.Index >= through.Index })
	if n := len(refs); n > 0 && refs[n-1].Through.Index > through.Index {
		refs[n-1].Through, refs[n-1].Cut = through, true
	}
	return refs
}

func (s store) children(ctx context.Context, list Ref) (refs []Ref, err error) {
	if err := s.getJSON(ctx, list.Object, &refs); err != nil {
		return nil, err
	}
	if refs = clip(refs, list.Through); !tiles(refs, list.After, list.Through) {
		return nil, errMalformed(list.Object)
	}
	return refs, nil
}

// fold keeps a manifest's Records short. They are at most one unfilled list of each height, highest first,
// and then the latest objects. Those move into the lowest list, and a list that fills moves into the next.
func (s store) fold(ctx context.Context, refs []Ref, sizes Sizes) ([]Ref, error) {
	lists := slices.IndexFunc(refs, func(r Ref) bool { return r.Height == 0 })
	if lists < 0 || len(refs)-lists < sizes.Loose {
		return refs, nil
	}
	for refs, moving := slices.Clone(refs[:lists]), refs[lists:]; ; {
		if last := len(refs) - 1; last >= 0 && refs[last].Height == moving[0].Height+1 {
			held, err := s.children(ctx, refs[last])
			if err != nil {
				return nil, err
			}
			refs, moving = refs[:last], append(held, moving...)
		}
		list, err := s.putList(ctx, moving)
		if err != nil || len(moving) < sizes.List {
			return append(refs, list), err
		}
		moving = []Ref{list}
	}
}

func (s store) putList(ctx context.Context, refs []Ref) (list Ref, err error) {
	list = Ref{Height: refs[0].Height + 1, After: refs[0].After, Through: refs[len(refs)-1].Through}
	list.Cut = slices.ContainsFunc(refs, func(r Ref) bool { return r.Cut })
	if list.Times, err = mergeTimes(refs); err == nil {
		list.Object, err = s.putJSON(ctx, listsFolder, list.Through.Index, refs)
	}
	return list, err
}

// objects yields, in order, the objects of entries that want accepts. It opens only
// the lists that want accepts, and goes on past one that cannot be read.
func (s store) objects(ctx context.Context, refs []Ref, want func(*Ref) bool) iter.Seq2[Ref, error] {
	return func(yield func(Ref, error) bool) { s.walk(ctx, refs, want, yield) }
}

func (s store) walk(ctx context.Context, refs []Ref, want func(*Ref) bool, yield func(Ref, error) bool) (more bool) {
	for _, ref := range refs {
		if !want(&ref) {
			continue
		}
		if ref.Height == 0 {
			more = yield(ref, nil)
		} else if below, err := s.children(ctx, ref); err != nil {
			more = yield(ref, err)
		} else {
			more = s.walk(ctx, below, want, yield)
		}
		if !more {
			return false
		}
	}
	return true
}

func afterIndex(index uint64) func(*Ref) bool {
	return func(r *Ref) bool { return r.Through.Index > index }
}
