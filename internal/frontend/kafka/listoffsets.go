package kafka

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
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

// offsetAt finds the first record of a time or later. Either result is -1 if there is none.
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
	reader, err := feed.Open(ctx, c.svc, c.options.Budget, feed.Request{
		Token: c.token, Filter: api.Filter{Since: time.UnixMilli(unixMilli)},
		Encode: func(piece []byte, r *api.Record) []byte {
			if offset < 0 {
				offset, itsTime = numberingOf(c.svc.Info()).offset(r.Position), r.Time.UnixMilli()
			}
			return piece
		},
	})
	if err != nil {
		return offset, itsTime, err
	}
	defer reader.Close()
	for {
		piece, err := reader.Piece(ctx)
		if err != nil {
			return -1, -1, err
		}
		if limits.PutBuffer(piece); offset >= 0 || reader.Next > reader.Last {
			return offset, itsTime, nil
		}
	}
}
