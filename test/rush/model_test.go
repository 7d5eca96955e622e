// Package rush tests flow control at full size in simulated time: the real
// ingresses, sequencer and client pacing, over a model of Raft and the disks.
// The figures are exact for a seed, so they can be asserted on any machine.
package rush

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/ingress"
	"github.com/weirlog/weir/internal/protocol/sequencer"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	validators    = 9
	referenceDisk = 11 << 20
	frameBytes    = 62
	timeout       = time.Second
)

var origin = time.Unix(1_800_000_000, 0)

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// disk syncs, as one group, all that it has received.
type disk struct {
	received, durable int // entries
	busy              bool
	spentUntil        time.Duration
}

// cluster is nine ingresses and a leader.
type cluster struct {
	scenario
	random *rand.Rand
	now    time.Duration
	queue  events
	order  int

	state     state.State
	leader    ingress.Leader // none while the cluster is down
	ingresses [validators]*ingress.Ingress
	sequencer *sequencer.Sequencer
	due       [validators + 1]time.Duration // of each ingress's timer, then the leader's

	entries [][]byte
	ends    []int // the log's size after each count of entries
	disks   [validators]disk
	matches [validators]int
	commit  int
}

// newIndex stands for an ID index that is only ever asked about new IDs.
type newIndex struct{}

func (newIndex) IsNew(record.Key) bool                        { return true }
func (newIndex) FindSigned(*record.Record) (ids.Match, error) { return ids.Match{}, nil }

func name(validator int) string { return string(rune('a' + validator)) }

func newCluster(t *testing.T, s scenario) *cluster {
	c := &cluster{scenario: s, random: rand.New(rand.NewPCG(s.seed, 1)), ends: []int{0}}
	c.found(t)
	c.boot()
	for i := range validators + 1 {
		var tick func()
		tick = func() { c.advance(i); c.after(10*time.Millisecond, tick) }
		c.after(time.Duration(i)*time.Millisecond, tick)
	}
	return c
}

// boot starts every validator, with no memory of the load.
func (c *cluster) boot() {
	s := c.scenario
	c.leader = ingress.Leader{Name: "a", Term: 1}
	c.sequencer = sequencer.New(c.clock(), sequencer.Options{
		State: &c.state, Index: newIndex{}, Propose: c.propose, Target: flow.DefaultTarget, FirstDelay: s.roundTrip + s.sync,
		Go:        func(_ host.Worker, work, done func()) { work(); done() },
		TimeOfDay: func(now time.Time) (time.Time, bool) { return now, true },
		Send: func(peer string, _ wire.Lane, m *wire.Message) {
			c.after(s.roundTrip/2, func() { c.ingresses[peer[0]-'a'].OnGrant(c.clock(), "a", m.Grant) })
		},
	})
	for i := range validators {
		c.ingresses[i] = ingress.New(ingress.Options{
			State: &c.state, Random: rand.New(rand.NewPCG(s.seed, uint64(2+i))), Now: c.clock,
			Wake: func() { c.after(0, func() { c.advance(i) }) },
			Send: func(_ string, _ wire.Lane, m *wire.Message) {
				c.after(s.roundTrip/2, func() { c.toLeader(name(i), m) })
			},
		})
	}
}

