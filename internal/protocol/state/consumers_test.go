package state

import (
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAResumeSkipsRecordsOnlyWhenToldTo(t *testing.T) {
	const beforeArchive, trim, kept, present = 20, 100, 200, api.LeastDatedEpoch
	holds := func(position uint64) api.ResumeConsumer {
		return api.ResumeConsumer{Position: position, Epoch: api.FirstEpoch}
	}
	skipping := func(position uint64) api.ResumeConsumer {
		return api.ResumeConsumer{Position: position, Epoch: api.FirstEpoch, SkipTrimmed: true}
	}
	foreign := api.Cursor{Log: api.LogID{0xee}, Epoch: api.FirstEpoch, Position: 120}
	for name, c := range map[string]struct {
		position uint64
		resume   api.ResumeConsumer
		want     uint64
		rejected bool
	}{
		"in the log":                     {position: 150, resume: holds(150), want: 150},
		"in the log, by no word":         {position: 150, want: 150, rejected: true},
		"in the log, skipping":           {position: 150, resume: api.ResumeConsumer{SkipTrimmed: true}, want: 150, rejected: true},
		"in the archive":                 {position: 50, resume: holds(50), want: 50},
		"in the archive, skipping":       {position: 50, resume: skipping(50), want: 50},
		"before the archive":             {position: 10, resume: holds(10), want: 10, rejected: true},
		"before the archive, skipping":   {position: 10, resume: skipping(10), want: beforeArchive},
		"skipping, by no word":           {position: 10, resume: api.ResumeConsumer{SkipTrimmed: true}, want: 10, rejected: true},
		"skipping, with undone work":     {position: 10, resume: skipping(kept + 1), want: 10, rejected: true},
		"moved past the trim unasked":    {position: 10, resume: api.ResumeConsumer{From: 21}, want: 10, rejected: true},
		"moved to the archive's start":   {position: 10, resume: api.ResumeConsumer{From: 21, SkipUnread: true}, want: 20},
		"moved into the archive":         {position: 10, resume: api.ResumeConsumer{From: 31, SkipUnread: true}, want: 10, rejected: true},
		"moved back":                     {position: 150, resume: api.ResumeConsumer{From: 121}, want: 120},
		"moved forward":                  {position: 150, resume: api.ResumeConsumer{From: 152}, want: 150, rejected: true},
		"holding less":                   {position: 150, resume: holds(120), want: 120},
		"holding more":                   {position: 150, resume: holds(kept), want: 150},
		"holding less than the archive":  {position: 150, resume: holds(10), want: 150, rejected: true},
		"holding undone work":            {position: 150, resume: holds(kept + 1), want: 150, rejected: true},
		"holding another restore's work": {position: 150, resume: api.ResumeConsumer{Position: 120, Epoch: present + 1}, want: 150, rejected: true},
		"by the listed cursor":           {position: 150, resume: api.ResumeConsumer{Position: 150, Epoch: present}, want: 150, rejected: true},
		"by another log's cursor":        {position: 150, resume: api.ResumeConsumer{Cursor: foreign}, want: 150, rejected: true},
	} {
		s := founded(t)
		draft := s.draft()
		draft.Trim, draft.Archive = &wire.Mark{Position: trim}, &wire.Archive{Progress: &wire.ArchiveProgress{After: beforeArchive}}
		descend(draft, &wire.Recovery{Epoch: present, KeptThrough: kept})
		s.cluster.Store(draft)
		s.setConsumers(Consumers{newConsumer(s.Cluster(), "books", 1, c.position+1)}.stopped(s.Level(), c.position))

		_, _, err := resumeBooks(t, s, c.resume)
		if shard := s.Consumers().Shard("books", 0); shard.Position != c.want || shard.Stopped != c.rejected || (err != nil) != c.rejected {
			t.Errorf("%s: the shard is now %v, and the answer was %v; want position %d", name, shard, err, c.want)
		}
	}
}

func TestOneWorkersRecordResumesOnlyItsOwnShard(t *testing.T) {
	s := founded(t)
	s.setConsumers(Consumers{newConsumer(s.Cluster(), "books", 2, 51)})
	s.beginEpoch(&wire.Recovery{Epoch: api.LeastDatedEpoch, KeptThrough: 50}, nil)
	resume := api.ResumeConsumer{Name: "books", Position: 40, Epoch: api.FirstEpoch}
	if err := run(t, s, api.Command{ResumeConsumer: &resume}); api.ReasonOf(err) != api.Rejected {
		t.Errorf("with no shard named, the answer was %v", err)
	}
	resume.Shard = new(uint32(1))
	err := run(t, s, api.Command{ResumeConsumer: &resume})
	if shards := s.Consumers().Named("books").Shards; err != nil || !shards[0].Stopped || shards[1].Stopped || shards[1].Position != 40 {
		t.Errorf("the shards are now %v, and the answer was %v", shards, err)
	}
}

// withBooks has one consumer, whose shards began at the log's start and have read through some positions.
func withBooks(t *testing.T, level record.Level, positions ...uint64) *State {
	s := founded(t)
	s.Cluster().RaisedLevel = uint32(level)
	books := newConsumer(s.Cluster(), "books", uint32(len(positions)), 1)
	for i, position := range positions {
		books.Shards[i] = &wire.Shard{Position: position, First: books.Shards[i].First}
	}
	s.setConsumers(Consumers{books})
	return s
}

// resumeBooks prepares a resume as a validator does, and applies it.
func resumeBooks(t *testing.T, s *State, r api.ResumeConsumer) (positions []uint64, answer string, err error) {
	t.Helper()
	r.Name = "books"
	c := &api.Command{ResumeConsumer: &r}
	if err = s.CheckPlacing(c, true); err == nil {
		var result api.CommandResult
		result, err = s.changeConsumer(c, s.Level() >= record.Level5, 0)
		answer = result.Message
	}
	for _, shard := range s.Consumers().Named("books").Shards {
		positions = append(positions, shard.Position)
	}
	return positions, answer, err
}

func updateBooks(t *testing.T, s *State, u *wire.ShardUpdate) *wire.Shard {
	t.Helper()
	u.Consumer, u.Fence = "books", s.Consumers().Shard("books", 0).GetFence()
	mustApply(t, s, &wire.Command{ShardUpdates: &wire.ShardUpdates{Epoch: s.Cluster().Epoch, Updates: []*wire.ShardUpdate{u}}})
	return s.Consumers().Shard("books", 0)
}

func TestAMoveTakesNoShardForwardUnlessToldTo(t *testing.T) {
	for name, c := range map[string]struct {
		level  record.Level
		resume api.ResumeConsumer
		want   []uint64
		says   string // nothing, if it is rejected
	}{
		"back":      {record.Level5, api.ResumeConsumer{From: 17}, []uint64{16, 3, 3}, "shards 1 to 2: left to go on at position 4"},
		"forward":   {record.Level5, api.ResumeConsumer{From: 30}, []uint64{20, 3, 3}, ""},
		"both ways": {record.Level5, api.ResumeConsumer{From: 17, SkipUnread: true}, []uint64{16, 16, 16}, "shards 1 to 2: positions 4 to 16 are given up"},
	} {
		positions, answer, err := resumeBooks(t, withBooks(t, c.level, 20, 3, 3), c.resume)
		if !slices.Equal(positions, c.want) || !strings.Contains(answer, c.says) || (err != nil) != (c.says == "") {
			t.Errorf("%s: the shards are at %v, and the answer was %q, %v", name, positions, answer, err)
		}
	}
}

func TestAMoveIsRefusedWhileAKafkaGroupHoldsTheShard(t *testing.T) {
	for _, level := range []record.Level{record.Level5, record.Level6} {
		s := withBooks(t, level, 20)
		updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: KafkaWorker("a"), CreateShards: 1}})
		if positions, _, err := resumeBooks(t, s, api.ResumeConsumer{From: 5}); err == nil || positions[0] != 20 {
			t.Errorf("at level %d, a running group's shard is now at %v: %v", level, positions, err)
		}
		updateBooks(t, s, &wire.ShardUpdate{Position: 20, Release: true})
		if positions, _, err := resumeBooks(t, s, api.ResumeConsumer{From: 5}); err != nil || positions[0] != 4 {
			t.Errorf("at level %d, an idle group's shard is now at %v: %v", level, positions, err)
		}
	}
}

