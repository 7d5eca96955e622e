package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
)

const pulseEvery = 50 * time.Millisecond

// script is three validators, a to c with Raft IDs 1 to 3, that only exchange pulses.
type script struct {
	t    *testing.T
	now  time.Time
	ends map[string]*end
	runs uint64
}

// end is one validator's Table, and its host.
type end struct {
	*Table
	host.Host
	script *script
	// lost picks the lanes on which what it sends does not arrive.
	lost      []wire.Lane
	dropped   []string
	addresses map[string]string
}

func newScript(t *testing.T) *script {
	s := &script{t: t, now: time.Unix(1000, 0), ends: map[string]*end{}}
	for _, name := range []string{"a", "b", "c"} {
		s.start(name)
	}
	s.pass(2 * pulseEvery)
	return s
}

func cluster() *wire.Cluster {
	return &wire.Cluster{LogId: []byte("log"), Epoch: 1, Roster: &wire.Roster{Index: 1, Members: []*wire.Member{
		{Name: "a", Voter: 1}, {Name: "b", Voter: 2}, {Name: "c", Voter: 3},
	}}}
}

// start begins a new run, and links it to the others.
func (s *script) start(name string) *end {
	s.runs++
	e := &end{script: s}
	self := Self{Name: name, RaftID: cluster().Roster.Member(name).Voter, Run: s.runs}
	e.Table = New(s.now, self, e, nil)
	e.SetLog(cluster())
	s.ends[name] = e
	for otherName, other := range s.ends {
		if other != e {
			e.OnLinkUp(s.now, otherName)
			other.OnLinkUp(s.now, name)
		}
	}
	return e
}

func (e *end) Drop(peer string)                     { e.dropped = append(e.dropped, peer) }
func (e *end) SetPeers(addresses map[string]string) { e.addresses = addresses }

func (e *end) Send(peer string, lane wire.Lane, m *wire.Message) {
	if to := e.script.ends[peer]; !slices.Contains(e.lost, lane) {
		to.OnMessage(e.script.now, e.Self.Name, lane, m)
	}
}

func (s *script) pass(length time.Duration) {
	for range length / pulseEvery {
		s.now = s.now.Add(pulseEvery)
		for _, name := range []string{"a", "b", "c"} {
			e := s.ends[name]
			for _, p := range e.Linked() {
				e.Pulse(s.now, p, &wire.Pulse{})
			}
			e.Tend(s.now)
		}
	}
}

// reaches checks which voters a validator counts as in reach.
func (s *script) reaches(name string, want ...string) {
	s.t.Helper()
	var got []string
	for _, p := range s.ends[name].Voters(s.now) {
		got = append(got, p.Name)
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("%s reaches %v, want %v", name, got, want)
	}
}

func (s *script) expect(what string, holds bool) {
	s.t.Helper()
	if !holds {
		s.t.Fatalf("expected that %s", what)
	}
}

func TestASilentPeerIsOutOfReachAndThenDropped(t *testing.T) {
	s := newScript(t)
	a := s.ends["a"]
	s.reaches("a", "b", "c")
	s.ends["b"].lost = []wire.Lane{wire.Control, wire.Bulk}
	s.pass(a.Timeout() + 2*pulseEvery)
	s.reaches("a", "c")
	s.expect("the link is kept so far", len(a.dropped) == 0)
	s.pass(2 * a.Timeout())
	s.expect("the link is dropped", slices.Equal(a.dropped, []string{"b"}))
}

func TestALinkNeedsBothLanes(t *testing.T) {
	s := newScript(t)
	s.start("b").lost = []wire.Lane{wire.Bulk}
	s.pass(2 * pulseEvery)
	s.reaches("a", "c")
	s.ends["b"].lost = nil
	s.pass(pulseEvery)
	s.reaches("a", "b", "c")
}

func TestAPauseOfOnesOwnIsNotThePeersSilence(t *testing.T) {
	s := newScript(t)
	s.now = s.now.Add(time.Minute)
	s.ends["a"].Woke(s.now, time.Minute)
	s.reaches("a", "b", "c")
	s.reaches("b")
}

func TestALinkIsSteadyOnlyOnceADeadOneWouldHaveGone(t *testing.T) {
	s := newScript(t)
	a := s.ends["a"]
	s.expect("new links do not count", a.SteadyLinks(s.now) == 0)
	s.pass((deadLinkTimeouts + 1) * a.Timeout())
	s.expect("lasting links count", a.SteadyLinks(s.now) == 2)
}

func TestANewerRosterSpreadsButNotFromAnotherLog(t *testing.T) {
	s := newScript(t)
	grown := func(index uint64, name string) *wire.Roster {
		return &wire.Roster{Index: index, Members: append(cluster().Roster.Members, &wire.Member{Name: name, Address: name + ":1"})}
	}
	s.ends["b"].Learn(grown(5, "d"))
	s.ends["c"].SetLog(&wire.Cluster{LogId: []byte("other"), Epoch: 1, Roster: grown(9, "stranger")})
	s.pass(2 * pulseEvery)
	a := s.ends["a"]
	s.reaches("a", "b")
	s.expect("a has b's roster, and dials its new member", a.Roster().Index == 5 && a.addresses["d"] == "d:1")
}

func TestCommitsGoByTheFarVoterWhileTheNearOneIsBehind(t *testing.T) {
	const near, far = 10 * time.Millisecond, 30 * time.Millisecond
	s := newScript(t)
	a := CommitTrip{Table: s.ends["a"].Table}
	a.Named("b").RoundTrip, a.Named("c").RoundTrip = near, far
	a.Tend(s.now)
	for behind, want := range map[string]time.Duration{"nobody": near, "b": far, "c": near} {
		if a.Measure(s.now, func(p *Peer) bool { return p.Name != behind }); a.RoundTrip() != want {
			t.Errorf("with %s behind, a commit takes %v", behind, a.RoundTrip())
		}
	}
}
