package kafka

import "github.com/weirlog/weir/api"

var errMoved = api.Errorf(api.ConsumerStopped, "an operator has moved the consumer since this client fetched its offsets, so its commit is refused; restart the client")

// toldOffsets is the group whose offsets a connection last fetched or committed, and that group's last move by then.
// A client that picks its own partitions sends no heartbeats, so its consumer can be moved while it runs.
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

// checkKnowsOfMove refuses a commit that would undo a move of which its client has not heard. The group must hold its leases.
// A new connection passes, since a client that has heard does not fetch its offsets again when it reconnects.
func (s *Server) checkKnowsOfMove(group string, c commit, told *toldOffsets) error {
	consumer, err := s.consumer(group)
	if err != nil {
		return err
	} else if told.group != group {
		*told = toldOf(group, consumer)
	}
	for i, shard := range consumer.Each {
		// Even a commit that goes back would end the mark, and let the next one through.
		if _, named := c.notes[uint32(i)]; named && shard.Moved > told.move {
			return errMoved
		}
	}
	return nil
}
