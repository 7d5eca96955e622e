package spread

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	ms   = time.Millisecond
	term = 1
	// Rates are in bytes a millisecond.
	diskRate = 125 << 10
	rushRate = 100 << 10
)

var entryData = make([]byte, 4*rushRate)

// cluster is a model of Raft, disks and links, in steps of a millisecond. Its first validator leads.
type cluster struct {
	*testing.T
	now        time.Time
	validators []*validator
	events     map[time.Time][]func()
	// lost says which paths lose a message in silence.
	lost func(from, to *validator, m *wire.Message) bool
	// tellsLinks has pulses name the peers that are out of reach.
	tellsLinks bool
	// origins take turns at packing the entries. A nil one stands for the leader's packing, as does having none.
	origins []*validator
	offered int
	// window, unless zero, stands for flow control. It is how many entries may be uncommitted.
	window int
	// lineRate, unless zero, caps all that goes from one region to another on the bulk lanes.
	lineRate   int
	lineFreeAt map[string]time.Time

	entries    []*raftpb.Entry
	proposedAt []time.Time
	// Since the last reset.
	logBytes, crossedBytes int
	waits                  []time.Duration
}

type validator struct {
	host.Host
	*cluster
	name, region string
	table        *peers.Table
	layer        *Layer

	last, durable, commit uint64
	// match is what the leader knows of durable.
	match                     uint64
	diskRate, queued, written int
	linkRate, sentBytes       int
	wait                      time.Duration
	stalledUntil, linkFreeAt  time.Time
}

// newCluster takes a letter for each validator's region. From a, b is 10 ms away and any other 30.
func newCluster(t *testing.T, regions string, labelled bool) *cluster {
	c := &cluster{T: t, now: time.Unix(1e9, 0), events: map[time.Time][]func(){}, lineFreeAt: map[string]time.Time{}}
	c.heal()
	roster := &wire.Roster{}
	for i, region := range regions {
		v := &validator{cluster: c, name: fmt.Sprint("v", i), region: string(region), diskRate: diskRate, linkRate: 10 * diskRate, last: 1, durable: 1, commit: 1, match: 1}
		v.table = peers.New(c.now, peers.Self{Name: v.name, RaftID: uint64(i + 1), LogID: []byte{1}, Epoch: 1}, v, nil)
		v.layer = New(v.table, v, 0)
		v.layer.OnLeaderChange(term)
		c.validators = append(c.validators, v)
		roster.Members = append(roster.Members, &wire.Member{Name: v.name, Voter: uint64(i + 1)})
		if labelled {
			roster.Members[i].Region = v.region
		}
	}
	for _, v := range c.validators {
		v.table.Learn(roster)
		for _, other := range c.validators {
			if other != v {
				v.table.OnLinkUp(c.now, other.name)
			}
		}
	}
	c.entries, c.proposedAt = []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(term))}}, []time.Time{c.now}
	c.leader().layer.Send(c.now, c.entries)
	c.run(500*ms, 0)
	c.run(500*ms, rushRate)
	c.reset()
	return c
}

func (c *cluster) leader() *validator { return c.validators[0] }

func (c *cluster) heal() { c.lost = func(_, _ *validator, _ *wire.Message) bool { return false } }

func (c *cluster) cutOff(group ...*validator) {
	c.lost = func(from, to *validator, _ *wire.Message) bool {
		return slices.Contains(group, from) || slices.Contains(group, to)
	}
}

func (c *cluster) reset() {
	c.logBytes, c.crossedBytes, c.waits = 0, 0, nil
	for _, v := range c.validators {
		v.sentBytes = 0
	}
}

func (c *cluster) after(delay time.Duration, event func()) {
	at := c.now.Add(max(delay.Truncate(ms), ms))
	c.events[at] = append(c.events[at], event)
}

