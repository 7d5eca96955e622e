package kafka

import (
	"errors"
	"io"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/internal/frontend/limits"
)

// refusalCost is about what a topic or a partition holds in the response.
const refusalCost = 512

var errReadOnly = errors.New("this Kafka port is read-only, since a gateway must sign each write; use Weir's HTTP or gRPC API")

// refuseProduce discards the records as they arrive, so that a request of any size gets its answer.
func (c *conn) refuseProduce(h header, frame *io.LimitedReader) (kmsg.Response, error) {
	fields, response := fieldReader{from: frame}, &kmsg.ProduceResponse{Version: h.Version}
	refusal := kmsg.NewProduceResponseTopicPartition()
	refusal.ErrorCode, refusal.ErrorMessage, refusal.BaseOffset = topicAuthorizationFailed, new(errReadOnly.Error()), -1

	fields.skip(int(fields.int16())) // the transaction's name
	acks, _ := fields.int16(), fields.int32()
	for topics := fields.int32(); topics > 0 && fields.err == nil; topics-- {
		topic := kmsg.ProduceResponseTopic{Topic: string(fields.bytes(int(fields.int16())))}
		partitions := max(0, int(fields.int32()))
		if !c.hold(3*len(topic.Topic) + (1+partitions)*refusalCost) {
			return nil, limits.ErrBytes
		}
		for ; partitions > 0 && fields.err == nil; partitions-- {
			refusal.Partition = fields.int32()
			fields.skip(int(fields.int32()))
			topic.Partitions = append(topic.Partitions, refusal)
		}
		response.Topics = append(response.Topics, topic)
	}
	switch {
	case fields.err != nil || frame.N != 0:
		return nil, errMalformed
	case acks == 0: // it expects no answer, so only a closed connection can tell it
		return nil, errReadOnly
	}
	return response, nil
}
