package kafka

import (
	"bytes"
	"crypto/rand"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

const (
	// maxMembers allows a standby for each shard.
	maxMembers = 2 * api.MaxShards
	// A member holds about memberCost, and protocolCost for each way of assigning that it offers, besides their bytes.
	memberCost, protocolCost = 1 << 10, 128
)

// phase is where a group is in a rebalance.
type phase int

const (
	stable    phase = iota
	joining         // until every member has joined again
	assigning       // until the first member has dealt the partitions out
)

// members is a group's part in Kafka's classic protocol for rebalancing. It has no clock or lock of its own.
type members struct {
	// all is in the order of arrival, and the first leads.
	all        []*member
	generation int32
	phase      phase
	// protocol is the generation's way of assigning.
	protocol string
	// phaseEnds is when those who hold up a rebalance are dropped.
	phaseEnds time.Time
	// charge takes or returns memory. It never fails to return it.
	charge func(bytes int) bool
}

type member struct {
	id                     string
	instance               *string
	protocols              []kmsg.JoinGroupRequestProtocol
	session, rebalanceTime time.Duration
	heard                  time.Time
	arrived                time.Time // when its first join did
	assignment             []byte
	joinBytes              int
	// joined or synced is set while a request waits. Each has room for the answer.
	joined chan<- kmsg.JoinGroupResponse
	synced chan<- kmsg.SyncGroupResponse
}

func (m *member) metadata(protocol string) (metadata []byte, offered bool) {
	for _, p := range m.protocols {
		if p.Name == protocol {
			return p.Metadata, true
		}
	}
	return nil, false
}

func (m *member) isInstance(instance *string) bool {
	return instance != nil && m.instance != nil && *m.instance == *instance
}

// dismiss answers the member's waiting request, if it has one.
func (m *member) dismiss(now time.Time, why code) {
	if m.joined != nil {
		m.joined <- kmsg.JoinGroupResponse{ErrorCode: why}
		m.joined, m.heard = nil, now
	}
	if m.synced != nil {
		m.synced <- kmsg.SyncGroupResponse{ErrorCode: why, MemberAssignment: m.assignment}
		m.synced, m.heard = nil, now
	}
}

// find returns a member, or why there is none.
func (g *members) find(id string, instance *string) (*member, code) {
	for _, m := range g.all {
		if m.id == id {
			return m, noError
		} else if m.isInstance(instance) {
			return nil, fencedInstanceID
		}
	}
	return nil, unknownMemberID
}

// hear is find for a request that names its generation, and shows the member to be alive.
func (g *members) hear(now time.Time, id string, instance *string, generation int32) (*member, code) {
	m, failure := g.find(id, instance)
	if m == nil {
		return nil, failure
	} else if generation != g.generation {
		return nil, illegalGeneration
	}
	m.heard = now
	return m, noError
}

// join answers on the channel once the rebalance has every member, unless it returns an error.
// Joins that have waited for the group come in any order, so a static member is replaced only by one that arrived later.
func (g *members) join(now, arrived time.Time, r *kmsg.JoinGroupRequest, answer chan<- kmsg.JoinGroupResponse) code {
	m := &member{id: rand.Text(), instance: r.InstanceID, arrived: arrived}
	if r.MemberID != "" {
		var failure code
		if m, failure = g.find(r.MemberID, r.InstanceID); m == nil {
			return failure
		}
	} else if slices.ContainsFunc(g.all, func(other *member) bool { return other.isInstance(m.instance) && other.arrived.After(arrived) }) {
		return fencedInstanceID
	} else if len(g.all) >= maxMembers {
		return groupMaxSizeReached
	}
	replaced := func(other *member) bool { return other == m || other.isInstance(m.instance) }
	if _, ok := commonProtocol(r.Protocols, slices.DeleteFunc(slices.Clone(g.all), replaced)); !ok {
		return inconsistentGroupProtocol
	}
	cost := memberCost + len(r.AppendTo(nil)) + len(r.Protocols)*protocolCost
	if !g.charge(cost - m.joinBytes) {
		return coordinatorLoading
	}
	for i, p := range r.Protocols {
		r.Protocols[i].Metadata = bytes.Clone(p.Metadata)
	}
	m.dismiss(now, rebalanceInProgress)
	m.protocols, m.joinBytes, m.joined = r.Protocols, cost, answer
	m.session, m.rebalanceTime = timeoutsOf(r)
	if r.MemberID == "" && (g.assigned() < subscribedShards(r) || !g.succeed(now, m)) {
		g.all = append(g.all, m)
		g.drop(now, fencedInstanceID, func(other *member) bool { return other != m && replaced(other) })
	}
	if m.joined != nil {
		g.rebalance(now)
	}
	return noError
}

// assigned counts the partitions that members have. In a cooperative hand-over, some have nobody until their old owner joins again.
func (g *members) assigned() (partitions uint32) {
	for _, m := range g.all {
		var given kmsg.ConsumerMemberAssignment
		if given.ReadFrom(m.assignment) == nil && len(given.Topics) == 1 {
			partitions += uint32(len(given.Topics[0].Partitions))
		}
	}
	return partitions
}

// succeed gives a static member that has restarted its old place in a stable group, and reports whether it could.
func (g *members) succeed(now time.Time, m *member) bool {
	at := slices.IndexFunc(g.all, func(old *member) bool { return old.isInstance(m.instance) })
	if _, offers := m.metadata(g.protocol); at < 0 || g.phase != stable || !offers {
		return false
	}
	// If it led, this names its old ID, so that it does not deal the partitions out again.
	m.joined <- kmsg.JoinGroupResponse{Generation: g.generation, Protocol: new(g.protocol), LeaderID: g.all[0].id, MemberID: m.id}
	g.charge(-g.all[at].joinBytes)
	m.joined, m.heard, m.assignment, g.all[at] = nil, now, g.all[at].assignment, m
	return true
}

// commonProtocol picks the first of those offered that the others offer too.
func commonProtocol(offered []kmsg.JoinGroupRequestProtocol, others []*member) (name string, ok bool) {
	for _, p := range offered {
		lacks := func(m *member) bool { _, offers := m.metadata(p.Name); return !offers }
		if !slices.ContainsFunc(others, lacks) {
			return p.Name, true
		}
	}
	return "", false
}

func (g *members) enter(now time.Time, next phase) {
	g.phase, g.phaseEnds = next, now
	for _, m := range g.all {
		if ends := now.Add(m.rebalanceTime); ends.After(g.phaseEnds) {
			g.phaseEnds = ends
		}
	}
}

// rebalance has the members join again, and begins a generation once all have.
func (g *members) rebalance(now time.Time) {
	if g.phase != joining {
		g.enter(now, joining)
		for _, m := range g.all {
			g.charge(-len(m.assignment))
			if m.assignment = nil; m.synced != nil {
				m.dismiss(now, rebalanceInProgress)
			}
		}
	}
	if len(g.all) == 0 {
		g.phase = stable
	}
	if len(g.all) == 0 || slices.ContainsFunc(g.all, func(m *member) bool { return m.joined == nil }) {
		return
	}
	g.generation++
	g.enter(now, assigning)
	protocol, _ := commonProtocol(g.all[0].protocols, g.all) // each join has made sure of one
	g.protocol = protocol
	var listed []kmsg.JoinGroupResponseMember
	for _, m := range g.all {
		metadata, _ := m.metadata(protocol)
		listed = append(listed, kmsg.JoinGroupResponseMember{MemberID: m.id, InstanceID: m.instance, ProtocolMetadata: metadata})
	}
	for _, m := range g.all {
		m.joined <- kmsg.JoinGroupResponse{Generation: g.generation, Protocol: &protocol, LeaderID: g.all[0].id, MemberID: m.id, Members: listed}
		m.joined, m.heard, listed = nil, now, nil
	}
}

// sync answers on the channel once the leader has sent the assignments, unless it returns an error.
func (g *members) sync(now time.Time, r *kmsg.SyncGroupRequest, answer chan<- kmsg.SyncGroupResponse) code {
	m, failure := g.hear(now, r.MemberID, r.InstanceID, r.Generation)
	if m == nil {
		return failure
	} else if g.phase == joining {
		return rebalanceInProgress
	}
	m.dismiss(now, rebalanceInProgress)
	if m.synced = answer; g.phase == assigning && m == g.all[0] {
		g.assign(now, r.GroupAssignment)
	}
	if g.phase == stable {
		for _, m := range g.all {
			m.dismiss(now, noError)
		}
	}
	return noError
}

func (g *members) assign(now time.Time, assignments []kmsg.SyncGroupRequestGroupAssignment) {
	for _, a := range assignments {
		m, _ := g.find(a.MemberID, nil)
		if m == nil {
			continue
		} else if !g.charge(len(a.MemberAssignment) - len(m.assignment)) {
			g.rebalance(now)
			return
		}
		m.assignment = bytes.Clone(a.MemberAssignment)
	}
	g.phase = stable
}

func (g *members) heartbeat(now time.Time, r *kmsg.HeartbeatRequest) code {
	if m, failure := g.hear(now, r.MemberID, r.InstanceID, r.Generation); m == nil || g.phase != joining {
		return failure
	}
	return rebalanceInProgress
}

// mayCommit lets a client that is no member commit only while the group has none.
func (g *members) mayCommit(now time.Time, r *kmsg.OffsetCommitRequest) code {
	if r.Generation < 0 && len(g.all) == 0 {
		return noError
	}
	if m, failure := g.hear(now, r.MemberID, r.InstanceID, r.Generation); m == nil || g.phase != assigning {
		return failure
	}
	return rebalanceInProgress
}

func (g *members) leave(now time.Time, id string, instance *string) code {
	if g.drop(now, unknownMemberID, func(m *member) bool { return m.id == id || id == "" && m.isInstance(instance) }) {
		return noError
	}
	return unknownMemberID
}

// expire drops the members that are silent, or that hold up a rebalance for too long.
func (g *members) expire(now time.Time) {
	late := g.phase != stable && now.After(g.phaseEnds)
	g.drop(now, unknownMemberID, func(m *member) bool {
		return m.joined == nil && m.synced == nil && (late || now.Sub(m.heard) > m.session)
	})
}

func (g *members) drop(now time.Time, why code, picked func(*member) bool) (found bool) {
	g.all = slices.DeleteFunc(g.all, func(m *member) bool {
		if !picked(m) {
			return false
		}
		m.dismiss(now, why)
		g.charge(-m.joinBytes - len(m.assignment))
		found = true
		return true
	})
	if found {
		g.rebalance(now)
	}
	return found
}
