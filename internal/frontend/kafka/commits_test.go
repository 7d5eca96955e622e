package kafka

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/protocol/node"
)

// committed is about the busy partition.
func (c client) committed() (int64, code) {
	answer := c.lastCommit()
	return answer.Offset, answer.ErrorCode
}

func (c client) lastCommit() kmsg.OffsetFetchResponseTopicPartition {
	r := &kmsg.OffsetFetchRequest{Version: 5, Group: "fraud", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "weir-2", Partitions: []int32{busy}}}}
	return c.ask(r).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0]
}

// commit is that of a client which assigns itself the busy partition.
func (c client) commit(offset int64) code { return c.commitWith(offset, nil) }

func (c client) commitWith(offset int64, metadata *string) code {
	r := &kmsg.OffsetCommitRequest{Version: 7, Group: "fraud", Generation: -1}
	r.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "weir-2", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: busy, Offset: offset, Metadata: metadata}}}}
	return c.ask(r).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}

func (c client) join() *kmsg.JoinGroupResponse { return c.joinFor("weir-2") }

func (c client) joinFor(topic string) *kmsg.JoinGroupResponse {
	r := &kmsg.JoinGroupRequest{Group: "fraud", SessionTimeoutMillis: 6000, ProtocolType: "consumer"}
	r.Protocols = []kmsg.JoinGroupRequestProtocol{{Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{topic}}).AppendTo(nil)}}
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
		p.commitLeadsTo(c, 25, 25)
		p.commitLeadsTo(c, timeOfEnd, 25)
		p.commitLeadsTo(c, timeOfStart, 21)
		p.trim(28)
		p.commitLeadsTo(c, oldestOffset, 21)
	})
}

// The consumer must begin there, or the group would skip the trimmed records unwarned.
func TestAFirstCommitNamesItsPositionOnEitherSideOfAGrowth(t *testing.T) {
	for _, readThrough := range []uint64{10, 20, 21, 30} {
		withPort(t, 60, func(p *port) {
			p.grownAt = 20
			p.trim(50)
			p.logIn().commit(numberingOf(p.Info()).after(readThrough))
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.createdFrom != readThrough+1 {
				t.Errorf("a commit through position %d makes the consumer from %d", readThrough, p.createdFrom)
			}
		})
	}
}

func TestAGroupThatMayHaveBeenUndoneGetsNoOffset(t *testing.T) {
	withPort(t, 3, func(p *port) {
		p.restored = true
		if offset, failure := p.logIn().committed(); failure != groupStopped {
			t.Errorf("got offset %d and error %d", offset, failure)
		}
	})
}

