package kafka

import (
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// maxNoteBytes bounds a commit's metadata, so that one message holds the saves of every shard.
const maxNoteBytes = 256

func (c *conn) commitOffsets(r *kmsg.OffsetCommitRequest) kmsg.Response {
	response, failure := r.ResponseKind().(*kmsg.OffsetCommitResponse), c.commit(r, c.identity)
	for _, asked := range r.Topics {
		topic := kmsg.OffsetCommitResponseTopic{Topic: asked.Topic}
		for _, p := range asked.Partitions {
			topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitResponseTopicPartition{Partition: p.Partition, ErrorCode: failure})
		}
		response.Topics = append(response.Topics, topic)
	}
	return response
}

// commit saves all of the offsets, or refuses all.
func (s *Server) commit(r *kmsg.OffsetCommitRequest, who identity) (failure code) {
	if len(r.Topics) != 1 || shardsOf(r.Topics[0].Topic) == 0 {
		return unknownTopicOrPartition
	}
	var g *group
	topic := r.Topics[0]
	if r.Generation < 0 { // from a client that picks its own partitions
		g, failure = s.openGroup(r.Group, shardsOf(topic.Topic), s.firstUnread(topic), who)
	} else {
		g, failure = s.groupOfMember(r.Group)
	}
	if g == nil {
		return failure
	}
	// This also waits for what the client may have read at a validator that is further on.
	if err := s.mayWork(who, r.Group); err != nil {
		return s.codeOfGroup(r.Group, err)
	}
	if failure = g.with(func(m *members, now time.Time) code { return m.mayCommit(now, r) }); failure != noError {
		return failure
	}
	last, _ := s.svc.Applied()
	numbering, done := numberingOf(s.svc.Info()), make(chan error, 1)
	c := commit{epoch: numbering.epoch(), positions: map[uint32]uint64{}, notes: map[uint32]string{}, done: done}
	for _, p := range topic.Partitions {
		shard, exists := shardOf(topic.Topic, p.Partition)
		if !exists || shard.Of != g.shards {
			return unknownTopicOrPartition
		}
		if c.notes[shard.Index] = *cmp.Or(p.Metadata, new(string)); len(c.notes[shard.Index]) > maxNoteBytes {
			s.warn("refused a Kafka group's commit", "group", r.Group, "cause", "its metadata is too long", "limit", maxNoteBytes)
			return offsetMetadataTooLarge
		} else if position, ok := numbering.readThrough(p.Offset, last); ok {
			c.positions[shard.Index] = position
		} else if p.Offset == oldestOffset || p.Offset == timeOfStart { // kafkajs seeks by a commit
			c.atOldest = append(c.atOldest, shard.Index)
		} else if p.Offset > oldestOffset {
			s.warn("refused a Kafka group's commit", "group", r.Group, "cause", errUndone)
			return offsetLost
		}
	}
	if r.Generation < 0 { // a member has joined since any move
		if err := s.checkKnowsOfMove(g.name, c, who.move); err != nil {
			return s.codeOfGroup(r.Group, err)
		}
	}
	select {
	case g.commits <- c:
		return s.codeOfGroup(r.Group, <-done)
	case <-g.alive.Done():
		return unknownMemberID
	}
}

// firstUnread is the lowest position that a commit leaves to be read, or zero if it names none.
func (s *Server) firstUnread(topic kmsg.OffsetCommitRequestTopic) (first uint64) {
	numbering := numberingOf(s.svc.Info())
	for _, p := range topic.Partitions {
		if position, ok := numbering.readThrough(p.Offset, leastGap); ok { // even past what this validator has applied
			first = min(cmp.Or(first, position+1), position+1)
		}
	}
	return first
}

