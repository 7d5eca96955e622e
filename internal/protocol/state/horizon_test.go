package state

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func mustApply(t *testing.T, s *State, stored *wire.Command) {
	t.Helper()
	data, err := proto.Marshal(stored)
	if err == nil {
		_, err = s.Apply(&raftpb.Entry{Index: new(s.Index() + 1), Data: record.CommandData(data)})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func trimThrough(position uint64) *wire.Command {
	return &wire.Command{Trim: &wire.Mark{Index: position, Position: position}}
}

func TestAnUpgradedLogRemembersIDsForEver(t *testing.T) {
	snapshot, err := Found(Founding{Level: record.Level2, Members: []*wire.Member{{Name: "a", Voter: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	s := &State{}
	s.Restore(snapshot)
	mustApply(t, s, &wire.Command{RaiseLevel: uint32(record.Level3)})
	mustRun(t, s, api.Command{SetRetention: api.Retention{MaxBytes: 1}.Change()})
	mustApply(t, s, trimThrough(5))
	if c := s.Cluster(); c.Horizon != nil || *Retention(c).RememberIDSeconds != api.Forever {
		t.Fatalf("the horizon is at %v", c.Horizon)
	}
}

func TestLevel4BeginsWithIDsRememberedForAtLeastSevenDays(t *testing.T) {
	const week = 7 * 24 * 3600
	founded := func(level record.Level) *State {
		snapshot, err := Found(Founding{Level: level, Members: []*wire.Member{{Name: "a", Voter: 1}}})
		if err != nil {
			t.Fatal(err)
		}
		s := &State{}
		s.Restore(snapshot)
		return s
	}
	if c := founded(record.Level4).Cluster(); RememberSeconds(c) != week || c.UpgradedUnixMilli != 0 {
		t.Errorf("a new log has %v", c)
	}
	for before, want := range map[int64]int64{0: week, 60: week, 2 * week: 2 * week, api.Forever: api.Forever} {
		s := founded(record.Level3)
		mustRun(t, s, api.Command{SetRetention: &api.RetentionChange{RememberIDSeconds: &before}})
		mustApply(t, s, &wire.Command{RaiseLevel: uint32(record.Level4), RaisedUnixMilli: 77})
		if c := s.Cluster(); RememberSeconds(c) != want || c.UpgradedUnixMilli != 77 {
			t.Errorf("a log that remembered IDs for %d s now has %v", before, c)
		}
	}
}

func TestTheHorizonFollowsTheTrimsAfterTheirTime(t *testing.T) {
	const remember = 1600
	s := founded(t)
	s.Cluster().Lab = true
	mustRun(t, s, api.Command{SetRetention: &api.RetentionChange{RememberIDSeconds: new(int64(remember))}})
	for second := uint64(10); second < 3*remember; second += 10 {
		mustApply(t, s, trimThrough(second))
		mustApply(t, s, &wire.Command{AgeIdsSeconds: 10})
		c := s.Cluster()
		if lag := second - c.Horizon.GetPosition(); lag < min(second, remember) || lag > remember*9/8 || len(c.Remembered) > horizonSteps+1 {
			t.Fatalf("after %d s the horizon is at %v, and %d trims wait", second, c.Horizon, len(c.Remembered))
		}
	}
}

func TestAStateIsFetchedWhileLimitsKeepRising(t *testing.T) {
	s := founded(t)
	mustRun(t, s, add("shop"))
	var a Assembly
	var raises []*wire.Command
	raise := func() {
		raises = append(raises, &wire.Command{IdLimits: []*wire.IDLimit{{Gateway: 1, Limit: []byte{byte(len(raises))}}}})
		mustApply(t, s, raises[len(raises)-1])
	}
	raise()
	a.OnCheckpoint(s.Snapshot().Checkpoint, nil)
	raise()
	raise()
	if err := a.OnPage(0, s.Gateways.Page(0).Encode()); err != nil || a.Next() != nil {
		t.Fatalf("the page was not taken: %v", err)
	}
	joiner := &State{}
	joiner.Restore(a.Take())
	for _, c := range raises[1:] {
		mustApply(t, joiner, c)
	}
	if got, want := joiner.Gateways.Page(0).Encode(), s.Gateways.Page(0).Encode(); !proto.Equal(got, want) {
		t.Fatalf("the joiner has %v, want %v", got, want)
	}

	a.OnCheckpoint(s.Snapshot().Checkpoint, nil)
	mustRun(t, s, api.Command{RevokeGateway: &api.Named{Name: "shop"}})
	raise()
	if err := a.OnPage(0, s.Gateways.Page(0).Encode()); err != nil || a.Next() == nil {
		t.Fatalf("a page with later keys was taken: %v", err)
	}
}

func TestOnlyALabForgetsAnIDWithinADay(t *testing.T) {
	const day = 24 * 3600
	for _, lab := range []bool{false, true} {
		snapshot, err := Found(Founding{Found: api.Found{Lab: lab}, Level: record.Level5, Members: []*wire.Member{{Name: "a", Voter: 1}}})
		if err != nil {
			t.Fatal(err)
		}
		s := &State{}
		s.Restore(snapshot)
		for seconds, allowed := range map[int64]bool{0: lab, day - 1: lab, day: true, api.Forever: true} {
			change := &api.RetentionChange{RememberIDSeconds: &seconds}
			for _, command := range []api.Command{{SetRetention: change}, {PreviewRetention: change}} {
				if err := CheckRemember(&command, s.Cluster()); (err == nil) != allowed {
					t.Errorf("with lab %t, %d s gets %v", lab, seconds, err)
				}
			}
		}

		// A stored setting of level 5 replays as it ran, and rises with the level.
		mustRun(t, s, api.Command{SetRetention: &api.RetentionChange{RememberIDSeconds: new(int64(0))}})
		step := func(c *wire.Command, want uint64) {
			t.Helper()
			if mustApply(t, s, c); s.Cluster().Horizon.GetPosition() != want {
				t.Fatalf("with lab %t, after %v the horizon is at %v, want %d", lab, c, s.Cluster().Horizon, want)
			}
		}
		step(trimThrough(5), 5)
		step(&wire.Command{RaiseLevel: uint32(record.Level6)}, 5)
		within := map[bool]uint64{false: 5, true: 9}[lab]
		step(trimThrough(9), within)
		step(&wire.Command{AgeIdsSeconds: 1}, within)
		step(&wire.Command{AgeIdsSeconds: day - 1}, within)
		step(&wire.Command{AgeIdsSeconds: 1}, 9)
	}
}
