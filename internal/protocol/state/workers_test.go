package state

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestLevel6ClosesAnOpenConsumerToAllButItsWorkers(t *testing.T) {
	s, marks := withBooks(t, record.Level5, 0, 0), map[string]uint64{}
	for i, name := range []string{"books", "worker", "late", "dashboard"} {
		mustRun(t, s, api.Command{AddToken: &api.AddToken{Name: name, Role: api.RoleRead, SHA256: key(byte(50 + i))}})
		marks[name] = s.Cluster().Tokens[slices.IndexFunc(s.Cluster().Tokens, func(t *wire.Token) bool { return t.Name == name })].Mark()
	}
	// send does as a leader does, and makes no entry of a mere renewal.
	send := func(want api.Reason, token string, u *wire.ShardUpdate) {
		t.Helper()
		u.Consumer, u.Token = "books", marks[token]
		if err := s.CheckShardUpdate(api.FirstEpoch, u); api.ReasonOf(err) != want {
			t.Fatalf("%v of token %s got %v", u, token, err)
		}
		if !s.Consumers().OnlyRenews(u) {
			mustApply(t, s, &wire.Command{ShardUpdates: &wire.ShardUpdates{Epoch: api.FirstEpoch, Updates: []*wire.ShardUpdate{u}}})
		}
	}
	claim := func(shard uint32) *wire.ShardUpdate {
		return &wire.ShardUpdate{Shard: shard, Claim: &wire.ShardClaim{Worker: "w"}}
	}
	save := func(shard uint32) *wire.ShardUpdate {
		return &wire.ShardUpdate{Shard: shard, Fence: s.Consumers().Shard("books", shard).Fence}
	}
	send("", "worker", claim(0))
	send("", "late", claim(1))
	if err := s.raiseLevel(record.Level6, 0); err != nil {
		t.Fatal(err)
	}
	send(api.Forbidden, "dashboard", claim(0))
	send("", "worker", save(0))
	send(api.Forbidden, "dashboard", save(0))
	send("", "worker", claim(0))
	send("", "books", claim(0))
	mustRun(t, s, api.Command{SetConsumer: &api.SetConsumer{Name: "books", Tokens: []string{"books"}}})
	send(api.Forbidden, "late", save(1))
}

func TestAWorkerWithNoCursorNamesTheLastRestoresEpoch(t *testing.T) {
	const undated, restored, vouched, abandoned = 1 << 52, api.LeastDatedEpoch + 1, api.LeastDatedEpoch + 2, api.LeastDatedEpoch + 3
	history := []api.Recovery{
		{Epoch: undated, FromEpoch: api.FirstEpoch}, {Epoch: restored, FromEpoch: undated}, {Epoch: vouched, FromEpoch: restored, InLog: true},
	}
	for epochs, want := range [][]uint64{{0, 1}, {0, 1, undated}, {restored}, {restored, vouched}} {
		info := api.Info{Epoch: api.FirstEpoch, Recoveries: history[:epochs]}
		if epochs > 0 {
			info.Epoch = history[epochs-1].Epoch
		}
		taken := slices.DeleteFunc([]uint64{0, 1, undated, restored, vouched, abandoned}, func(epoch uint64) bool {
			return CheckWorkersEpoch(info, api.Claim{Epoch: epoch}) != nil
		})
		if !slices.Equal(taken, want) {
			t.Errorf("epoch %d takes workers of %v", info.Epoch, taken)
		}
	}
}

func TestAResumeWithATagInItsCursorMeansTheSameToEveryValidator(t *testing.T) {
	s := withBooks(t, record.Level5, 20)
	s.beginEpoch(&wire.Recovery{Epoch: api.LeastDatedEpoch, KeptThrough: 10, LastTerm: 3, LastPosition: 20}, nil)
	cursor := api.Cursor{Log: s.Info().LogID, Epoch: api.FirstEpoch, Term: 3, Position: 20}.Under(api.Filter{Shard: api.Shard{Of: 1}})
	command := api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "books", Cursor: cursor}}
	if err := run(t, s, command); api.ReasonOf(err) != api.Rejected {
		t.Errorf("a term that not every validator can read gave %v", err)
	}
	plain, err := s.WithoutTag(&command)
	if err != nil {
		t.Fatal(err)
	}
	mustRun(t, s, *plain)
}

func TestAMoveOutlastsANewEpoch(t *testing.T) {
	s := withBooks(t, record.Level6, 20)
	mustRun(t, s, api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "books", From: 4}})
	s.beginEpoch(&wire.Recovery{Epoch: api.LeastDatedEpoch, KeptThrough: 20, InLog: true}, nil)
	for position, want := range map[uint64]api.Reason{20: api.ConsumerStopped, 3: ""} {
		claim := &wire.ShardUpdate{Consumer: "books", Position: position, Claim: &wire.ShardClaim{Worker: "w", OwnPosition: true}}
		if err := s.CheckShardUpdate(api.LeastDatedEpoch, claim); api.ReasonOf(err) != want {
			t.Errorf("a worker at position %d got %v", position, err)
		}
	}
}

func TestALateSaveTakesNoWorkersCursorBack(t *testing.T) {
	for _, c := range []struct {
		level record.Level
		kafka bool
		want  uint64
	}{{record.Level6, false, 9}, {record.Level6, true, 4}, {record.Level5, false, 4}} {
		s, worker := withBooks(t, c.level, 0), "w"
		if c.kafka {
			worker = KafkaWorker(s.Cluster().Roster.Members[0].Name)
		}
		updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: worker}})
		updateBooks(t, s, &wire.ShardUpdate{Position: 9})
		for _, release := range []bool{false, true} {
			if shard := updateBooks(t, s, &wire.ShardUpdate{Position: 4, Release: release}); shard.Position != c.want || (shard.Fence == 0) != release {
				t.Errorf("with %+v, a late save left %v", c, shard)
			}
		}
	}
}
