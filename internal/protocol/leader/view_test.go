package leader

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/rank"
	"github.com/weirlog/weir/internal/storage/record"
)

// healthy is the view of a, which leads b to e. Their Raft IDs are 1 to 5, and c has the longest log.
func healthy() *View {
	roster, conf := &wire.Roster{Index: 7}, &raftpb.ConfState{}
	v := &View{
		Name: "a", Roster: roster, Cluster: &wire.Cluster{Roster: roster, Conf: conf, RaisedLevel: uint32(record.Level6)},
		Timeout: 400 * time.Millisecond, Last: 100, Durable: 90, Applied: 90, Reads: record.Level6, Votes: true, Links: 4,
		Tenure: Tenure{Length: time.Minute, Sequencing: true}, Speed: rank.Speed{Harmful: true}, Certified: func(string) (linked, newest int64) { return 0, 0 },
	}
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		id := uint64(i + 1)
		roster.Members, conf.Voters = append(roster.Members, &wire.Member{Name: name, Voter: id}), append(conf.Voters, id)
		pulse := &wire.Pulse{RaftId: id, CanLead: true, Trusts: true, Links: 4, RosterIndex: 7, ReadsLevel: uint32(record.Level6), Applied: &wire.Mark{Index: 90}}
		v.Peers = append(v.Peers, Peer{Name: name, Pulse: pulse, Voter: true, Current: true, Close: true, Match: 95})
	}
	v.Peers = v.Peers[1:]
	v.peer("c").Match = 99
	return v
}

// row is a change to the healthy view, and the decision that must follow.
type row struct {
	when   string
	change func(v *View)
	want   string
}

func table(t *testing.T, decide func(*View) string, rows []row) {
	t.Helper()
	for _, r := range rows {
		v := healthy()
		if r.change(v); decide(v) != r.want {
			t.Errorf("when %s: got %q, want %q", r.when, decide(v), r.want)
		}
	}
}