// run proposes an entry in each step, of uneven sizes.
func (c *cluster) run(length time.Duration, rate int) {
	for range length / ms {
		c.now = c.now.Add(ms)
		for _, event := range c.events[c.now] {
			event()
		}
		delete(c.events, c.now)
		for _, v := range c.validators {
			if c.now.After(v.stalledUntil) {
				v.step()
			}
		}
		if rate > 0 && (c.window == 0 || len(c.entries)-int(c.leader().commit) < c.window) {
			c.offer(rate)
		}
	}
}

func (c *cluster) offer(rate int) {
	c.offered++
	data := entryData[:rate*[]int{1, 1, 7, 2, 4}[(c.offered+1)%5]/3]
	var origin *validator
	if len(c.origins) > 0 {
		origin = c.origins[c.offered%len(c.origins)]
	}
	if origin == nil {
		c.propose(data)
	} else if c.now.After(origin.stalledUntil) {
		f := &wire.Forward{Session: 1, First: uint64(c.offered), Packed: data[c.offered%100:]} // so that bodies differ
		if origin.layer.Offer(c.now, c.leader().name, f); origin == c.leader() {
			c.onForward(origin, f)
		} else {
			origin.Send(c.leader().name, wire.Bulk, &wire.Message{Forward: f})
		}
	}
}

func (c *cluster) onForward(from *validator, f *wire.Forward) {
	c.leader().layer.OnForward(c.now, from.name, f)
	c.propose(f.Packed)
}

func (c *cluster) propose(data []byte) {
	leader, index := c.leader(), uint64(len(c.entries)+1)
	e := []*raftpb.Entry{{Index: &index, Term: new(uint64(term)), Data: data}}
	c.entries, c.proposedAt, c.logBytes = append(c.entries, e...), append(c.proposedAt, c.now), c.logBytes+size(e)
	leader.last, leader.queued = index, leader.queued+size(e)
	leader.layer.Send(c.now, e)
	leader.layer.Flush()
}

func (v *validator) step() {
	before := v.durable
	for v.written = min(v.written+v.diskRate, v.queued); v.durable < v.last; v.durable++ {
		bytes := size(v.entries[v.durable:][:1])
		if bytes > v.written {
			break
		}
		v.written, v.queued = v.written-bytes, v.queued-bytes
	}
	if v.durable > before {
		v.acknowledge()
	}
	for _, p := range v.table.Linked() {
		if at := v.now.UnixMilli(); at%150 == 0 || at%50 == 0 && (v == v.leader() || p.Name == v.leader().name) {
			pulse := &wire.Pulse{
				Phase: string(api.PhaseFollower), Term: term, ReadsLevel: uint32(record.NewestLevel), LastIndex: v.last, LastTerm: term, Applied: &wire.Mark{Index: v.applied()},
				NoLinkTo: v.outOfReach(),
			}
			v.layer.Tell(v.now, p.Name, pulse)
			v.table.Pulse(v.now, p, pulse)
		}
	}
	v.layer.Advance(v.now)
}

func (v *validator) outOfReach() (names []string) {
	for _, p := range v.table.Linked() {
		if v.tellsLinks && !v.table.Reachable(v.now, p) {
			names = append(names, p.Name)
		}
	}
	return names
}

func (v *validator) applied() uint64 { return min(v.commit, v.durable) }

func (v *validator) acknowledge() {
	v.Send(v.leader().name, wire.Control, &wire.Message{Raft: &raftpb.Message{Index: new(v.durable)}})
}

func (c *cluster) onAcknowledged(from *validator, index uint64) {
	from.match = max(from.match, index)
	var matches []uint64
	for _, v := range c.validators {
		matches = append(matches, v.match)
	}
	slices.Sort(matches)
	for leader := c.leader(); leader.commit < matches[(len(matches)-1)/2]; leader.commit++ {
		c.waits = append(c.waits, c.now.Sub(c.proposedAt[leader.commit]))
	}
}

func (v *validator) SetPeers(map[string]string) {}

