package kafka

import "github.com/weirlog/weir/api"

var errMoved = api.Errorf(api.ConsumerStopped, "an operator has moved the consumer since this client fetched its offsets, so its commit is refused; restart the client")

// toldOffsets is the group whose offsets a connection last fetched or committed, and that group's last move by then.
// A client that picks its own partitions sends no heartbeats, so its consumer can be moved while it runs.
type toldOffsets struct {
	group string
	move  uint64
}

func (c *conn) noteTold(group string, consumer api.ConsumerStatus) {
	c.told = toldOffsets{group: group}
	for _, shard := range consumer.Each {
		c.told.move = max(c.told.move, shard.Moved)
	}
	if c.told.move == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.toldMoves) > 2*api.MaxConsumers { // so most have been removed
		clear(c.toldMoves)
	}
	c.toldMoves[group] = max(c.toldMoves[group], c.told.move)
}

// checkKnowsOfMove refuses a commit that would undo a move of which its client has not heard. The group must hold its leases.
// A new connection may be that of any client, so it passes once one of them has heard.
func (s *Server) checkKnowsOfMove(group string, c commit, told *toldOffsets) error {
	consumer, err := s.consumer(group)
	if err != nil {
		return err
	}
	known := *told
	if known.group != group {
		s.mu.Lock()
		known = toldOffsets{group, s.toldMoves[group]}
		s.mu.Unlock()
	}
	for i, shard := range consumer.Each {
		// Even a commit that goes back would end the mark, and let the next one through.
		if _, named := c.notes[uint32(i)]; named && shard.Moved > known.move {
			return errMoved
		}
	}
	*told = known
	return nil
}
