package kafka

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	expireEvery = 250 * time.Millisecond
	// emptyLife is how long a group with no members keeps its leases. It outlasts the pause between a lone client's commits.
	emptyLife = 10 * time.Second
	// takeoverTime is how long a join waits for the leases of a coordinator that has died.
	takeoverTime = api.LeaseTime + 2*time.Second
)

var errOtherCoordinator = api.Errorf(api.Fenced, "another validator coordinates the group")

// group is a consumer whose every shard this validator holds, on behalf of the members.
// They are known only here, so they join anew wherever the leases go next.
type group struct {
	name   string
	shards uint32
	// createFrom is as in api.Claim.
	createFrom uint64
	// opened is closed once the leases are held, or else failure is set.
	opened  chan struct{}
	failure code
	commits chan commit
	// alive ends with the group.
	alive context.Context
	end   context.CancelFunc
	// unused is set if it has ended for want of clients.
	unused atomic.Bool

	mu      sync.Mutex
	members members
	// used is when it last had a member or a request.
	used time.Time
}

// group returns nil unless that one is open, or waits for its leases.
func (s *Server) group(name string) *group {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups[name]
}

// groupOfMember is group for a client that has an ID. Told that this is unknown, it would join under a new one, and a coordinator
// that was only cut off would hold up the rebalance for the old. So it waits until that one is back, or has lost the leases.
func (s *Server) groupOfMember(name string) (*group, code) {
	for began := time.Now(); api.ValidName(name); {
		if g := s.group(name); g != nil && g.isOpen() {
			return g, noError
		}
		coordinator, consumer, err := s.coordinatorOf(name)
		if err != nil || consumer.Shards == 0 {
			break
		}
		holder := consumer.Each[0].Worker
		if holder == "" || holder == state.KafkaWorker(s.svc.Info().Validator) {
			break
		} else if holder == state.KafkaWorker(coordinator.name) {
			return nil, notCoordinator
		} else if time.Since(began) > takeoverTime || !pause.For(s.running, expireEvery) {
			break
		}
	}
	return nil, unknownMemberID
}

func (g *group) isOpen() bool {
	select {
	case <-g.opened:
		return true
	default:
		return false
	}
}

// withMember is with, for a request that only a member makes.
func (s *Server) withMember(group string, use func(*members, time.Time) code) code {
	g, failure := s.groupOfMember(group)
	if g == nil {
		return failure
	}
	return g.with(use)
}

// with lends the members. A group that is nil, or has ended, knows none.
func (g *group) with(use func(*members, time.Time) code) code {
	if g == nil {
		return unknownMemberID
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.alive.Err() != nil {
		return unknownMemberID
	}
	g.used = time.Now()
	return use(&g.members, g.used)
}

// openGroup makes this validator the coordinator, and the consumer too if that is new.
func (s *Server) openGroup(name string, shards uint32, createFrom uint64, who identity) (*group, code) {
	if !api.ValidName(name) {
		return nil, invalidGroupID
	} else if err := s.mayWork(who, name); err != nil {
		return nil, s.codeOfGroup(name, err)
	}
	s.mu.Lock()
	g, shared := s.groups[name]
	if !shared {
		g = &group{name: name, shards: shards, createFrom: createFrom, opened: make(chan struct{}), commits: make(chan commit), members: members{charge: s.charge}}
		g.alive, g.end = context.WithCancel(s.running)
		s.groups[name] = g
		s.working.Go(func() { s.coordinate(g, who.token) })
	}
	s.mu.Unlock()
	switch <-g.opened; {
	case shared && g.failure == groupStopped: // perhaps for the topic, offsets or token of the client that came first
		return nil, coordinatorLoading
	case g.failure != noError:
		return nil, g.failure
	case g.shards != shards:
		return nil, s.codeOfGroup(name, errOtherTopic(g.shards))
	case g.alive.Err() != nil:
		return nil, coordinatorLoading
	}
	return g, noError
}

// mayWork is linearizable.
func (s *Server) mayWork(who identity, group string) error {
	if err := s.svc.Await(s.running, 0); err != nil {
		return err
	}
	if err := s.svc.MayWork(who.token, group); err != nil {
		return err
	} else if err := state.CheckWorkersEpoch(s.svc.Info(), api.Claim{Consumer: group, Epoch: who.epoch}); err != nil {
		return fmt.Errorf("%w; a Kafka client has its epoch in its SASL user name, as epoch:NUMBER", err)
	}
	return nil
}

func errOtherTopic(shards uint32) error {
	return api.Errorf(api.Rejected, "the consumer has %d shards, so its topic is %s", shards, topicWith(shards))
}

func (s *Server) charge(bytes int) bool {
	if bytes <= 0 {
		s.options.Budget.Bytes.Give(int64(-bytes))
		return true
	}
	return s.mayHold(bytes) && s.options.Budget.Bytes.Take(int64(bytes))
}

// coordinate is a group's whole life. A consumer that it makes is the token's.
func (s *Server) coordinate(g *group, token string) {
	forget := func() {
		g.end()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.groups, g.name)
	}
	held, err := s.takeLeases(g, token)
	for began := time.Now(); api.ReasonOf(err) == api.ShardHeld && time.Since(began) < takeoverTime && pause.For(g.alive, expireEvery); {
		held, err = s.takeLeases(g, token)
	}
	if g.failure = s.codeOfGroup(g.name, err); err != nil {
		forget()
		close(g.opened)
		return
	}
	defer forget()
	close(g.opened)
	s.working.Go(g.expireMembers)
	held.keep()
}

func (g *group) expireMembers() {
	for opened := time.Now(); pause.For(g.alive, expireEvery); {
		g.mu.Lock()
		now := time.Now()
		if g.members.expire(now); len(g.members.all) == 0 && min(now.Sub(opened), now.Sub(g.used)) > emptyLife {
			g.unused.Store(true)
			g.end()
		}
		g.mu.Unlock()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.members.drop(time.Now(), unknownMemberID, func(*member) bool { return true })
}

// codeOfGroup has the client try again, unless an operator must act first.
func (s *Server) codeOfGroup(name string, err error) code {
	if err == nil {
		return noError
	}
	switch api.ReasonOf(err) {
	case api.ConsumerStopped, api.Trimmed, api.NotFound, api.Rejected, api.Unauthorized, api.Forbidden:
		s.warn("a Kafka group may not read", "group", name, "cause", err)
		return groupStopped
	case api.ShardHeld, api.Repairing:
		s.warn("a Kafka group waits for its shards", "group", name, "cause", err)
		return coordinatorLoading
	}
	return notCoordinator
}
