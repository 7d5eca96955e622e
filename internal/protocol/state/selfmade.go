package state

import "github.com/weirlog/weir/internal/network/wire"

// WouldStart returns the first position of a consumer that made itself now, or why it may not. Any goroutine may call it.
func (s *State) WouldStart(name string, shards uint32, readsArchive bool) (uint64, error) {
	cluster, u := s.Cluster(), &wire.ShardUpdate{Consumer: name, Claim: &wire.ShardClaim{CreateShards: shards, ReadsArchive: readsArchive}}
	if err := s.CheckShardUpdate(cluster.GetEpoch(), u); err != nil {
		return 0, err
	}
	return startOfSelfMade(cluster, u)
}