func TestAStopEndsOnlyWithARecordAndSaysWhatToUndo(t *testing.T) {
	for _, level := range []record.Level{record.Level5, record.Level6} {
		s := withBooks(t, level, 2)
		mustApply(t, s, trimThrough(5))
		s.beginEpoch(&wire.Recovery{Epoch: api.LeastDatedEpoch, KeptThrough: 10}, nil)
		if _, _, err := resumeBooks(t, s, api.ResumeConsumer{SkipTrimmed: true}); err == nil || !strings.Contains(err.Error(), "the highest record") {
			t.Errorf("at level %d, a skip that names no record got %v", level, err)
		}
		_, answer, err := resumeBooks(t, s, api.ResumeConsumer{SkipTrimmed: true, Position: 2, Epoch: api.FirstEpoch})
		if err != nil || level == record.Level5 && !strings.HasSuffix(answer, "shard 0: undo any work after position 5, and positions 3 to 5 are given up") {
			t.Errorf("at level %d, the answer was %q, %v", level, answer, err)
		}
	}
}

func TestAnUpdateThatFollowsItsTokensRemovalChangesNothing(t *testing.T) {
	s := withBooks(t, record.Level5, 2)
	mustRun(t, s, api.Command{AddToken: &api.AddToken{Name: "books", Role: api.RoleRead, SHA256: key(8)}})
	token := (&wire.Token{Sha256: key(8)}).Mark()
	claim := func(position uint64) *wire.ShardUpdate {
		return &wire.ShardUpdate{Token: token, Position: position, Claim: &wire.ShardClaim{Worker: "w", OwnPosition: true}}
	}
	updateBooks(t, s, claim(3))
	mustRun(t, s, api.Command{RemoveToken: &api.Named{Name: "books"}})
	for _, late := range []*wire.ShardUpdate{{Token: token, Position: 20}, claim(20)} {
		if shard := updateBooks(t, s, late); shard.Position != 3 {
			t.Errorf("after %v, the shard is %v", late, shard)
		}
	}
}

