package state

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

func founded(t testing.TB) *State {
	snapshot, err := Found(Founding{
		TokenSHA256: key(0),
		Members:     []*wire.Member{{Name: "b", Voter: 2}, {Name: "a", Voter: 1}, {Name: "c", Voter: 3}},
	})
	if err != nil {
		t.Fatal(err)
	}
	s := &State{}
	s.Restore(snapshot)
	return s
}

func key(b byte) []byte { return bytes.Repeat([]byte{b}, api.KeyBytes) }

func commandEntry(t testing.TB, s *State, c api.Command) *raftpb.Entry {
	stored, err := Encode(&c)
	data, marshalErr := proto.Marshal(stored)
	if err := errors.Join(err, marshalErr); err != nil {
		t.Fatal(err)
	}
	return &raftpb.Entry{Index: new(s.Index() + 1), Data: record.CommandData(data)}
}

// run returns the command's rejection, if any.
func run(t *testing.T, s *State, c api.Command) error {
	t.Helper()
	applied, err := s.Apply(commandEntry(t, s, c))
	if err != nil {
		t.Fatal(err)
	}
	return applied.Err
}

func mustRun(t *testing.T, s *State, c api.Command) {
	t.Helper()
	if err := run(t, s, c); err != nil {
		t.Fatal(err)
	}
}

func add(names ...string) api.Command {
	var c api.Command
	for _, name := range names {
		c.AddGateways = append(c.AddGateways, api.NewGateway{Name: name, PublicKey: key(1)})
	}
	return c
}

func TestARejectedCommandChangesNothing(t *testing.T) {
	for cause, c := range map[string]api.Command{
		"another first key":  {AddGateways: []api.NewGateway{{Name: "new", PublicKey: key(1)}, {Name: "shop", PublicKey: key(2)}}},
		"had this key":       {RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: key(1)}},
		"no gateway":         {RevokeGateway: &api.Named{Name: "nobody"}},
		"last admin token":   {RemoveToken: &api.Named{Name: "founder"}},
		"one largest write":  {SetBound: &api.Bound{MaxBacklogBytes: 500_000}},
		"remove it before":   {AddValidator: &api.AddValidator{Name: "a", Address: "h:1", Replica: new(true)}},
		"no validator is na": {RemoveValidator: &api.Named{Name: "z"}},
	} {
		s := founded(t)
		mustRun(t, s, add("shop"))
		mustRun(t, s, api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: key(3)}})
		before := s.Snapshot()
		if err := run(t, s, c); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want a rejection with %q", err, cause)
		}
		if after := s.Snapshot(); after.Checkpoint.Cluster != before.Checkpoint.Cluster || after.Pages[0] != before.Pages[0] {
			t.Errorf("%q changed the state", cause)
		}
	}
}

func TestRepeatingARotationAddsNoKey(t *testing.T) {
	s := founded(t)
	mustRun(t, s, add("shop"))
	for range 2 {
		mustRun(t, s, api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: key(2), KeepOld: true}})
	}
	if g := s.Gateways.ByName("shop"); g.Versions() != 2 || g.Retired != 0 {
		t.Fatalf("got %+v", g.Public())
	}
}

func TestOnlyAChangeOfKeysIsOneToArchive(t *testing.T) {
	s, shop := founded(t), &api.Named{Name: "shop"}
	mustRun(t, s, add("shop"))
	for i, c := range []api.Command{
		{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: key(8), KeepOld: true}},
		{RetireKeys: shop},
		{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: key(9)}},
		{RevokeGateway: shop},
	} {
		mustRun(t, s, c)
		first := s.Index()
		if mustRun(t, s, c); s.Rekeyed() != first {
			t.Errorf("command %d ran at entry %d and again at %d, and the keys changed at %d", i, first, s.Index(), s.Rekeyed())
		}
	}
	var loaded State
	if loaded.Restore(s.Snapshot()); loaded.Rekeyed() < s.Rekeyed() {
		t.Errorf("after a restart the keys changed at entry %d, and not %d", loaded.Rekeyed(), s.Rekeyed())
	}
}