func TestAGroupsClientsNameTheLastRestoresEpoch(t *testing.T) {
	withPort(t, 3, func(p *port) {
		p.logIn().commit(2)
		const restore = api.LeastDatedEpoch + 5
		named := fmt.Sprint("epoch:", restore)
		refuses := func(user string) {
			c := p.logInAs(user)
			if _, asked := c.committed(); [...]code{asked, c.commit(3), c.join().ErrorCode} != [...]code{groupStopped, groupStopped, groupStopped} {
				t.Errorf("epoch %d takes the user %s", p.Info().Epoch, user)
			}
		}
		refuses(named) // as after that restore has been given up
		p.datedEpoch = restore
		for _, user := range []string{"weir", "move:77", "epoch:1", "epoch:soon", named + "0"} {
			refuses(user)
		}
		for _, user := range []string{named, "move:77," + named} {
			if offset, failure := p.logInAs(user).committed(); offset != 2 {
				t.Errorf("the user %s got offset %d and error %d", user, offset, failure)
			}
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

func TestAMemberKeepsItsIDUnlessItsCoordinatorHasLostTheLeases(t *testing.T) {
	requests := map[string]func(client) code{
		"heartbeat": func(c client) code {
			return c.ask(&kmsg.HeartbeatRequest{Group: "fraud", MemberID: "m"}).(*kmsg.HeartbeatResponse).ErrorCode
		},
		"sync": func(c client) code {
			return c.ask(&kmsg.SyncGroupRequest{Group: "fraud", MemberID: "m"}).(*kmsg.SyncGroupResponse).ErrorCode
		},
		"commit": func(c client) code {
			r := &kmsg.OffsetCommitRequest{Version: 2, Group: "fraud", MemberID: "m", Generation: 1}
			r.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "weir-2", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}}}
			return c.ask(r).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
		},
	}
	for name, ask := range requests {
		for returns, want := range map[bool]code{true: notCoordinator, false: unknownMemberID} {
			withPort(t, 0, func(p *port) {
				p.shards = slices.Repeat([]api.ShardStatus{{Worker: "kafka-v2"}}, 2)
				time.AfterFunc(3*time.Second, func() {
					p.mu.Lock()
					defer p.mu.Unlock()
					if returns {
						p.ports["v2"] = node.KafkaPort{Address: "127.0.0.2:7404"}
					} else {
						p.shards = make([]api.ShardStatus, 2)
					}
				})
				began := time.Now()
				if got := ask(p.logIn()); got != want || time.Since(began).Round(time.Second) != 3*time.Second {
					t.Errorf("a %s got error %d after %v, want %d", name, got, time.Since(began), want)
				}
			})
		}
	}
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

func TestOnlyATokenThatMayWorkAConsumerRemovesItsStaticMember(t *testing.T) {
	withPort(t, 0, func(p *port) {
		c, instance := p.logIn(), new("fraud-0")
		join := &kmsg.JoinGroupRequest{Version: 5, Group: "fraud", InstanceID: instance, SessionTimeoutMillis: 6000, ProtocolType: "consumer"}
		join.Protocols = []kmsg.JoinGroupRequestProtocol{{Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"weir-2"}}).AppendTo(nil)}}
		c.ask(join)
		leave := func() code {
			r := &kmsg.LeaveGroupRequest{Version: 3, Group: "fraud", Members: []kmsg.LeaveGroupRequestMember{{InstanceID: instance}}}
			return c.ask(r).(*kmsg.LeaveGroupResponse).Members[0].ErrorCode
		}
		p.barred = api.Errorf(api.Forbidden, "the consumer does not name this token")
		stranger := leave()
		p.barred = nil
		if own := leave(); stranger != groupStopped || own != noError {
			t.Errorf("a stranger's request got error %d, and then the consumer's own got %d", stranger, own)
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

func TestACommitKeepsItsMetadataOrIsRefused(t *testing.T) {
	withPort(t, 9, func(p *port) {
		c, longest := p.logIn(), strings.Repeat("x", maxNoteBytes)
		if got := [...]code{c.commitWith(4, &longest), c.commitWith(6, new(longest+"x"))}; got != [...]code{noError, offsetMetadataTooLarge} {
			t.Errorf("the commits got the errors %v", got)
		}
		time.Sleep(2 * emptyLife)
		c.join() // under new leases
		time.Sleep(2 * renewEvery)
		if got := c.lastCommit(); got.Offset != 4 || *got.Metadata != longest {
			t.Errorf("got offset %d with %q", got.Offset, *got.Metadata)
		}
	})
}

func TestOnlyAClientThatHasHeardOfAMoveCommitsAfterIt(t *testing.T) {
	withPort(t, 20, func(p *port) {
		idle := p.logIn()
		idle.commit(11)
		time.Sleep(2 * emptyLife)
		p.mu.Lock()
		p.shards = slices.Repeat([]api.ShardStatus{{Cursor: p.End().At(4), Moved: 99}}, 2)
		p.shards[busy].Moved = 77
		p.mu.Unlock()
		refusesStale := func(when string) {
			if idle.commit(12) != groupStopped {
				t.Errorf("%s, the old connection could commit", when)
			}
			for _, user := range []string{"weir", "move:76", "move:100", "move:last"} {
				stale := p.logInAs(user)
				offset, _ := stale.committed()
				if p.fetch(stale, newFetch, busy, offset); stale.commit(12) != groupStopped {
					t.Errorf("%s, the user %s could commit", when, user)
				}
			}
		}
		refusesStale("after the move")
		p.commitLeadsTo(p.logInAs("move:77"), 6, 6)
		p.commitLeadsTo(p.logInAs("epoch:1,move:99"), 7, 7)
		refusesStale("once a new client had committed")
	})
}

func TestAGroupInTheArchiveLeavesACoordinatorWithNoKey(t *testing.T) {
	withPort(t, 10, func(p *port) {
		p.ports["v1"] = node.KafkaPort{Address: "127.0.0.1:7404", LacksKey: true}
		p.archiveAll()
		p.trim(5)
		p.archive.Failure.Store(api.Errorf(api.Repairing, "the key is elsewhere"))
		c := p.logIn()
		p.commitLeadsTo(c, 2, 2)
		p.mu.Lock()
		p.ports["v2"] = node.KafkaPort{Address: "127.0.0.2:7404"}
		p.mu.Unlock()
		time.Sleep(3 * renewEvery)
		if got := c.commit(3); got != notCoordinator {
			t.Errorf("once the key's holder was back, a commit got error %d", got)
		}
	})
}

func TestOnlyAGroupThatIsInUseIsCutShort(t *testing.T) {
	for idle, cutShort := range map[time.Duration]bool{0: true, 2 * emptyLife: false} {
		var ended *port
		withPort(t, 3, func(p *port) {
			p.logIn().commit(2)
			time.Sleep(idle)
			ended = p
		})
		if !ended.released.Release || ended.released.CutShort != cutShort {
			t.Errorf("a group that was idle for %v ended with %+v", idle, ended.released)
		}
	}
}

func TestACommitOfAnySizeIsAnswered(t *testing.T) {
	withPort(t, 9, func(p *port) {
		c := p.logIn()
		for length, want := range map[int]code{maxNoteBytes: noError, 4096: offsetMetadataTooLarge} {
			topic := kmsg.OffsetCommitRequestTopic{Topic: topicWith(api.MaxShards)}
			for i := range int32(api.MaxShards) {
				topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: i, Offset: 4, Metadata: new(strings.Repeat("x", length))})
			}
			r, _ := c.ask(&kmsg.OffsetCommitRequest{Version: 2, Group: "fraud", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{topic}}).(*kmsg.OffsetCommitResponse)
			if r == nil || len(r.Topics[0].Partitions) != api.MaxShards || r.Topics[0].Partitions[api.MaxShards-1].ErrorCode != want {
				t.Fatalf("a commit with %d bytes for each partition did not get error %d", length, want)
			}
		}
	})
}

func TestACommitIsReadAsKmsgReadsIt(t *testing.T) {
	sent := kmsg.OffsetCommitRequest{Group: "fraud", Generation: 3, MemberID: "m", InstanceID: new("host"), RetentionTimeMillis: -1}
	sent.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "weir", Partitions: []kmsg.OffsetCommitRequestTopicPartition{
		{Partition: 1, Offset: 1 << 50, LeaderEpoch: 5, Metadata: new("note")}, {Partition: 2, Offset: 7},
	}}}
	budget := limits.New(smallLimits)
	for span := versions[kmsg.OffsetCommit]; span[0] <= span[1]; span[0]++ {
		sent.Version = span[0]
		whole := sent.AppendTo(nil)
		for size := range len(whole) + 1 {
			c := &conn{Server: &Server{options: Options{Budget: budget}}, memory: budget.Bytes.Lease()}
			r, err := c.readCommit(header{Version: sent.Version}, &io.LimitedReader{R: bytes.NewReader(whole), N: int64(size)})
			if (err == nil) != (size == len(whole)) || err == nil && !bytes.Equal(r.AppendTo(nil), whole) {
				t.Errorf("%d of %d bytes in version %d gave %+v, %v", size, len(whole), sent.Version, r, err)
			}
		}
	}
}

func TestAClientThatAsksForAllOffsetsCanFollowAMove(t *testing.T) {
	withPort(t, 20, func(p *port) {
		p.shards = slices.Repeat([]api.ShardStatus{{Cursor: p.End().At(4), Moved: 77}}, 2)
		c := p.logInAs("move:77")
		offset := c.ask(&kmsg.OffsetFetchRequest{Version: 5, Group: "fraud"}).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[busy].Offset
		p.commitLeadsTo(c, p.fetch(c, newFetch, busy, offset).next, 21)
	})
}