func TestRecordsThatAnArchiveMayHoldAreNotCalledTrimmed(t *testing.T) {
	s := withBooks(t, record.Level5, 2)
	mustApply(t, s, trimThrough(20))
	mustRun(t, s, api.Command{SetArchive: &api.SetArchive{Location: "file:///copy", NoEncryption: true}})
	claim := &wire.ShardUpdate{Consumer: "books", Claim: &wire.ShardClaim{Worker: "w", ReadsArchive: true}}
	if err := s.CheckShardUpdate(api.FirstEpoch, claim); api.ReasonOf(err) != api.Repairing {
		t.Errorf("before the archive has reported, a claim got %v", err)
	}
	if positions, _, err := resumeBooks(t, s, api.ResumeConsumer{SkipTrimmed: true}); err == nil {
		t.Errorf("before the archive has reported, a skip went to %v", positions)
	}
	s.Cluster().Archive.Progress = &wire.ArchiveProgress{After: 1}
	updateBooks(t, s, claim)
	for _, back := range []uint64{1, 0} {
		if shard := updateBooks(t, s, &wire.ShardUpdate{Position: back, ReadsArchive: true}); shard.Position != 1 {
			t.Errorf("the archive starts at 2, and a save of %d left %v", back, shard)
		}
	}
}

func TestAnOldShardsStartIsNotGuessed(t *testing.T) {
	s := withBooks(t, record.Level4, 0, 10)
	for shard, want := range []api.Reason{"", api.ConsumerStopped} {
		empty := &wire.ShardUpdate{Consumer: "books", Shard: uint32(shard), Claim: &wire.ShardClaim{OwnPosition: true}}
		if err := s.CheckFirstClaim(empty); api.ReasonOf(err) != want {
			t.Errorf("shard %d: got %v", shard, err)
		}
	}
}

func TestAMoveIsRefusedUntilAKafkaGroupHasEndedInGoodOrder(t *testing.T) {
	s := withBooks(t, record.Level5, 20)
	for _, cutShort := range []bool{true, false} {
		updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: KafkaWorker("a"), CreateShards: 1}})
		updateBooks(t, s, &wire.ShardUpdate{Position: 20, Release: true, CutShort: cutShort})
		if positions, _, err := resumeBooks(t, s, api.ResumeConsumer{From: 5}); (err != nil) != cutShort {
			t.Errorf("cut short: %v; the shard is now at %v: %v", cutShort, positions, err)
		}
	}
}

