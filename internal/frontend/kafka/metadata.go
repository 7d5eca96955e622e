package kafka

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/zeebo/xxh3"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/protocol/state"
)

// partitionCost is about what one holds in a response.
const partitionCost = 256

var errNoBrokers = errors.New("no validator with a Kafka port can serve readers just now")

// brokers are sorted by name. Any can serve any partition, so they need not agree on who has which.
type brokers []broker

type broker struct {
	name     string
	lacksKey bool
	failing  bool
	kmsg.MetadataResponseBroker
}

// brokers returns at least one, or an error.
func (s *Server) brokers() (all brokers, err error) {
	ports, err := s.svc.KafkaPorts(s.running)
	for name, listed := range ports {
		host, digits, _ := net.SplitHostPort(listed.Address)
		if port, err := strconv.Atoi(digits); err == nil {
			// The Java client keeps the top half of the IDs for itself.
			all = append(all, broker{name, listed.LacksKey, listed.Failing, kmsg.MetadataResponseBroker{NodeID: int32(xxh3.HashString(name) >> 34), Host: host, Port: int32(port)}})
		}
	}
	if len(all) == 0 {
		return nil, cmp.Or(err, errNoBrokers)
	}
	slices.SortFunc(all, func(a, b broker) int { return cmp.Compare(a.name, b.name) })
	return all, nil
}

// leaders are those that get partitions. A client cannot choose another by itself,
// so those with the archive's key come first, and among them those whose reads have not just failed.
func (all brokers) leaders() brokers {
	return all.withKey().avoiding(func(b broker) bool { return b.failing })
}

func (all brokers) withKey() brokers { return all.avoiding(func(b broker) bool { return b.lacksKey }) }

// avoiding returns all, if all are unfit.
func (all brokers) avoiding(unfit func(broker) bool) brokers {
	if rest := slices.DeleteFunc(slices.Clone(all), unfit); len(rest) > 0 {
		return rest
	}
	return all
}

// coordinator is the broker that holds the consumer's leases, so a group stays put while that one lives.
func (all brokers) coordinator(group string, consumer api.ConsumerStatus) broker {
	for _, b := range all {
		if len(consumer.Each) > 0 && consumer.Each[0].Worker == state.KafkaWorker(b.name) {
			return b
		}
	}
	all = all.withKey() // only those can move a quiet shard through the archive
	return all[xxh3.HashString(group)%uint64(len(all))]
}

// metadata fails, which closes the connection, if the client would do better to ask another validator.
func (c *conn) metadata(r *kmsg.MetadataRequest) (kmsg.Response, error) {
	all, err := c.brokers()
	if err != nil {
		return nil, err
	}
	topics, err := c.topicsAskedFor(r)
	if err != nil {
		return nil, err
	}
	response := r.ResponseKind().(*kmsg.MetadataResponse)
	response.ClusterID, response.ControllerID = new(c.svc.Info().LogID.String()), all[0].NodeID
	for _, b := range all {
		response.Brokers = append(response.Brokers, b.MetadataResponseBroker)
	}
	leaders := all.leaders()
	for _, name := range topics {
		topic, shards := kmsg.NewMetadataResponseTopic(), int(shardsOf(name))
		if topic.Topic = &name; shards == 0 {
			topic.ErrorCode = unknownTopicOrPartition
		} else if !c.hold(shards * partitionCost) {
			return nil, limits.ErrBytes
		}
		for i := range shards {
			leader := []int32{leaders[(shards+i)%len(leaders)].NodeID}
			topic.Partitions = append(topic.Partitions, kmsg.MetadataResponseTopicPartition{Partition: int32(i), Leader: leader[0], LeaderEpoch: -1, Replicas: leader, ISR: leader})
		}
		response.Topics = append(response.Topics, topic)
	}
	return response, nil
}

// topicsAskedFor answers only at a current validator, since one that is cut off would name itself as the only broker.
// A request for all gets the main topic and those that consumers use.
func (s *Server) topicsAskedFor(r *kmsg.MetadataRequest) (topics []string, err error) {
	for _, topic := range r.Topics {
		topics = append(topics, *cmp.Or(topic.Topic, new(string)))
	}
	if len(topics) > 0 || r.Topics != nil && r.Version > 0 { // in version 0 an empty list means all
		err = s.svc.Await(s.running, 0)
	} else {
		var consumers []api.ConsumerStatus
		consumers, err = s.svc.ListConsumers(s.running, "")
		topics = append(topics, mainTopic)
		for _, consumer := range consumers {
			topics = append(topics, topicWith(consumer.Shards))
		}
	}
	slices.Sort(topics)
	return slices.Compact(topics), err
}

func (s *Server) findCoordinator(r *kmsg.FindCoordinatorRequest) kmsg.Response {
	response := &kmsg.FindCoordinatorResponse{Version: r.Version, NodeID: -1, Port: -1}
	if r.CoordinatorType != 0 {
		response.ErrorCode, response.ErrorMessage = transactionsNotAuthorized, new(errReadOnly.Error())
	} else if !api.ValidName(r.CoordinatorKey) {
		response.ErrorCode, response.ErrorMessage = invalidGroupID, new("a group's name must be "+api.NameRule)
	} else if b, _, err := s.coordinatorOf(r.CoordinatorKey); err != nil {
		response.ErrorCode, response.ErrorMessage = coordinatorNotAvailable, new(err.Error())
	} else {
		response.NodeID, response.Host, response.Port = b.NodeID, b.Host, b.Port
	}
	return response
}

func (s *Server) coordinatorOf(group string) (broker, api.ConsumerStatus, error) {
	consumer, err := s.consumer(group)
	if err != nil {
		return broker{}, consumer, err
	}
	all, err := s.brokers()
	if err != nil {
		return broker{}, consumer, err
	}
	return all.coordinator(group, consumer), consumer, nil
}

// consumer is linearizable. It returns one of no shards if there is none of that name, which must not be empty.
func (s *Server) consumer(name string) (api.ConsumerStatus, error) {
	found, err := s.svc.ListConsumers(s.running, name)
	if err == nil {
		return found[0], nil
	} else if api.ReasonOf(err) == api.NotFound {
		err = nil
	}
	return api.ConsumerStatus{}, err
}
