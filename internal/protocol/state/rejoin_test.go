package state

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAReplicaThatIsGivenAVoteAfterARecoveryHoldsUpNoWrite(t *testing.T) {
	founded, err := Found(Founding{LogID: api.LogID{1}, Members: []*wire.Member{{Name: "a", Voter: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	forced, err := founded.Force(Forcing{Index: 1, Epoch: 2, Members: []*wire.Member{{Name: "a", Voter: 2}, {Name: "b", Replica: true}}})
	if err != nil {
		t.Fatal(err)
	}
	cluster := forced.Checkpoint.Cluster
	if _, err := addMember(cluster, &api.AddValidator{Name: "b", Replica: new(false)}); err != nil || AwaitsRejoins(cluster) || CommitsOnTooFew(cluster) {
		t.Fatalf("the members are %v, and the command gave %v", cluster.Roster.Members, err)
	}
}

func TestWhatHasItsCopiesAfterARecovery(t *testing.T) {
	cluster := &wire.Cluster{Roster: &wire.Roster{Members: []*wire.Member{{Name: "replica", Replica: true}, {Name: "added later"}}}}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		cluster.Roster.Members = append(cluster.Roster.Members, &wire.Member{Name: name, Recovered: true})
	}
	var held Held
	for _, step := range []struct {
		when      string
		vote      []string
		committed uint64
		holds     map[string]uint64
		want      uint64
	}{
		{"two of three voters hold the end", []string{"a", "b", "c"}, 9, map[string]uint64{"a": 9, "b": 9, "c": 5, "replica": 9, "added later": 9}, 5},
		{"the third has gone", nil, 9, map[string]uint64{"a": 9, "b": 9}, 5},
		{"a learner holds some", nil, 9, map[string]uint64{"a": 9, "b": 9, "d": 7}, 7},
		{"it gets its vote, as more commits", []string{"d"}, 12, map[string]uint64{"a": 12, "b": 12, "d": 10}, 10},
		{"it has all that Raft committed without it", nil, 15, map[string]uint64{"a": 12, "b": 12, "d": 12}, 15},
		{"Raft's word is enough", nil, 20, nil, 20},
	} {
		for _, name := range step.vote {
			cluster.Roster.Member(name).Voter = uint64(name[0])
		}
		if got := held.Advance(cluster, step.committed, func(m *wire.Member) uint64 { return step.holds[m.Name] }); got != step.want {
			t.Errorf("when %s, %d has its copies, want %d", step.when, got, step.want)
		}
	}
}

func TestCopiesAfterARecoveryThatMarkedNobody(t *testing.T) {
	cluster := &wire.Cluster{Epoch: 2, Roster: &wire.Roster{Members: []*wire.Member{{Name: "a", Voter: 1}, {Name: "b", Voter: 2}, {Name: "c", Voter: 3}}}}
	// Two voters of three take writes beside one absentee, and every write outlives any minority of all.
	for absent, want := range []int{2, 2, 3, 3, 4} {
		if got := Copies(cluster, cluster.Roster, nil); got != want {
			t.Errorf("with %d absent, a write needs %d copies, want %d", absent, got, want)
		}
		cluster.Roster.Members = append(cluster.Roster.Members, &wire.Member{Name: fmt.Sprint("d", absent)})
	}
}

func TestAMarkedNewcomerNeverCountsBeforeItVotes(t *testing.T) {
	founded, err := Found(Founding{LogID: api.LogID{1}, Members: []*wire.Member{{Name: "a", Voter: 1}}, TokenSHA256: key(9)})
	if err != nil {
		t.Fatal(err)
	}
	var s State
	recoverUnmarked := func(from Snapshot, epoch uint64, members []*wire.Member) {
		forced, err := from.Force(Forcing{Index: from.Checkpoint.Index + 1, Epoch: epoch, Members: members})
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range members {
			m.Recovered = false
		}
		s.Restore(forced)
	}
	checkCounts := func(wants map[string]bool) {
		t.Helper()
		for name, want := range wants {
			if got := counts(s.Cluster(), s.Cluster().Roster.Member(name)); got != want {
				t.Errorf("%s counts: %t", name, got)
			}
		}
	}
	serial := 0
	run := func(c api.Command, marks bool) {
		serial++
		attempt{ticket: fmt.Sprint("2-2-", serial), command: c, marks: marks, want: "ran"}.check(t, &s)
	}
	recoverUnmarked(founded, 2, []*wire.Member{{Name: "a", Voter: 2}, {Name: "absent"}, {Name: "replica", Replica: true}})
	for _, name := range []string{"absent", "replica", "new", "unmarked"} {
		run(api.Command{AddValidator: &api.AddValidator{Name: name, Address: "host:1", Replica: new(false)}}, name != "unmarked")
	}
	for range rememberedCommands {
		run(api.Command{SetBound: &api.Bound{MaxBacklog: 100}}, false)
	}
	checkCounts(map[string]bool{"absent": true, "replica": false, "new": false, "unmarked": true})

	recoverUnmarked(s.Snapshot(), 3, s.draft().Roster.Members)
	checkCounts(map[string]bool{"replica": true, "new": true})
}