func TestAPlainWorkersClaimVouchesForNoCursorOfAnotherSharding(t *testing.T) {
	s := withBooks(t, record.Level5, 20, 20)
	mustRun(t, s, api.Command{RemoveConsumer: &api.Named{Name: "books"}})
	mustRun(t, s, api.Command{AddConsumer: &api.AddConsumer{Name: "books", Shards: 1}})
	updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: "w"}})
	if shard := updateBooks(t, s, &wire.ShardUpdate{Position: 20, Claim: &wire.ShardClaim{Worker: "w", OwnPosition: true}}); shard.Position != 0 {
		t.Errorf("the shard is now %v", shard)
	}
}

func TestOnlyTheStepsOfAShardsLastMoveAreHeeded(t *testing.T) {
	s := withBooks(t, record.Level5, 10)
	heed := func(move uint64, step uint32) uint32 {
		return updateBooks(t, s, &wire.ShardUpdate{Move: move, Heeded: step}).Heeded
	}
	first := moveBooks(t, s)
	got := []uint32{heed(first, 2), heed(first, 1)}
	updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: "w"}})
	got = append(got, heed(first, 2), heed(first, 1))
	if shard := s.Consumers().Shard("books", 0); shard.Position != 4 || shard.Worker != "w" {
		t.Errorf("the steps changed the shard to %v", shard)
	}
	moveBooks(t, s)
	got = append(got, heed(first, 1))
	if want := []uint32{0, 1, 2, 2, 0}; !slices.Equal(got, want) {
		t.Errorf("the shard went through %v, and not %v", got, want)
	}
}

func moveBooks(t *testing.T, s *State) (index uint64) {
	if err := run(t, s, api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "books", From: 5}}); err != nil {
		t.Fatal(err)
	}
	return s.Consumers().Shard("books", 0).Moved
}

func TestAShardRemembersItsLastMoveOnceItHasGoneOn(t *testing.T) {
	s := withBooks(t, record.Level6, 10)
	move := moveBooks(t, s)
	updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: "w"}})
	if shard := updateBooks(t, s, &wire.ShardUpdate{Position: 7}); shard.Moved != move {
		t.Errorf("after the move at index %d, a save left %v", move, shard)
	}
	s.Cluster().Trim = &wire.Mark{Position: 9}
	if err := run(t, s, api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "books", SkipTrimmed: true}}); err != nil {
		t.Fatal(err)
	} else if shard := s.Consumers().Shard("books", 0); shard.Moved != move || shard.Position != 9 {
		t.Errorf("after the move at index %d, passing a trim left %v", move, shard)
	}
}

func TestAMoveInALaterEpochHasAHigherNumberThanOneThatWasUndone(t *testing.T) {
	var last uint64
	for _, epoch := range []uint64{api.FirstEpoch, api.LeastDatedEpoch + 1e6, api.LeastDatedEpoch + 2e6} {
		s := withBooks(t, record.Level6, 10)
		s.Cluster().Epoch = epoch
		books, _, err := resumed(s.Cluster(), s.Consumers().Named("books"), &api.ResumeConsumer{From: 5}, false, 0, 7)
		if err != nil || books.Shards[0].Moved <= last {
			t.Fatalf("in epoch %d, after move %d, the same entry left %v, with %v", epoch, last, books, err)
		}
		last = books.Shards[0].Moved
	}
}

func TestAMoveThatWasHeededInStepsAsksForNoLogin(t *testing.T) {
	s := withBooks(t, record.Level6, 10)
	move := moveBooks(t, s)
	updateBooks(t, s, &wire.ShardUpdate{Move: move, Heeded: 1})
	heeded := updateBooks(t, s, &wire.ShardUpdate{Move: move, Heeded: 2})
	updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: "w"}})
	if later := updateBooks(t, s, &wire.ShardUpdate{Position: 7}); LastMove(heeded) != 0 || LastMove(later) != 0 {
		t.Errorf("the shard went from %v to %v", heeded, later)
	}
}

func TestAClaimPassesOnlyTheTrimmedRecordsThatItsValidatorFoundToBeOthers(t *testing.T) {
	for passed, want := range map[uint64]uint64{0: 10, 9: 10, 10: 20, 15: 20} {
		s := withBooks(t, record.Level6, 10)
		s.Consumers().Shard("books", 0).Passed, s.Cluster().Trim = 3, &wire.Mark{Position: 20}
		shard := updateBooks(t, s, &wire.ShardUpdate{Position: 20, Passed: passed, Claim: &wire.ShardClaim{Worker: "w"}})
		if shard.Position != want || shard.Position-shard.Passed != 7 || (shard.Fence != 0) != (want == 20) {
			t.Errorf("a claim that knew of %d positions left %v", passed, shard)
		}
	}
}

