package weirpb

import "github.com/weirlog/weir/api"

// FromClaim converts an api.Claim.
func FromClaim(c api.Claim) *ClaimRequest {
	return &ClaimRequest{Consumer: c.Consumer, Shard: c.Shard, Worker: c.Worker, Cursor: c.Cursor.String(), Epoch: c.Epoch}
}

// API converts x.
func (x *ClaimRequest) API() (api.Claim, error) {
	cursor, err := api.ParseCursor(x.GetCursor())
	return api.Claim{Consumer: x.GetConsumer(), Shard: x.GetShard(), Worker: x.GetWorker(), Cursor: cursor, Epoch: x.GetEpoch()}, err
}

// FromSave converts an api.Save.
func FromSave(s api.Save) *SaveRequest {
	return &SaveRequest{Consumer: s.Consumer, Shard: s.Shard, Epoch: s.Epoch, Fence: s.Fence, Cursor: s.Cursor.String(), Release: s.Release}
}

// API converts x.
func (x *SaveRequest) API() (api.Save, error) {
	cursor, err := api.ParseCursor(x.GetCursor())
	return api.Save{Consumer: x.GetConsumer(), Shard: x.GetShard(), Epoch: x.GetEpoch(), Fence: x.GetFence(), Cursor: cursor, Release: x.GetRelease()}, err
}

// FromLease converts an api.Lease.
func FromLease(l api.Lease) *Lease {
	return &Lease{Consumer: l.Consumer, Shard: l.Shard, Shards: l.Shards, Epoch: l.Epoch, Fence: l.Fence, Cursor: l.Cursor.String()}
}

// API converts x.
func (x *Lease) API() (api.Lease, error) {
	cursor, err := api.ParseCursor(x.GetCursor())
	return api.Lease{Consumer: x.GetConsumer(), Shard: x.GetShard(), Shards: x.GetShards(), Epoch: x.GetEpoch(), Fence: x.GetFence(), Cursor: cursor}, err
}
