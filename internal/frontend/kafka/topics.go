package kafka

import (
	"strconv"
	"strings"

	"github.com/weirlog/weir/api"
)

// mainTopic has api.DefaultShards partitions. Every topic holds the whole log, and "weir-32" has 32.
const mainTopic = "weir"

func topicWith(shards uint32) string {
	if shards == api.DefaultShards {
		return mainTopic
	}
	return mainTopic + "-" + strconv.Itoa(int(shards))
}

// shardsOf is zero for a name that is no topic's.
func shardsOf(topic string) uint32 {
	if topic == mainTopic {
		return api.DefaultShards
	}
	shards, err := strconv.ParseUint(strings.TrimPrefix(topic, mainTopic+"-"), 10, 32)
	if err != nil || shards > api.MaxShards || topicWith(uint32(shards)) != topic {
		return 0
	}
	return uint32(shards)
}

func shardOf(topic string, partition int32) (shard api.Shard, exists bool) {
	shard = api.Shard{Index: uint32(partition), Of: shardsOf(topic)}
	return shard, shard.Index < shard.Of
}
