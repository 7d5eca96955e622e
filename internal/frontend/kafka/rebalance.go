package kafka

import (
	"cmp"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	shortestSession = time.Second
	// longestSession is Kafka's own limit. It is also the longest that a member may hold up a rebalance.
	longestSession = 30 * time.Minute
	// maxProtocols bounds the work of finding one that all members offer.
	maxProtocols = 16
)

func timeoutsOf(r *kmsg.JoinGroupRequest) (session, rebalance time.Duration) {
	session = time.Duration(r.SessionTimeoutMillis) * time.Millisecond
	return session, min(longestSession, max(session, time.Duration(r.RebalanceTimeoutMillis)*time.Millisecond))
}

// subscribedShards is zero unless the member subscribes to one of the topics, and no more.
func subscribedShards(r *kmsg.JoinGroupRequest) uint32 {
	if r.ProtocolType != "consumer" || len(r.Protocols) == 0 || len(r.Protocols) > maxProtocols || len(r.Protocols[0].Metadata) < 2 {
		return 0
	}
	// Every version begins as version 0 does, and some clients misstate theirs.
	var subscription kmsg.ConsumerMemberMetadata
	if subscription.ReadFrom(append([]byte{0, 0}, r.Protocols[0].Metadata[2:]...)) != nil || len(subscription.Topics) != 1 {
		return 0
	}
	return shardsOf(subscription.Topics[0])
}

func (s *Server) joinGroup(r *kmsg.JoinGroupRequest, who identity) kmsg.Response {
	answer := make(chan kmsg.JoinGroupResponse, 1)
	response := kmsg.JoinGroupResponse{ErrorCode: s.join(r, who, answer)}
	if response.ErrorCode == noError {
		response = <-answer
	}
	if response.Version = r.Version; response.ErrorCode != noError {
		response.Generation = -1
	}
	return &response
}

func (s *Server) join(r *kmsg.JoinGroupRequest, who identity, answer chan<- kmsg.JoinGroupResponse) code {
	arrived, shards := time.Now(), subscribedShards(r)
	if session, _ := timeoutsOf(r); session < shortestSession || session > longestSession {
		return invalidSessionTimeout
	} else if shards == 0 {
		s.warn("a Kafka group's member must subscribe to one topic: weir, or weir-N for another number of shards", "group", r.Group)
		return inconsistentGroupProtocol
	}
	if r.MemberID != "" { // if its group has ended, it must first learn that its partitions are lost
		if g, failure := s.groupOfMember(r.Group); g == nil {
			return failure
		}
	}
	g, failure := s.openGroup(r.Group, shards, 0, who)
	if g == nil {
		return failure
	}
	return g.with(func(m *members, now time.Time) code { return m.join(now, arrived, r, answer) })
}

func (s *Server) syncGroup(r *kmsg.SyncGroupRequest) kmsg.Response {
	answer := make(chan kmsg.SyncGroupResponse, 1)
	response := kmsg.SyncGroupResponse{ErrorCode: s.withMember(r.Group, func(m *members, now time.Time) code { return m.sync(now, r, answer) })}
	if response.ErrorCode == noError {
		response = <-answer
	}
	response.Version = r.Version
	return &response
}

func (s *Server) heartbeat(r *kmsg.HeartbeatRequest, token string) kmsg.Response {
	refusal := s.codeOfGroup(r.Group, s.svc.MayWork(token, r.Group))
	return &kmsg.HeartbeatResponse{Version: r.Version, ErrorCode: s.withMember(r.Group, func(m *members, now time.Time) code {
		if refusal != noError { // it can commit nothing, so its partitions must go to others
			m.leave(now, r.MemberID, nil)
			return refusal
		}
		return m.heartbeat(now, r)
	})}
}

func (s *Server) leaveGroup(r *kmsg.LeaveGroupRequest, token string) kmsg.Response {
	// Only a member knows its own ID, so it may leave whatever its token. Anybody can guess an instance's.
	mayName := sync.OnceValue(func() code {
		return s.codeOfGroup(r.Group, cmp.Or(s.svc.Await(s.running, 0), s.svc.MayWork(token, r.Group)))
	})
	leave := func(id string, instance *string) code {
		if id == "" && mayName() != noError {
			return mayName()
		}
		return s.group(r.Group).with(func(m *members, now time.Time) code { return m.leave(now, id, instance) })
	}
	response := &kmsg.LeaveGroupResponse{Version: r.Version}
	if r.Version < 3 { // which first has a list
		response.ErrorCode = leave(r.MemberID, nil)
	}
	for _, m := range r.Members {
		response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{MemberID: m.MemberID, InstanceID: m.InstanceID, ErrorCode: leave(m.MemberID, m.InstanceID)})
	}
	return response
}