func (v *validator) Send(peer string, lane wire.Lane, m *wire.Message) {
	to := v.validators[peer[1]-'0']
	bytes, delay := size(m.Run.GetEntries())+len(m.Body.GetData())+len(m.Forward.GetPacked()), ms
	if pair := v.region + to.region; v.region != to.region {
		v.crossedBytes += bytes
		if delay = 15 * ms; pair == "ab" || pair == "ba" {
			delay = 5 * ms
		}
		if v.lineRate > 0 && lane == wire.Bulk {
			queue := max(v.lineFreeAt[pair].Sub(v.now), 0) + time.Duration(bytes)*ms/time.Duration(v.lineRate)
			v.lineFreeAt[pair], delay = v.now.Add(queue), delay+queue
		}
	}
	if lane == wire.Bulk {
		queue := max(v.linkFreeAt.Sub(v.now), 0) + time.Duration(bytes)*ms/time.Duration(v.linkRate)
		v.linkFreeAt, v.sentBytes, delay = v.now.Add(queue), v.sentBytes+bytes, delay+queue
	}
	if v.lost(v, to, m) {
		return
	}
	v.after(max(delay+v.wait, to.stalledUntil.Sub(v.now)), func() {
		from := to.table.OnMessage(v.now, v.name, lane, m)
		if m.Raft != nil {
			v.onAcknowledged(v, m.Raft.GetIndex())
		} else if m.Forward != nil {
			v.onForward(v, m.Forward)
		} else if from != nil && Carries(m) {
			to.layer.Receive(v.now, from, m)
		}
	})
}

func (v *validator) Standing() Standing {
	return Standing{
		Term: term, Commit: v.commit, Leader: v.table.WithID(1), Matched: record.Mark{Index: v.last, Term: term},
		Full: v.queued > 16<<20, Idle: v.queued == 0,
	}
}

func (v *validator) Append(_ time.Time, after record.Mark, entries []*raftpb.Entry, commit uint64) {
	same := func(a, b *raftpb.Entry) bool {
		return a == b || len(v.origins) > 0 && a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data)
	}
	if after.Index != v.last || !slices.EqualFunc(entries, v.entries[v.last:][:len(entries)], same) {
		v.Fatalf("%s holds %d entries, and is given %d after %d that are not the leader's", v.name, v.last, len(entries), after.Index)
	}
	v.last, v.queued = v.last+uint64(len(entries)), v.queued+size(entries)
	if v.commit = max(v.commit, min(commit, v.last)); v.queued == 0 {
		v.acknowledge()
	}
}

func (v *validator) Read(first, through uint64, maxBytes int, done func(uint64, []*raftpb.Entry)) {
	var entries []*raftpb.Entry
	for index := first; index <= min(through, v.last) && size(entries) < maxBytes; index++ {
		entries = append(entries, v.entries[index-1])
	}
	v.after(2*ms, func() { done(term, entries) })
}

func (v *validator) Followers(visit func(*peers.Peer, uint64, bool)) {
	for i, f := range v.validators {
		if p := v.table.WithID(uint64(i + 1)); p != nil {
			visit(p, f.match, true)
		}
	}
}

// mostCopies is how many copies of the log the busiest validator has sent.
func (c *cluster) mostCopies() (most float64) {
	for _, v := range c.validators {
		most = max(most, c.copies(v.sentBytes))
	}
	return most
}

func (c *cluster) copies(bytes int) float64 { return float64(bytes) / float64(c.logBytes) }

// wait is a quantile of the milliseconds from proposal to commit.
func (c *cluster) wait(quantile float64) float64 {
	slices.Sort(c.waits)
	return float64(c.waits[int(quantile*float64(len(c.waits)-1))] / ms)
}

// behind reports whether any of a group lacks entries from over 100 ms ago.
func (c *cluster) behind(group ...*validator) bool {
	return slices.ContainsFunc(group, func(v *validator) bool { return v.applied()+100 < uint64(len(c.entries)) })
}

func (c *cluster) atMost(what string, got, limit float64) {
	c.Helper()
	if c.Logf("%s: %.2f", what, got); got > limit {
		c.Errorf("%s is over %v", what, limit)
	}
}