func TestWhenALeaderHandsOver(t *testing.T) {
	const second = time.Second
	preferB := func(v *View) { v.Roster.Member("b").Region, v.Roster.Preferred = "fra", []string{"fra"} }
	distances := func(most, ofB int64) func(*View) {
		return func(v *View) {
			for _, p := range v.Peers {
				p.DistanceMicros = most
			}
			v.Distance, v.peer("b").DistanceMicros = time.Duration(most)*time.Microsecond, ofB
		}
	}
	table(t, func(v *View) string {
		var r review
		for _, after := range []string{"", "in time, "} {
			v.Now = v.Now.Add(4 * second)
			if to, _, why := r.dueHandover(v); to != nil {
				return after + to.Name + ": " + why
			}
		}
		return "stays"
	}, []row{
		{"all is well", func(*View) {}, "stays"},
		{"it stops", func(v *View) { v.Stopping = true }, "e: it is shutting down"},
		{"it stops, and the last in order lags", func(v *View) { v.Stopping, v.peer("e").Close = true, false }, "d: it is shutting down"},
		{"it stops, and the best is unfit", func(v *View) { v.Stopping, v.peer("e").Unfit = true, true }, "d: it is shutting down"},
		{"it stops, and the best is behind", func(v *View) { v.Stopping, v.peer("e").Current = true, false }, "d: it is shutting down"},
		{"it stops, and the best is leaving", func(v *View) { v.Stopping, v.Roster.Member("e").Leaving = true, true }, "d: it is shutting down"},
		{"it stops, and the best does not hear it on both lanes", func(v *View) { v.Stopping, v.peer("e").Trusts = true, false }, "d: it is shutting down"},
		{"it stops alone", func(v *View) { v.Stopping, v.Peers = true, nil }, "stays"},
		{"it is removed", func(v *View) { v.Roster.Member("a").Leaving = true }, "c: it is being removed"},
		{"it is removed, and the best reaches few", func(v *View) { v.Roster.Member("a").Leaving, v.peer("c").Links = true, 2 }, "b: it is being removed"},
		{"it is removed, and the best has not stored that", func(v *View) {
			v.Roster.Member("a").Leaving, v.Roster.Index = true, 100
		}, "stays"},
		{"it is removed, and the best is full", func(v *View) { v.Roster.Member("a").Leaving, v.peer("c").ShortOfSpace = true, true }, "b: it is being removed"},
		{"its disk lags while others commit", func(v *View) { v.DiskStalled = second }, "stays"},
		{"its disk lags and nothing commits", func(v *View) { v.DiskStalled, v.CommitsStalled = second, second }, "c: its disk is stalled"},
		{"its disk hangs", func(v *View) { v.DiskStalled = 2 * second }, "c: its disk is stalled"},
		{"most disks hang", func(v *View) { v.DiskStalled, v.MedianSyncDelay = 2*second, second }, "stays"},
		{"its disk hangs beside long queues", func(v *View) { v.DiskStalled, v.MedianSyncDelay, v.Lapped = 3*second, 2*second, true }, "c: its disk is stalled"},
		{"its sync is long, as its last ones were", func(v *View) { v.DiskStalled, v.MedianSyncDelay, v.Lapped, v.Queued = 3*second, 2*second, true, true }, "stays"},
		{"its index is full for a moment", func(v *View) { v.IndexFull = second }, "stays"},
		{"its log awaits repair", func(v *View) { v.LogDamaged = second }, "stays"},
		{"its log stays damaged", func(v *View) { v.LogDamaged = 6 * second }, "c: its log is damaged, and no peer has mended it"},
		{"its index stays full", func(v *View) { v.IndexFull = 3 * second }, "c: its ID index is damaged or behind"},
		{"it cannot apply its first entry", func(v *View) { v.Unapplied = 3 * second }, "c: it is too far behind to open sessions"},
		{"it waits for a slow majority", func(v *View) { v.CommitsStalled = 5 * second }, "stays"},
		{"it reaches one voter", func(v *View) { v.CommitsStalled, v.Peers = 5*second, v.Peers[:1] }, "b: it reaches too few voters"},
		{"it lacks a link", func(v *View) { v.Links = 3 }, "in time, c: a voter that it cannot reach is left without a leader"},
		{"b is preferred", preferB, "in time, b: another region is preferred"},
		{"b is preferred, and rests", func(v *View) { preferB(v); v.peer("b").Resting = true }, "stays"},
		{"b is preferred, and lacks a link", func(v *View) { preferB(v); v.peer("b").Links = 3 }, "stays"},
		{"b is preferred, and lags", func(v *View) { preferB(v); v.peer("b").Close = false }, "stays"},
		{"b is preferred, and another region gets slack", func(v *View) { preferB(v); v.WantsSlack, v.peer("c").Close = 0.1, false }, "in time, b: another region is preferred"},
		{"b is preferred, and its own gets slack", func(v *View) {
			preferB(v)
			v.WantsSlack, v.peer("c").Close, v.Roster.Member("c").Region = 0.1, false, "fra"
		}, "stays"},
		{"b is preferred, and an operator chose a", func(v *View) { preferB(v); v.Moved = true }, "stays"},
		{"b is preferred, and it stops", func(v *View) { preferB(v); v.Stopping = true }, "b: it is shutting down"},
		{"b is much nearer", distances(30_000, 10_000), "in time, b: another voter is nearer to a majority"},
		{"b is a little nearer", distances(30_000, 22_000), "stays"},
		{"b is much nearer, and the lead has just moved", func(v *View) { distances(30_000, 10_000)(v); v.HandedOver, v.Length = true, 30*second }, "stays"},
		{"it is slow, and nobody has been tried", func(v *View) { v.Delay = second / 10 }, "stays"},
		{"it is slow, and b has been tried", func(v *View) { v.Delay, v.peer("b").Tried = second/10, true }, "in time, b: its links are full or lose packets, or its host is busy"},
		{"it is slow, and a voter lacks a link", func(v *View) {
			v.Delay, v.peer("b").Tried, v.peer("e").Links = second/10, true, 3
		}, "in time, b: its links are full or lose packets, or its host is busy"},
		{"it is slow, and c less so", func(v *View) {
			v.Delay, v.peer("b").Tried, v.peer("c").Tried, v.peer("c").DelayMicros = second/10, true, true, 8000
		}, "in time, b: its links are full or lose packets, or its host is busy"},
		{"it is slow, as any leader would be", func(v *View) { v.Delay, v.Harmful, v.peer("b").Tried = second, false, true }, "stays"},
		{"it is short of cores, and b has them", func(v *View) {
			v.Delay, v.CoreWait, v.peer("b").Tried, v.peer("b").CoreWaitMicros = second/10, second/20, true, 500
		}, "in time, b: its links are full or lose packets, or its host is busy"},
		{"it is short of cores, and so is b", func(v *View) {
			v.Delay, v.CoreWait, v.peer("b").Tried, v.peer("b").CoreWaitMicros = second/10, second/20, true, 5000
		}, "stays"},
		{"it is short of cores, and so is b, which seems nearer", func(v *View) {
			distances(30_000, 10_000)(v)
			v.Delay, v.CoreWait, v.peer("b").CoreWaitMicros = second/10, second/20, 5000
		}, "stays"},
		{"its link is full, and both wait a little for cores", func(v *View) {
			v.Delay, v.CoreWait, v.peer("b").Tried, v.peer("b").CoreWaitMicros = second/10, second/200, true, 5000
		}, "in time, b: its links are full or lose packets, or its host is busy"},
		{"it is a little slow, and b has been tried", func(v *View) { v.Delay, v.peer("b").Tried = second/100, true }, "stays"},
		{"its region's links are slow, and c is beside it", func(v *View) {
			v.Delay, v.RegionSlow, v.peer("b").Tried, v.peer("c").Tried = second/10, true, true, true
			v.Roster.Member("a").Region, v.Roster.Member("c").Region = "fra", "fra"
		}, "in time, b: its links to other regions are full or lose packets"},
		{"b is preferred, and c rests for their region's links", func(v *View) {
			preferB(v)
			v.Roster.Member("c").Region, v.peer("c").Resting, v.peer("c").RegionSlow = "fra", true, true
		}, "stays"},
		{"it is as slow as the last leader", func(v *View) {
			v.Delay, v.Length, v.peer("b").Tried, v.peer("c").Resting = second/10, 5*second, true, true
		}, "stays"},
		{"its lookups fail", func(v *View) { v.LookupsFailing = 3 * second }, "c: it cannot look up IDs"},
	})
}

