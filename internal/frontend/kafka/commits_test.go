package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

// committed is about the busy partition.
func (c client) committed() (int64, code) {
	r := &kmsg.OffsetFetchRequest{Version: 5, Group: "fraud", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "weir-2", Partitions: []int32{busy}}}}
	answer := c.ask(r).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0]
	return answer.Offset, answer.ErrorCode
}

// commit is that of a client which assigns itself the busy partition.
func (c client) commit(offset int64) code {
	r := &kmsg.OffsetCommitRequest{Version: 7, Group: "fraud", Generation: -1}
	r.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "weir-2", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: busy, Offset: offset}}}}
	return c.ask(r).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}

func (c client) join() *kmsg.JoinGroupResponse {
	r := &kmsg.JoinGroupRequest{Group: "fraud", SessionTimeoutMillis: 6000, ProtocolType: "consumer"}
	r.Protocols = []kmsg.JoinGroupRequestProtocol{{Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"weir-2"}}).AppendTo(nil)}}
	return c.ask(r).(*kmsg.JoinGroupResponse)
}

func (p *port) commitLeadsTo(c client, offset, want int64) {
	p.t.Helper()
	refusal := c.commit(offset)
	if got, failure := c.committed(); got != want || refusal != noError {
		p.t.Errorf("a commit of %d got error %d, and led to offset %d with error %d", offset, refusal, got, failure)
	}
}

func TestAGroupKeepsItsPlaceInTheArchive(t *testing.T) {
	withPort(t, 60, func(p *port) {
		p.archiveAll()
		p.trim(50)
		c := p.logIn()
		if offset, failure := c.committed(); offset != 1 {
			t.Errorf("a new group starts at %d, with error %d", offset, failure)
		}
		p.commitLeadsTo(c, 11, 11)
		p.commitLeadsTo(c, 61, 61)
		p.commitLeadsTo(c, 5, 5)
	})
}

func TestACommitOfOffsetZeroGoesBackToTheOldestRecordAndNeverForward(t *testing.T) {
	withPort(t, 30, func(p *port) {
		p.trim(20)
		c := p.logIn()
		p.commitLeadsTo(c, 25, 25)
		p.commitLeadsTo(c, oldestOffset, 21)
		p.trim(28)
		p.commitLeadsTo(c, oldestOffset, 21)
	})
}

func TestAGroupThatMayHaveBeenUndoneGetsNoOffset(t *testing.T) {
	withPort(t, 3, func(p *port) {
		p.restored = true
		if offset, failure := p.logIn().committed(); failure != groupStopped {
			t.Errorf("got offset %d and error %d", offset, failure)
		}
	})
}

func TestARequestForOffsetsOutlastsAShortCut(t *testing.T) {
	withPort(t, 3, func(p *port) {
		c := p.logIn()
		c.commit(2)
		p.Failure.Store(api.Errorf(api.NoLeader, "cut off"))
		time.AfterFunc(3200*time.Millisecond, func() { p.Failure.Store(nil) })
		if offset, failure := c.committed(); offset != 2 {
			t.Errorf("got offset %d and error %d", offset, failure)
		}
	})
}

func TestATokenThatMayNotWorkAGroupMovesNoCursor(t *testing.T) {
	withPort(t, 9, func(p *port) {
		c := p.logIn()
		c.commit(2)
		p.barred = api.Errorf(api.Forbidden, "the consumer does not name this token")
		_, asked := c.committed()
		if got := [...]code{asked, c.commit(9), c.join().ErrorCode}; got != [...]code{groupStopped, groupStopped, groupStopped} {
			t.Errorf("asking, committing and joining got the errors %v", got)
		}
		time.Sleep(2 * renewEvery)
		p.barred = nil
		if offset, _ := c.committed(); offset != 2 {
			t.Errorf("the group is at offset %d", offset)
		}
	})
}

func TestAMemberWhoseTokenIsNoLongerAllowedIsDropped(t *testing.T) {
	withPort(t, 0, func(p *port) {
		c := p.logIn()
		member := c.join()
		beat := func() code {
			return c.ask(&kmsg.HeartbeatRequest{Group: "fraud", MemberID: member.MemberID, Generation: member.Generation}).(*kmsg.HeartbeatResponse).ErrorCode
		}
		p.barred = api.Errorf(api.Forbidden, "the consumer does not name this token")
		refusal := beat()
		if p.barred = nil; refusal != groupStopped || beat() != unknownMemberID {
			t.Errorf("its heartbeats got error %d, and then %d", refusal, beat())
		}
	})
}

func TestAskingForANewGroupsOffsetsMakesNoConsumer(t *testing.T) {
	withPort(t, 30, func(p *port) {
		p.trim(20)
		if offset, failure := p.logIn().committed(); offset != 21 || p.shards != nil {
			t.Errorf("got offset %d and error %d, and left %d shards", offset, failure, len(p.shards))
		}
	})
}
