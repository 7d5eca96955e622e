package kafka

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
)

const (
	// The protocol asks for the ends of a partition by these times.
	timeOfEnd, timeOfStart = -1, -2
	// seekTime is for all of a request's searches by time.
	seekTime = 5 * time.Second
)

// listOffsets gives every partition the same answer, as an offset need not be one of its own records'.
func (c *conn) listOffsets(r *kmsg.ListOffsetsRequest, kafkaPython bool) kmsg.Response {
	ctx, cancel := context.WithTimeout(c.running, seekTime)
	defer cancel()
	response, found := r.ResponseKind().(*kmsg.ListOffsetsResponse), map[int64]kmsg.ListOffsetsResponseTopicPartition{}
	for _, asked := range r.Topics {
		topic := kmsg.ListOffsetsResponseTopic{Topic: asked.Topic}
		for _, p := range asked.Partitions {
			answer, known := found[p.Timestamp]
			if !known {
				var err error
				answer = kmsg.NewListOffsetsResponseTopicPartition()
				answer.Offset, answer.Timestamp, err = c.offsetAt(ctx, p.Timestamp, kafkaPython)
				answer.ErrorCode = c.codeOfRead(err)
				found[p.Timestamp] = answer
			}
			if _, exists := shardOf(asked.Topic, p.Partition); !exists {
				answer.ErrorCode = unknownTopicOrPartition
			}
			answer.Partition = p.Partition
			topic.Partitions = append(topic.Partitions, answer)
		}
		response.Topics = append(response.Topics, topic)
	}
	return response
}

// earliest is the oldest record's own offset where that is safe, since a client that gets no markers would keep oldestOffset
// until its first record, and so pass a trim unwarned. But some clients compare a stored offset with it. sarama, which asks
// for the latest first, calls a lower one out of range, even oldestOffset. kafka-go moves it up in silence, which skips
// nothing only while the oldest record is the first. kafka-python does neither, and kafka-go never logs in with a bare token.
func (c *conn) earliest(ctx context.Context, kafkaPython bool) (int64, error) {
	if c.askedForLatest && !kafkaPython {
		return oldestOffset, nil
	}
	if err := c.svc.Await(ctx, 0); err != nil {
		return -1, err
	}
	before, unknown := c.beforeOldest()
	if kafkaPython || c.bareToken || before == 0 && unknown == nil {
		return numberingOf(c.svc.Info()).after(before), unknown
	}
	return oldestOffset, nil
}

// offsetAt finds the first record that is, or may be, of a time or later. Either result is -1 if there is none.
func (c *conn) offsetAt(ctx context.Context, unixMilli int64, kafkaPython bool) (offset, itsTime int64, err error) {
	offset, itsTime = -1, -1
	if unixMilli <= timeOfStart {
		offset, err = c.earliest(ctx, kafkaPython)
		return offset, itsTime, err
	}
	if err = c.svc.Await(ctx, 0); err != nil {
		return offset, itsTime, err
	}
	if last, _ := c.svc.Applied(); unixMilli == timeOfEnd {
		c.askedForLatest = true
		// The next record's offset is above every undone one, which sarama would otherwise call out of range.
		return numberingOf(c.svc.Info()).offset(last + 1), itsTime, nil
	}
	filter := api.Filter{Since: time.UnixMilli(unixMilli)}
	found, err := c.firstPicked(ctx, 0, filter)
	if err == nil && found.undatedBefore > 0 { // those that may be of the time lie just before it
		filter.IncludeUndated = true
		found, err = c.firstPicked(ctx, found.position-found.undatedBefore, filter)
	}
	if err != nil || !found.exists {
		return offset, itsTime, err
	}
	// Some clients fail on an answer that has an offset and no time.
	return numberingOf(c.svc.Info()).offset(found.position), max(found.unixMilli, unixMilli), nil
}

// picked is the first record that a filter picks. If none exists, the position is after the log's end.
type picked struct {
	exists                  bool
	position, undatedBefore uint64
	unixMilli               int64
}

func (c *conn) firstPicked(ctx context.Context, from uint64, filter api.Filter) (first picked, err error) {
	reader, err := feed.Open(ctx, c.svc, c.options.Budget, feed.Request{
		Token: c.token, Start: service.Start{From: from, Epoch: c.svc.Info().Epoch}, Filter: filter,
		Encode: func(piece []byte, r *api.Record) []byte {
			if !first.exists {
				first.exists, first.position, first.unixMilli = true, r.Position, r.Time.Milliseconds()
			}
			return piece
		},
	})
	if err != nil {
		return first, err
	}
	defer reader.Close()
	for {
		piece, err := reader.Piece(ctx)
		if err != nil {
			return first, err
		}
		if limits.PutBuffer(piece); first.exists { // a piece counts only those after its first record
			return first, nil
		}
		undated, _, _ := reader.TakeUndated()
		if first.undatedBefore += undated; reader.Next > reader.Last {
			first.position = reader.Next
			return first, nil
		}
	}
}