func TestAStarvedLeaderTriesASuccessorAtLast(t *testing.T) {
	table(t, func(v *View) string {
		var r review
		for seconds := range 60 {
			v.Now = v.Now.Add(time.Second)
			if to, _, _ := r.dueHandover(v); to != nil {
				return fmt.Sprint(to.Name, " after ", seconds)
			}
		}
		return "stays"
	}, []row{
		{"b seems as short of cores", func(v *View) {
			v.Delay, v.CoreWait, v.peer("b").Tried, v.peer("b").CoreWaitMicros = time.Second/10, time.Second/20, true, 5000
		}, "b after 33"},
	})
}

func TestWhenCreditStops(t *testing.T) {
	full := func(v *View, names ...string) {
		for _, name := range names {
			v.peer(name).ShortOfSpace = true
		}
	}
	table(t, func(v *View) string { return string(v.stopReason()) }, []row{
		{"all is well", func(*View) {}, ""},
		{"a minority is full", func(v *View) { full(v, "b", "c") }, ""},
		{"a majority is full", func(v *View) { full(v, "b", "c"); v.ShortOfSpace = true }, string(api.NoSpace)},
		{"a minority is full, and a disk is slow", func(v *View) { full(v, "b", "c"); v.peer("d").SyncDelayMicros = 8e6 }, ""},
		{"a minority is full, and a disk hangs", func(v *View) { full(v, "b", "c"); v.peer("d").SyncDelayMicros = 30e6 }, string(api.NoSpace)},
		{"a majority is out of reach", func(v *View) { v.Peers = v.Peers[:1] }, ""},
		{"it regrows after a recovery", func(v *View) { v.Cluster.Regrowing = true }, string(api.CatchingUp)},
		{"it cannot apply fast enough", func(v *View) { v.Backlogged = true }, string(api.OverCapacity)},
	})
}

