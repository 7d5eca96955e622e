package spread

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	leader     = "leader"
	entryBytes = 64 << 10
	timeout    = 400 * time.Millisecond
)

// cluster is a leader and eight followers, on a network that takes a millisecond.
type cluster struct {
	*testing.T
	now       time.Time
	followers []string
	layers    map[string]*Layer
	inFlight  map[time.Time][]func() // by arrival
	// lost says which paths lose messages in silence, and down who is known to be gone.
	lost func(from, to string, m *wire.Message) bool
	down string
	// relayDelay is how much longer a message between followers takes.
	relayDelay time.Duration

	term, last uint64
	commit     uint64
	sentBytes  map[string]int
	stepped    map[string][]uint64 // the entries that each follower's Raft has seen
}

type port struct {
	*cluster
	name string
}

func (port) Timeout() time.Duration { return timeout }

func (p port) Reach(_ time.Time, peer string) (time.Duration, bool) {
	return 2 * time.Millisecond, peer != p.down && peer != p.name
}

func (p port) Send(peer string, m *wire.Message) {
	if peer == p.down {
		return
	}
	p.sentBytes[p.name] += proto.Size(m)
	if !p.lost(p.name, peer, m) {
		at := p.now.Add(time.Millisecond)
		if p.name != leader && peer != leader {
			at = at.Add(p.relayDelay)
		}
		p.inFlight[at] = append(p.inFlight[at], func() { p.layers[peer].Receive(p.now, p.name, m) })
	}
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{
		T: t, now: time.Unix(0, 0), term: 1, lost: func(string, string, *wire.Message) bool { return false },
		inFlight: map[time.Time][]func(){},
		layers:   map[string]*Layer{}, sentBytes: map[string]int{}, stepped: map[string][]uint64{},
	}
	for i := range 8 {
		c.followers = append(c.followers, fmt.Sprint("f", i))
	}
	for _, name := range append(c.followers[:8:8], leader) {
		c.layers[name] = New(port{c, name}, DefaultRate, func(_ time.Time, _ string, m *raftpb.Message) {
			for _, e := range m.Entries {
				if !bytes.Equal(e.Data, dataOf(e.GetTerm(), e.GetIndex())) {
					t.Fatalf("%s was given entry %d of term %d with other data", name, e.GetIndex(), e.GetTerm())
				}
				c.stepped[name] = append(c.stepped[name], e.GetIndex())
			}
		})
	}
	return c
}

// newBusyCluster has begun to relay, and counts from there.
func newBusyCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.write(200, 1)
	c.wait(5)
	clear(c.sentBytes)
	return c
}

func dataOf(term, index uint64) []byte {
	return bytes.Repeat([]byte{byte(term), byte(index)}, entryBytes/2)
}

// write appends entries, some milliseconds apart.
func (c *cluster) write(entries, apart int) {
	for range entries {
		c.last++
		e := &raftpb.Entry{Term: new(c.term), Index: new(c.last), Data: dataOf(c.term, c.last)}
		for _, name := range c.followers {
			c.layers[leader].Send(c.now, name, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Term: new(c.term), Index: new(c.last - 1), Commit: new(c.commit), Entries: []*raftpb.Entry{e},
			})
		}
		c.wait(apart)
	}
}

func (c *cluster) wait(milliseconds int) {
	for range milliseconds {
		c.now = c.now.Add(time.Millisecond)
		for _, arrive := range c.inFlight[c.now] {
			arrive()
		}
		delete(c.inFlight, c.now)
		for _, name := range append(c.followers[:8:8], leader) {
			c.layers[name].Advance(c.now)
		}
	}
}

func (c *cluster) wantAllEntries(except string) {
	c.Helper()
	for _, name := range c.followers {
		if got := c.stepped[name]; name != except && (uint64(len(got)) != c.last || !slices.IsSorted(got)) {
			c.Errorf("%s has seen %d entries of %d, or not in order", name, len(got), c.last)
		}
	}
}

func (c *cluster) wantCopies(name string, entries int, least, most float64) {
	c.Helper()
	if copies := float64(c.sentBytes[name]) / float64(entries*entryBytes); copies < least || copies > most {
		c.Errorf("%s sent %.2f copies of each entry, want %v to %v", name, copies, least, most)
	}
}