// fetchOffsets never says that a partition has none, since most clients would then start at the log's end.
func (c *conn) fetchOffsets(r *kmsg.OffsetFetchRequest) kmsg.Response {
	response, topics := r.ResponseKind().(*kmsg.OffsetFetchResponse), r.Topics
	consumer, failure := c.awaitConsumer(r, c.identity)
	if topics == nil && consumer.Shards > 0 { // which asks for all
		topics = []kmsg.OffsetFetchRequestTopic{{Topic: topicWith(consumer.Shards)}}
		for i := range int32(consumer.Shards) {
			topics[0].Partitions = append(topics[0].Partitions, i)
		}
	}
	numbering := numberingOf(c.svc.Info())
	response.ErrorCode = failure
	for _, asked := range topics {
		topic := kmsg.OffsetFetchResponseTopic{Topic: asked.Topic}
		for _, partition := range asked.Partitions {
			answer := kmsg.OffsetFetchResponseTopicPartition{Partition: partition, LeaderEpoch: -1, Metadata: new(string)}
			if shard, exists := shardOf(asked.Topic, partition); failure != noError || !exists {
				answer.Offset, answer.ErrorCode = -1, cmp.Or(failure, unknownTopicOrPartition)
			} else {
				saved := &consumer.Each[shard.Index]
				answer.Offset, answer.Metadata = numbering.after(saved.Cursor.Position), &saved.Note
			}
			topic.Partitions = append(topic.Partitions, answer)
		}
		response.Topics = append(response.Topics, topic)
	}
	return response
}

// awaitConsumer says notCoordinator only if that is true, since librdkafka then asks again only after a rebalance.
func (s *Server) awaitConsumer(r *kmsg.OffsetFetchRequest, who identity) (api.ConsumerStatus, code) {
	for began := time.Now(); ; {
		consumer, failure := s.readableConsumer(r, who)
		if g := s.group(r.Group); failure != notCoordinator || g == nil {
			return consumer, failure
		} else if time.Since(began) > api.LeaseTime || !pause.For(g.alive, failurePause) {
			g.end()
			return consumer, failure
		}
	}
}

// readableConsumer fails for the whole group if a trim or an epoch has stopped any of its shards.
func (s *Server) readableConsumer(r *kmsg.OffsetFetchRequest, who identity) (api.ConsumerStatus, code) {
	if !api.ValidName(r.Group) {
		return api.ConsumerStatus{}, invalidGroupID
	} else if err := s.mayWork(who, r.Group); err != nil { // or its client would read, and only log that its commits fail
		return api.ConsumerStatus{}, s.codeOfGroup(r.Group, err)
	}
	consumer, err := s.consumer(r.Group)
	if err == nil && consumer.Shards == 0 && len(r.Topics) > 0 {
		shards := shardsOf(r.Topics[0].Topic)
		if shards == 0 {
			return consumer, unknownTopicOrPartition
		}
		consumer, err = s.unmadeConsumer(r.Group, shards)
	}
	isOther := func(t kmsg.OffsetFetchRequestTopic) bool { return shardsOf(t.Topic) != consumer.Shards }
	if consumer.States[api.ShardStopped]+consumer.States[api.ShardTrimmed] > 0 {
		err = api.Errorf(api.ConsumerStopped, "a trim or a new epoch has stopped it; see `weir consumer list`")
	} else if err == nil && slices.ContainsFunc(r.Topics, isOther) {
		err = errOtherTopic(consumer.Shards)
	}
	return consumer, s.codeOfGroup(r.Group, err)
}

// unmadeConsumer is the one that a new group's first join or commit would make. Many clients name a group and do neither.
func (s *Server) unmadeConsumer(name string, shards uint32) (api.ConsumerStatus, error) {
	first, err := s.svc.WouldStart(name, shards)
	if err != nil {
		return api.ConsumerStatus{}, err
	}
	return api.ConsumerStatus{Shards: shards, Each: slices.Repeat([]api.ShardStatus{{Cursor: api.Cursor{Position: first - 1}}}, int(shards))}, nil
}
