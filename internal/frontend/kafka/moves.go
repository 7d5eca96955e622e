package kafka

// A client that picks its own partitions sends no heartbeats, so its consumer can be moved while it runs, and its
// next commit would undo the move. Once it has reconnected, only its login can tell it from a client that began later.

import (
	"fmt"

	"github.com/weirlog/weir/api"
)

// AfterMove tells an operator what a move asks of a group's clients.
func AfterMove(move uint64) string {
	return fmt.Sprintf("a Kafka client that assigns its own partitions must be restarted with move:%d in its SASL user name", move)
}

// checkKnowsOfMove refuses a commit to a shard that was moved later than its client's login says. The group must hold its leases.
func (s *Server) checkKnowsOfMove(group string, c commit, named uint64) error {
	consumer, err := s.consumer(group)
	if err != nil {
		return err
	}
	var last, needed uint64
	for i, shard := range consumer.Each {
		last = max(last, shard.Moved)
		if _, commits := c.notes[uint32(i)]; commits {
			needed = max(needed, shard.Moved)
		}
	}
	if needed != 0 && (named < needed || named > last) {
		return api.Errorf(api.ConsumerStopped, "an operator has moved the consumer, and this commit could undo that; %s", AfterMove(last))
	}
	return nil
}