func TestAQuietLeaderSendsEveryCopyItself(t *testing.T) {
	c := newCluster(t)
	c.write(100, 5) // 12.5 MiB a second
	c.wantAllEntries("")
	c.wantCopies(leader, 100, 8, 8.1)
	c.wantCopies("f0", 100, 0, 0)
}

func TestNobodyInABusyClusterSendsMuchOverOneCopy(t *testing.T) {
	c := newBusyCluster(t)
	c.write(400, 1)
	c.wait(2)
	c.wantAllEntries("")
	for name := range c.layers {
		c.wantCopies(name, 400, 0.8, 1.1)
	}
}

func TestAFollowerThatMissedTheLastCommitDoesNotRelay(t *testing.T) {
	c := newBusyCluster(t)
	c.commit = c.last
	for _, name := range c.followers[1:] {
		c.layers[leader].Acknowledged(name, c.commit)
	}
	c.write(70, 1)
	c.wait(2)
	c.wantAllEntries("")
	c.wantCopies("f0", 70, 0, 0)
	c.wantCopies("f1", 70, 1, 1.1)
}

func TestTheLeaderMakesUpForARelay(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"that is down":   func(c *cluster) { c.down = "f3" },
		"that is silent": func(c *cluster) { c.lost = func(from, _ string, _ *wire.Message) bool { return from == "f3" } },
		"that reaches some": func(c *cluster) {
			c.lost = func(from, to string, _ *wire.Message) bool { return from == "f3" && to < from }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBusyCluster(t)
			c.write(20, 0)
			fault(c)
			c.write(400, 1)
			c.wait(int(timeout.Milliseconds()))
			c.wantAllEntries(c.down)
			c.wantCopies(leader, 420, 1, 1.5)
		})
	}
}

func TestTheLeaderDoesNotTakeOverWhenEveryRelayIsSlow(t *testing.T) {
	c := newBusyCluster(t)
	c.relayDelay = 100 * time.Millisecond
	c.write(1000, 1)
	c.wait(int(timeout.Milliseconds()))
	c.wantAllEntries("")
	c.wantCopies(leader, 1000, 1, 2)
}

func TestAFollowerGivesUpOnAnEntryThatNobodyBrings(t *testing.T) {
	c := newBusyCluster(t)
	c.lost = func(_, to string, m *wire.Message) bool { return to == "f3" && m.Relayed.GetEntry().GetIndex() == 201 }
	c.write(10, 1)
	c.wait(int(timeout.Milliseconds()))
	if seen := len(c.stepped["f3"]); seen != 200 {
		t.Fatalf("its Raft has seen %d entries, and entry 201 never came", seen)
	}
	c.write(1, 5)
	if !slices.Contains(c.stepped["f3"], c.last) {
		t.Error("later appends still wait, so Raft cannot find the gap")
	}
}

func TestAnEntryOfAnOldTermFillsNoThinAppendOfANewOne(t *testing.T) {
	c := newBusyCluster(t)
	c.lost = func(_, _ string, m *wire.Message) bool { return m.ThinAppend != nil }
	c.write(20, 1)
	c.term, c.last = 2, c.last-20
	c.lost = func(string, string, *wire.Message) bool { return false }
	c.write(20, 1)
	c.wait(int(timeout.Milliseconds()))
	c.wantAllEntries("")
}

func TestCachesAreBoundedAndEmptyWhenIdle(t *testing.T) {
	c := newBusyCluster(t)
	c.lost = func(_, _ string, m *wire.Message) bool { return m.ThinAppend != nil }
	c.write(1500, 1)
	sending, receiving := &c.layers[leader].sender.cache, &c.layers["f0"].receiver.cache
	if sending.bytes > senderCacheBytes || receiving.bytes > receiverCacheBytes || receiving.bytes < senderCacheBytes {
		t.Errorf("the leader holds %d bytes, and a follower %d", sending.bytes, receiving.bytes)
	}
	c.wait(int(cacheLife.Milliseconds()) + 5)
	if sending.bytes+receiving.bytes > 0 {
		t.Errorf("when idle the leader holds %d bytes, and a follower %d", sending.bytes, receiving.bytes)
	}
}