func TestAQuietShardsLastRecordIsAsGoodAsItsCursor(t *testing.T) {
	for _, c := range []struct {
		kept, named, want uint64
		rejected          bool
	}{{30, 5, 25, false}, {22, 5, 22, false}, {30, 4, 25, true}} {
		s := withBooks(t, record.Level5, 25)
		s.Consumers().Shard("books", 0).Passed, s.Cluster().Trim = 20, &wire.Mark{Position: 20}
		for range 2 {
			draft := s.draft()
			descend(draft, &wire.Recovery{Epoch: api.NextEpoch(0, 0, draft.Epoch), KeptThrough: c.kept})
			s.cluster.Store(draft)
			s.setConsumers(s.Consumers().stopped(s.Level(), c.kept))
			if got, _, err := resumeBooks(t, s, api.ResumeConsumer{Position: c.named, Epoch: api.FirstEpoch}); got[0] != c.want || (err != nil) != c.rejected {
				t.Errorf("%+v left the shard at %d, with %v", c, got[0], err)
			}
		}
	}
}

func TestAResumePassesTrimmedRecordsThatWereOnlyOtherShards(t *testing.T) {
	const trim = 20
	for _, c := range []struct {
		saved, named, quiet, want uint64
		rejected                  bool
	}{{25, 5, trim, trim, false}, {10, 5, trim, trim, false}, {25, 5, 5, 25, true}, {3, 5, trim, 3, true}, {25, 31, 40, 25, true}} {
		s := withBooks(t, record.Level6, c.saved)
		draft := s.draft()
		draft.Trim = &wire.Mark{Position: trim}
		descend(draft, &wire.Recovery{Epoch: api.LeastDatedEpoch, KeptThrough: 30})
		s.cluster.Store(draft)
		s.setConsumers(s.Consumers().stopped(s.Level(), 30))
		result, err := s.changeConsumer(&api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "books", Position: c.named, Epoch: api.FirstEpoch}}, false, c.quiet)
		if shard := s.Consumers().Shard("books", 0); shard.Position != c.want || (err != nil) != c.rejected || strings.Contains(result.Message, "given up") {
			t.Errorf("%+v left %v, and said %q, %v", c, shard, result.Message, err)
		}
	}
}

func TestAKafkaGroupCanGiveUpAnArchiveOnlyWhileNoBrokerHasItsKey(t *testing.T) {
	for _, c := range []struct {
		turnedAway, claimed bool
		brokers             []string
		want                uint64
	}{{false, false, nil, 0}, {true, false, nil, 15}, {true, false, []string{"a"}, 0}, {true, true, nil, 0}} {
		s := withBooks(t, record.Level5, 0)
		cluster := s.Cluster()
		cluster.Trim, cluster.KeyHolders = &wire.Mark{Position: 15}, &wire.KeyHolders{Brokers: c.brokers}
		cluster.Archive = &wire.Archive{Recipients: []string{"age1"}, Progress: new(wire.ArchiveProgress)}
		if c.turnedAway {
			updateBooks(t, s, &wire.ShardUpdate{LackedKey: true})
		}
		if c.claimed {
			updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: "w", ReadsArchive: true}})
		}
		got, answer, err := resumeBooks(t, s, api.ResumeConsumer{SkipTrimmed: true})
		if err != nil || got[0] != c.want || strings.Contains(answer, "positions 1 to 15 are given up") != (c.want > 0) {
			t.Errorf("%+v left the shard at %d, and said %q, %v", c, got[0], answer, err)
		}
	}
}

func TestAKafkaGroupStillLacksTheKeyOnceItsCoordinatorHasLeft(t *testing.T) {
	for worker, lacks := range map[string]bool{KafkaWorker("a"): true, "native": false} {
		s := withBooks(t, record.Level5, 5)
		updateBooks(t, s, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: worker}})
		updateBooks(t, s, &wire.ShardUpdate{LackedKey: true})
		if shard := updateBooks(t, s, &wire.ShardUpdate{Position: 5, Release: true}); shard.Fence != 0 || shard.LackedKey != lacks {
			t.Errorf("%s left the shard as %v", worker, shard)
		}
	}
}
