package archive

import (
	"context"
	"fmt"
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// Pages yields a shard's records after a cursor of the archive's epoch, a batch at a time.
// It yields nothing if the archive starts later than that.
func (a *Archive) Pages(ctx context.Context, after api.Cursor, shard api.Shard) iter.Seq2[api.Page, error] {
	return func(yield func(api.Page, error) bool) {
		if after.Log != a.LogID || after.Epoch != a.Epoch {
			yield(api.Page{}, fmt.Errorf("the archive is of log %s in epoch %d, and the reader is at %s", a.LogID, a.Epoch, after))
			return
		} else if after.Position < a.Start.Position {
			return
		}
		var saved state.State
		saved.Restore(a.Snapshot)
		for part := range a.Read(ctx, func(r *Ref) bool { return r.Through.Position > after.Position }) {
			if part.Err != nil {
				yield(api.Page{}, part.Err)
				return
			}
			for _, e := range part.Entries {
				page, err := pageOf(e, saved.Gateways.View(), after, shard)
				if page.Last = a.End.Position; err == nil && page.Cursor.IsZero() {
					continue
				}
				if !yield(page, err) || err != nil {
					return
				}
			}
		}
	}
}

// pageOf returns the zero Page for an entry with no record after the cursor.
func pageOf(e *raftpb.Entry, gateways *state.Registry, after api.Cursor, shard api.Shard) (api.Page, error) {
	batch, err := record.Open(e)
	if err != nil || batch.Count == 0 || batch.Last() <= after.Position {
		return api.Page{}, err
	}
	records, err := batch.Records()
	if err != nil {
		return api.Page{}, err
	}
	page := api.Page{Next: batch.Last() + 1, Cursor: after.At(batch.Last()), Epoch: after.Epoch}
	committed, _ := batch.Date.Time()
	for position, r := range records.From(after.Position + 1) {
		if !state.InShard(r.Gateway, shard) {
			continue
		}
		name := gateways.Name(r.Gateway)
		if name == "" {
			return api.Page{}, fmt.Errorf("the archive does not name the gateway of position %d", position)
		}
		page.Records = append(page.Records, api.Record{
			Position: position, Time: api.Time{Time: committed}, Gateway: name, ID: r.ID, KeyVersion: r.KeyVersion,
			Payload: r.Payload, Signature: r.Signature, Void: r.Void, Cursor: after.At(position), Epoch: after.Epoch,
		})
	}
	return page, nil
}