func TestAMembersNextStep(t *testing.T) {
	rejoins := func(v *View) *Peer {
		p := v.peer("b")
		p.RaftId, p.Voter, p.WantsIn = 9, false, true
		return p
	}
	needed := func(v *View) *Peer {
		v.Roster.Member("b").Leaving, v.Peers = true, v.Peers[:3]
		return v.peer("d")
	}
	learns := func(v *View) *Peer {
		v.Roster.Member("b").Learner = 9
		return rejoins(v)
	}
	table(t, func(v *View) string {
		if step, learner, due := v.nextStep(v.Roster.Member("b")); due {
			return fmt.Sprint(step, " ", learner)
		}
		return "none"
	}, []row{
		{"all is well", func(*View) {}, "none"},
		{"it has a new ID", func(v *View) { rejoins(v) }, "ADD_LEARNER 9"},
		{"it has not seen the roster", func(v *View) { rejoins(v).RosterIndex = 6 }, "none"},
		{"it cannot read the log", func(v *View) { rejoins(v).ReadsLevel = 0 }, "none"},
		{"its learner is behind", func(v *View) { learns(v).Current = false }, "none"},
		{"its learner is current", func(v *View) { learns(v) }, "PROMOTE 9"},
		{"its learner has lost its oldest file", func(v *View) { learns(v).Base = &wire.Mark{Index: 5} }, "none"},
		{"its learner starts where the leader does", func(v *View) { learns(v).Base, v.Base = &wire.Mark{Index: 5}, 5 }, "PROMOTE 9"},
		{"its learner starts at the trim point", func(v *View) { v.Cluster.Trim = &wire.Mark{Index: 5}; learns(v).Base = v.Cluster.Trim }, "PROMOTE 9"},
		{"it is listed not to vote", func(v *View) { learns(v); v.Roster.Member("b").Replica = true }, "none"},
		{"it has lost its learner's folder too", func(v *View) { learns(v).RaftId = 11 }, "DROP_LEARNER 9"},
		{"its voter's folder is back", func(v *View) { learns(v).RaftId = 2 }, "DROP_LEARNER 9"},
		{"it is leaving", func(v *View) { v.Roster.Member("b").Leaving = true }, "REMOVE 0"},
		{"it is leaving, and is needed", func(v *View) { v.Roster.Member("b").Leaving, v.Peers = true, v.Peers[:2] }, "none"},
		{"it is leaving, and just enough are left", func(v *View) { needed(v) }, "REMOVE 0"},
		{"one of those is full", func(v *View) { needed(v).ShortOfSpace = true }, "none"},
		{"one of those has not stored the command", func(v *View) { needed(v).Match = 6 }, "none"},
		{"one of those has stalled", func(v *View) { needed(v).SyncDelayMicros = 2e6 }, "none"},
		{"all of those are slow", func(v *View) { needed(v).SyncDelayMicros, v.MedianSyncDelay = 2e6, time.Second }, "REMOVE 0"},
		{"the leader is full", func(v *View) { needed(v); v.ShortOfSpace = true }, "none"},
		{"the leader has not stored the command", func(v *View) { needed(v); v.Durable = 6 }, "none"},
		{"the leader has stalled", func(v *View) { needed(v); v.DiskStalled = time.Second }, "none"},
		{"its learner is full", func(v *View) { learns(v).ShortOfSpace = true }, "none"},
		{"its learner is full, and no trim can run without it", func(v *View) { learns(v).ShortOfSpace, v.Cluster.Regrowing = true, true }, "PROMOTE 9"},
		{"its learner has stalled", func(v *View) { learns(v).SyncDelayMicros = 2e6 }, "none"},
	})
}

func TestTheLevelThatAllRead(t *testing.T) {
	table(t, func(v *View) string { return fmt.Sprint(uint32(v.levelDue())) }, []row{
		{"all are new", func(*View) {}, "6"},
		{"one is old", func(v *View) { v.peer("d").ReadsLevel = 5 }, "5"},
		{"the leader has just started", func(v *View) { v.HoldsLevel = true }, "5"},
		{"a follower has", func(v *View) { v.peer("d").HoldsLevel = true }, "5"},
		{"one is out of reach", func(v *View) { v.Peers = v.Peers[1:] }, "5"},
		{"one has not taken its place", func(v *View) { v.peer("d").RaftId = 9 }, "5"},
		{"another process is learning in one's place", func(v *View) { v.Roster.Member("d").Learner = 9 }, "5"},
	})
}

// A clone may have joined as a learner while the leader's own folder was away.
func TestALeaderDropsALearnerUnderItsOwnName(t *testing.T) {
	v := healthy()
	own := v.Roster.Member(v.Name)
	own.Learner = 9
	if step, learner, due := v.nextStep(own); step != wire.MemberChange_DROP_LEARNER || learner != 9 || !due {
		t.Errorf("the next step is %v of %d, due: %v", step, learner, due)
	}
}
