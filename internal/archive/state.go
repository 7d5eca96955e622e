package archive

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// SavedState is the replicated state at some entry that the archive holds.
type SavedState struct {
	Index      uint64      `json:"index"`
	Checkpoint Object      `json:"checkpoint"`
	Pages      []SavedPage `json:"pages"`
	// Cursors is as cursorsOf gives it. An uploader cannot decrypt the checkpoint to compare them.
	Cursors string `json:"cursors,omitempty"`
}

// SavedPage is a page of gateways.
type SavedPage struct {
	Object
	Version uint64 `json:"version"`
}

func (s *SavedState) objects() []*Object {
	objects := []*Object{&s.Checkpoint}
	for i := range s.Pages {
		objects = append(objects, &s.Pages[i].Object)
	}
	return objects
}

// cursorsOf is a keyed hash of where the consumers are, or empty if there are none.
func cursorsOf(snapshot state.Snapshot) string {
	var places []byte
	for _, consumer := range snapshot.Checkpoint.Consumers {
		places = fmt.Appendf(places, "\n%q", consumer.Name)
		for _, shard := range consumer.Shards {
			places = fmt.Appendf(places, " %d", shard.Position)
		}
	}
	if places == nil {
		return ""
	}
	return fmt.Sprintf("%.8x", mac(snapshot.Checkpoint.Cluster.IndexKey, places))
}

// saveState uploads only the pages that have changed.
func (r *round) saveState(ctx context.Context, snapshot state.Snapshot) (err error) {
	put := func(m proto.Message) (Object, error) {
		data, err := proto.Marshal(m)
		if err != nil {
			return Object{}, err
		}
		return r.putSecret(ctx, stateFolder, snapshot.Checkpoint.Index, [][]byte{data})
	}
	saved, old := &SavedState{Index: snapshot.Checkpoint.Index, Cursors: cursorsOf(snapshot), Pages: make([]SavedPage, len(snapshot.Pages))}, r.manifest.State
	if old != nil {
		copy(saved.Pages, old.Pages)
	}
	for number, page := range snapshot.Pages {
		if held := &saved.Pages[number]; held.Name == "" || held.Version != page.Version {
			if held.Object, err = put(page.Encode()); err != nil {
				return err
			}
			held.Version = page.Version
		}
	}
	saved.Checkpoint, err = put(snapshot.Checkpoint)
	r.manifest.State = saved
	return err
}

// StateAtEnd applies any entries after the saved state.
func (a *Archive) StateAtEnd(ctx context.Context) (*state.State, error) {
	s := &state.State{}
	s.Restore(a.Snapshot)
	for part := range a.Read(ctx, afterIndex(s.Index())) {
		if part.Err != nil {
			return nil, part.Failure()
		}
		for _, e := range part.Entries[s.Index()-part.After.Index:] {
			if _, err := s.Apply(e); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

func (a *Archive) loadState(ctx context.Context) error {
	get := func(o Object, into proto.Message) error {
		data, err := a.getSecret(ctx, o)
		if err != nil {
			return err
		}
		return proto.Unmarshal(data, into)
	}
	a.Snapshot.Checkpoint = &wire.Checkpoint{}
	if err := get(a.State.Checkpoint, a.Snapshot.Checkpoint); err != nil {
		return err
	}
	if err := state.CheckFormat(a.Snapshot.Checkpoint); err != nil {
		return err
	}
	if err := a.authenticate(a.Snapshot.Checkpoint.Cluster.IndexKey); err != nil {
		return err
	}
	for number, saved := range a.State.Pages {
		var encoded wire.GatewayPage
		if err := get(saved.Object, &encoded); err != nil {
			return err
		}
		page, err := state.DecodePage(number, &encoded)
		if err != nil {
			return err
		}
		a.Snapshot.Pages = append(a.Snapshot.Pages, page)
	}
	return nil
}
