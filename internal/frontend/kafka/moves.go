package kafka

// A client that picks its own partitions sends no heartbeats, so its consumer can be moved while it runs, and its
// next commit would undo the move. That commit looks like any other, so the log notes whether a client has followed the move.

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

var errMoved = api.Errorf(api.ConsumerStopped, "an operator has moved the consumer, and this client has not read on from there, so its commit is refused; "+
	"restart the client at the group's offsets, or if it keeps its own, remove the consumer and add it with --from")

// toldOffsets is the group whose offsets a connection last fetched or committed, and that group's last move by then.
type toldOffsets struct {
	group string
	move  uint64
}

func toldOf(group string, consumer api.ConsumerStatus) toldOffsets {
	told := toldOffsets{group: group}
	for _, shard := range consumer.Each {
		told.move = max(told.move, shard.Moved)
	}
	return told
}

// standsAt reports whether a shard's cursor is as good as at a position.
func standsAt(shard api.ShardStatus, position uint64) bool {
	return shard.Cursor.Position-shard.Passed <= position && position <= shard.Cursor.Position
}

// heedOffsets is for the partitions that a request asks for.
func (s *Server) heedOffsets(r *kmsg.OffsetFetchRequest, consumer api.ConsumerStatus) error {
	var heeds []api.Heed
	for i, saved := range consumer.Each {
		names := func(topic kmsg.OffsetFetchRequestTopic) bool { return slices.Contains(topic.Partitions, int32(i)) }
		if saved.Moved != 0 && saved.Heeded == api.HeededByNone && (r.Topics == nil || slices.ContainsFunc(r.Topics, names)) {
			heeds = append(heeds, api.Heed{Consumer: r.Group, Shard: uint32(i), Move: saved.Moved, Step: api.HeededOffset})
		}
	}
	return s.svc.Heed(s.running, heeds...)
}

// heedsOf is for a partition that has just been opened. A fetch names no group, so it counts for each that awaits it.
func (c *conn) heedsOf(p *partition, consumers []api.ConsumerStatus) (heeds []api.Heed) {
	for _, consumer := range consumers {
		if !c.mayReadFor(consumer, p.shard, p.openedAfter) {
			continue
		}
		if saved := consumer.Each[p.shard.Index]; saved.Heeded == api.HeededOffset {
			heeds = append(heeds, api.Heed{Consumer: consumer.Name, Shard: p.shard.Index, Move: saved.Moved, Step: api.HeededFetch})
		}
	}
	return heeds
}

// checkKnowsOfMove refuses a commit that would undo a move which its client has not followed. The group must hold its leases.
func (s *Server) checkKnowsOfMove(group string, c commit, told *toldOffsets) error {
	consumer, err := s.consumer(group)
	if err != nil {
		return err
	} else if told.group != group {
		*told = toldOf(group, consumer)
	}
	for i, shard := range consumer.Each {
		if _, named := c.notes[uint32(i)]; !named || shard.Moved == 0 {
			continue
		}
		// Even a commit that goes back would end the mark, and let the next one through.
		position, placed := c.positions[uint32(i)]
		if stays := placed && standsAt(shard, position); shard.Moved > told.move || shard.Heeded != api.HeededFetch && !stays {
			return errMoved
		}
	}
	return nil
}