func (c *cluster) found(t *testing.T) {
	founding := state.Founding{Found: api.Found{Lab: true, Signatures: api.Synthetic, Bound: api.Bound{MaxBacklog: c.bound}}}
	founding.Level = record.Level1 // whose records take their own size on the disk
	for i := range validators {
		founding.Members = append(founding.Members, &wire.Member{Name: name(i), Voter: uint64(i + 1)})
	}
	snapshot, err := state.Found(founding)
	must(t, err)
	c.state.Restore(snapshot)

	var all []api.NewGateway
	for g := range c.merchants + rogues {
		all = append(all, api.NewGateway{Name: fmt.Sprint(g), PublicKey: make([]byte, api.KeyBytes)})
	}
	for some := range slices.Chunk(all, api.MaxNewGateways) {
		command, err := state.Encode(&api.Command{AddGateways: some})
		must(t, err)
		data, err := proto.Marshal(command)
		must(t, err)
		_, err = c.state.Apply(&raftpb.Entry{Index: new(c.state.Index() + 1), Data: record.CommandData(data)})
		must(t, err)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) clock() time.Time { return origin.Add(c.now) }

func (c *cluster) after(delay time.Duration, do func()) {
	c.order++
	heap.Push(&c.queue, event{c.now + max(delay, 0), c.order, do})
}

func (c *cluster) runUntil(end time.Duration) {
	for c.queue[0].at <= end {
		e := heap.Pop(&c.queue).(event)
		c.now = e.at
		e.do()
	}
	c.now = end
}

// advance drives an ingress, or with i == validators the leader.
func (c *cluster) advance(i int) {
	var next time.Time
	if i < validators {
		next = c.ingresses[i].Advance(c.clock(), ingress.Situation{Leader: c.leader, Reason: api.NoLeader, Timeout: timeout})
	} else {
		next = c.sequencer.Advance(c.clock(), sequencer.Situation{Commit: uint64(c.commit), Applied: uint64(c.commit), Timeout: timeout})
	}
	if due := next.Sub(origin); !next.IsZero() && due != c.due[i] {
		c.due[i] = due
		c.after(due-c.now, func() { c.advance(i) })
	}
}

func (c *cluster) toLeader(from string, m *wire.Message) {
	switch {
	case m.Open != nil:
		c.sequencer.OnOpen(c.clock(), from, m.Open.Session)
	case m.Close != nil:
		c.sequencer.OnClose(from, m.Close.Session)
	default:
		c.sequencer.OnForward(c.clock(), from, m.Forward)
	}
	c.advance(validators)
}

func (c *cluster) propose(data []byte) (uint64, bool) {
	c.entries, c.ends = append(c.entries, data), append(c.ends, c.ends[len(c.entries)]+len(data)+frameBytes)
	count := len(c.entries)
	c.after(c.roundTrip/2, func() {
		for i := range c.disks {
			c.disks[i].received = count
			c.startSync(i)
		}
	})
	return uint64(count), true
}

func (c *cluster) startSync(i int) {
	d := &c.disks[i]
	if d.busy || d.received == d.durable {
		return
	}
	d.busy = true
	through := d.received
	seconds := c.sync.Seconds() + float64(c.ends[through]-c.ends[d.durable])/c.diskRate(c.now)
	took := time.Duration(seconds * (0.95 + 0.1*c.random.Float64()) * float64(time.Second))
	if c.now >= c.stallAt {
		took += max(c.stallAt+c.stall-c.now, 0)
	}
	if c.quota > 0 {
		// The bytes go at once if this slice's quota has room, and else when a later one starts.
		offset := c.quota * time.Duration(i) / validators
		d.spentUntil = max(d.spentUntil, (c.now+offset).Truncate(c.quota)) + took - c.sync
		took = max(d.spentUntil.Truncate(c.quota)-offset-c.now, 0) + c.sync
	}
	c.after(took, func() {
		d.busy, d.durable = false, through
		c.startSync(i)
		c.after(c.roundTrip/2, func() { c.acknowledge(i, through) })
	})
}

func (c *cluster) acknowledge(i, through int) {
	c.matches[i] = through
	sorted := c.matches
	slices.Sort(sorted[:])
	committed := c.entries[c.commit:sorted[validators/2]]
	if len(committed) == 0 {
		return
	}
	c.commit += len(committed)
	c.advance(validators)
	c.after(c.roundTrip/2, func() {
		for _, data := range committed {
			batch, err := record.Open(&raftpb.Entry{Data: data})
			if err != nil {
				panic(err)
			}
			for _, in := range c.ingresses {
				in.Committed(c.clock(), batch)
			}
		}
		clear(committed)
	})
}
