package kafka

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// joiner does what a client's group loop does, a step at a time.
type joiner struct {
	id         string
	instance   *string
	generation int32
	assignment string
	joined     chan kmsg.JoinGroupResponse
	synced     chan kmsg.SyncGroupResponse
}

func (j *joiner) step(g *members, now time.Time) {
	failure := rebalanceInProgress
	select {
	case r := <-j.joined:
		if j.joined, failure = nil, r.ErrorCode; failure == noError {
			j.id, j.generation, j.synced = r.MemberID, r.Generation, make(chan kmsg.SyncGroupResponse, 1)
			sync := &kmsg.SyncGroupRequest{MemberID: j.id, InstanceID: j.instance, Generation: j.generation}
			for i, m := range r.Members {
				sync.GroupAssignment = append(sync.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{MemberID: m.MemberID, MemberAssignment: []byte{byte(i), byte(len(r.Members))}})
			}
			failure = g.sync(now, sync, j.synced)
		}
	case r := <-j.synced:
		j.synced, j.assignment, failure = nil, string(r.MemberAssignment), r.ErrorCode
	default:
		if j.joined != nil || j.synced != nil {
			return
		} else if j.assignment != "" {
			failure = g.heartbeat(now, &kmsg.HeartbeatRequest{MemberID: j.id, InstanceID: j.instance, Generation: j.generation})
		}
	}
	if failure == unknownMemberID {
		j.id = ""
	}
	if failure != noError {
		j.assignment, j.synced, j.joined = "", nil, make(chan kmsg.JoinGroupResponse, 1)
		r := &kmsg.JoinGroupRequest{MemberID: j.id, InstanceID: j.instance, SessionTimeoutMillis: 5000, Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
		if failure = g.join(now, now, r, j.joined); failure != noError {
			j.joined <- kmsg.JoinGroupResponse{ErrorCode: failure}
		}
	}
}

func (j *joiner) mayCommit(g *members, now time.Time) bool {
	return g.mayCommit(now, &kmsg.OffsetCommitRequest{MemberID: j.id, InstanceID: j.instance, Generation: j.generation}) == noError
}

func TestAfterAnyComingsAndGoingsTheLivingShareThePartitionsAndTheRestAreFenced(t *testing.T) {
	for seed := range uint64(300) {
		random, now, held := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0), 0
		g := &members{charge: func(bytes int) bool { held += bytes; return true }}
		living, gone := []*joiner{{instance: new("fixed")}}, []*joiner{}
		for range 100 {
			now = now.Add(time.Duration(random.IntN(500)) * time.Millisecond)
			g.expire(now)
			switch i, event := random.IntN(len(living)), random.IntN(20); event {
			case 0:
				living = append(living, &joiner{})
			case 1:
				g.leave(now, living[i].id, living[i].instance)
				fallthrough
			case 2:
				gone, living[i] = append(gone, living[i]), &joiner{instance: living[i].instance}
			default:
				living[i].step(g, now)
			}
		}
		for range 30 {
			now = now.Add(time.Second)
			g.expire(now)
			for _, j := range living {
				j.step(g, now)
			}
		}
		parts := map[string]bool{}
		for _, j := range living {
			if j.assignment == "" || int(j.assignment[1]) != len(living) || parts[j.assignment] || !j.mayCommit(g, now) {
				t.Fatalf("seed %d: one of %d members has %q", seed, len(living), j.assignment)
			}
			parts[j.assignment] = true
		}
		for _, j := range gone {
			if j.mayCommit(g, now) {
				t.Fatalf("seed %d: a dead member may commit", seed)
			}
		}
		if g.expire(now.Add(time.Minute)); held != 0 || len(g.all) != 0 {
			t.Fatalf("seed %d: %d silent members hold %d bytes", seed, len(g.all), held)
		}
	}
}

func TestAStaticMemberRestartsWithNoRebalance(t *testing.T) {
	g, now := &members{charge: func(int) bool { return true }}, time.Unix(0, 0)
	living := []*joiner{{instance: new("leader")}, {instance: new("other")}}
	for i := range 20 {
		living[i%2].step(g, now)
	}
	for _, old := range living {
		next := &joiner{instance: old.instance}
		for range 3 {
			next.step(g, now)
		}
		if next.assignment == "" || next.assignment != old.assignment || next.generation != old.generation || old.mayCommit(g, now) {
			t.Errorf("%+v came back as %+v", old, next)
		}
	}
}

func TestAJoinThatHasWaitedLongerReplacesNoSuccessor(t *testing.T) {
	g, now := &members{charge: func(int) bool { return true }}, time.Unix(0, 0)
	live := &joiner{instance: new("host")}
	live.step(g, now)
	late := &kmsg.JoinGroupRequest{InstanceID: live.instance, SessionTimeoutMillis: 5000, Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
	if failure := g.join(now, now.Add(-time.Second), late, make(chan kmsg.JoinGroupResponse, 1)); failure != fencedInstanceID {
		t.Errorf("the dead member's join got %d", failure)
	}
	if live.step(g, now); !live.mayCommit(g, now) {
		t.Error("its successor is no longer a member")
	}
}