func TestASavedSnapshotIgnoresLaterChanges(t *testing.T) {
	s, folder := founded(t), memdisk.New()
	var names []string
	for i := range pageGateways + 1 {
		names = append(names, fmt.Sprint("g", i))
	}
	mustRun(t, s, add(names...))
	first := s.Snapshot()
	mustRun(t, s, api.Command{RevokeGateway: &api.Named{Name: "g4096"}})

	previous := Snapshot{}
	for retired, snapshot := range []Snapshot{first, s.Snapshot()} {
		if err := snapshot.Save(folder, previous); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(folder)
		if err != nil {
			t.Fatal(err)
		}
		var restored State
		restored.Restore(loaded)
		if g := restored.Gateways.ByName("g4096"); g.Number != 4097 || g.Retired != uint32(retired) {
			t.Fatalf("snapshot %d gave %+v", retired, g)
		}
		previous = snapshot
	}
	if files, _ := folder.List(); len(files) != 3 {
		t.Fatalf("want a checkpoint and two pages, got %v", files)
	}
}

func TestAnUnfinishedSaveLeavesThePreviousSnapshot(t *testing.T) {
	s, folder := founded(t), memdisk.New()
	mustRun(t, s, add("a"))
	previous := s.Snapshot()
	if err := previous.Save(folder, Snapshot{}); err != nil {
		t.Fatal(err)
	}
	mustRun(t, s, add("b", "c"))
	saving, steps := s.Snapshot().BeginSave(previous), 0
	for done := false; !done; steps++ {
		var err error
		if done, err = saving.Step(folder, 16); err != nil {
			t.Fatal(err)
		}
		want := previous
		if done {
			want = saving.Snapshot
		}
		if loaded, err := Load(folder); err != nil || loaded.Checkpoint.Index != want.Checkpoint.Index {
			t.Fatalf("after step %d: got %v and %v, want %v", steps, loaded.Checkpoint, err, want.Checkpoint)
		}
	}
	if files, _ := folder.List(); steps < 10 || len(files) != 2 {
		t.Fatalf("want many steps, a checkpoint and a page, got %d and %v", steps, files)
	}
}

func TestAStaleChangeOfMembersIsCancelled(t *testing.T) {
	s := founded(t)
	asSeen := s.Cluster().Roster.Member("a")
	step := func(step wire.MemberChange_Step, learner uint64) bool {
		change, err := ConfChange(step, asSeen, learner, 0, 0)
		data, marshalErr := proto.Marshal(change)
		applied, applyErr := s.Apply(&raftpb.Entry{Index: new(s.Index() + 1), Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
		if err := errors.Join(err, marshalErr, applyErr); err != nil {
			t.Fatal(err)
		}
		return applied.ConfChange != nil
	}
	if !step(wire.MemberChange_ADD_LEARNER, 11) || step(wire.MemberChange_ADD_LEARNER, 12) {
		t.Fatal("a validator must get one learner, and no second")
	}
	if !step(wire.MemberChange_PROMOTE, 11) || s.Cluster().Roster.Member("a").Voter != 11 {
		t.Fatal("the learner was not swapped in")
	}
	if step(wire.MemberChange_ADD_LEARNER, 13) {
		t.Fatal("a join that names a replaced ID took effect")
	}
}

func TestAKeyThatAnyoneCanSignForIsRefused(t *testing.T) {
	good := api.NewSigner(api.Ed25519, [32]byte{1}).PublicKey()
	for want, public := range map[bool][]byte{true: good[:], false: key(0)} {
		err := CheckKeys(&api.Command{AddGateways: []api.NewGateway{{Name: "g", PublicKey: public}}}, api.Ed25519)
		if (err == nil) != want {
			t.Errorf("key %x gave %v", public, err)
		}
	}
}

// FuzzApply holds that no entry can panic, or break the rules that commands check.
func FuzzApply(f *testing.F) {
	for _, c := range []api.Command{add("g"), {SetBound: &api.Bound{MaxBacklog: 3}}, {AddValidator: &api.AddValidator{Name: "d", Address: "h:1"}}} {
		f.Add(commandEntry(f, founded(f), c).Data, false)
	}
	f.Add([]byte{0x12, 4, 8, 1, 0x10, 1}, true)
	f.Fuzz(func(t *testing.T, data []byte, isConfChange bool) {
		s, e := founded(t), &raftpb.Entry{Index: new(uint64(1)), Data: data}
		if isConfChange {
			e.Type = raftpb.EntryConfChangeV2.Enum()
		}
		if _, err := s.Apply(e); err == nil && (checkBound(s.Cluster()) != nil || len(s.Cluster().Conf.Voters) == 0) {
			t.Fatalf("the state became %v", s.Cluster())
		}
	})
}
