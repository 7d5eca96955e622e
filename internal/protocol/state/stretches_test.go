package state

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// branch is one history of a log, which a test can copy as a snapshot or a backup does.
type branch struct {
	*State
	t *testing.T
}

func newBranch(t *testing.T) branch { return branch{founded(t), t}.elect(1) }

func (b branch) copy() branch {
	copied := &State{}
	copied.Restore(b.Snapshot())
	return branch{copied, b.t}
}

func (b branch) apply(term uint64, stored *wire.Command) branch {
	data, err := proto.Marshal(stored)
	if err == nil {
		_, err = b.Apply(&raftpb.Entry{Index: new(b.Index() + 1), Term: new(term), Data: record.CommandData(data)})
	}
	if err != nil {
		b.t.Fatal(err)
	}
	return b
}

func naming(start uint64) *wire.Command {
	return &wire.Command{Starts: []*wire.Start{{RaftId: 1, Id: start}}}
}

// elect is the unanimous election that follows a power cut.
func (b branch) elect(start uint64) branch { return b.apply(b.Term()+1, naming(start)) }

func (b branch) grow(epoch, last uint64) branch {
	return b.apply(b.Term()+EpochTerms, BeginLosslessEpoch(epoch, record.Mark{Term: b.Term(), Position: last}))
}

func (b branch) restore(epoch, last uint64) branch {
	forced, err := b.Snapshot().Force(Forcing{
		Index: b.Index() + 1, Epoch: epoch, End: last, KeptThrough: last, EndTerm: b.Term(), Members: []*wire.Member{{Name: "a", Voter: 9}},
	})
	if err != nil {
		b.t.Fatal(err)
	}
	restored := &State{}
	restored.Restore(forced)
	return branch{restored, b.t}
}

// read gives a cursor as a reader stores it.
func (b branch) read(position uint64) api.Cursor {
	cursor, err := api.ParseCursor(b.CursorAt(position, b.Term()).String())
	if err != nil {
		b.t.Fatal(err)
	}
	return cursor
}

func (b branch) keeps(what string, cursor api.Cursor, want uint64) {
	b.t.Helper()
	if got := b.Info().Rewind(cursor).Position; got != want {
		b.t.Errorf("a cursor %s is kept through %d, and not %d", what, got, want)
	}
}

func TestARestoreFromBeforeAGrowthKeepsWhatItsBackupHolds(t *testing.T) {
	log := newBranch(t)
	first := log.copy()
	once := log.grow(2, 80).read(90)
	second := log.copy()
	twice := log.grow(3, 100).read(110)

	restored := first.restore(4, 70)
	restored.keeps("of the growth", once, 70)
	restored.keeps("of the next growth", twice, 70)
	restored.keeps("within the backup", once.At(60), 60)
	restored.restore(5, 65).keeps("from before two restores", once, 65)
	second.restore(6, 95).keeps("of the next growth", twice, 95)

	givenUp := first.restore(7, 50)
	restored.keeps("of another restore", givenUp.read(60), 0)
	restored.keeps("of another restore's growth", givenUp.grow(8, 60).read(60), 0)
}

func TestSnapshotsFromBeforeAGrowthShareNoCursorWithTheLog(t *testing.T) {
	log := newBranch(t)
	snapshots, before := log.copy(), log.read(5)
	inThatTerm := log.elect(2).read(8)
	log.apply(log.Term(), naming(3)) // one validator has rebooted
	last, grown := log.read(10), log.grow(2, 10).read(10)
	forked := snapshots.elect(4).read(8)

	log.keeps("from before the snapshots", before, 5)
	log.keeps("from after a power cut", inThatTerm, 8)
	log.keeps("from just before the growth", last, 10)
	log.keeps("from the snapshots", forked, 0)
	log.keeps("from the snapshots, with a later min_position", forked.At(9), 0)
	log.restore(3, 10).keeps("from the snapshots", forked, 0)
	snapshots.keeps("of the growth", grown, 0)
	if last.Stretch != inThatTerm.Stretch {
		t.Error("one validator's reboot began a stretch")
	}
}

func TestSuchSnapshotsShareNoCursorThoughAVouchCameBeforeTheGrowth(t *testing.T) {
	log := newBranch(t)
	forked, own := log.copy().elect(2).read(8), log.read(8)
	log.apply(log.Term()+EpochTerms, BeginEpoch(2, 10, record.Mark{Term: log.Term(), Position: 10})).grow(3, 12)
	log.keeps("from the snapshots", forked, 0)
	log.keeps("from before the vouch", own, 8)
}

func TestABackupOfSuchSnapshotsKeepsNothingOfTheGrowth(t *testing.T) {
	log := newBranch(t)
	snapshots := log.copy().elect(2)
	snapshots.restore(3, 8).keeps("of the growth", log.grow(2, 10).read(10), 0)
}

func TestAStretchsTermsStillTellWhatAVouchHasKept(t *testing.T) {
	log := newBranch(t).grow(2, 0)
	inItsTerms := log.read(9)
	later, muchLater := log.CursorAt(9, log.Term()+1), log.CursorAt(9, log.Term()+1<<12)
	log.apply(log.Term()+EpochTerms, BeginEpoch(3, 5, record.Mark{Term: log.Term(), Position: 9}))
	log.keeps("of its last term", inItsTerms, 9)
	log.keeps("of a later term", later, 5)
	log.keeps("of a term that does not fit", muchLater, 5)
}

func TestOnlySoManyStretchesAreRemembered(t *testing.T) {
	log := newBranch(t)
	oldest, kept := log.read(5), log.elect(2).read(5)
	for start := range uint64(maxElectedStretches - 1) {
		log.elect(start << 32)
	}
	if log.grow(2, 10); len(log.Info().Stretches) != maxElectedStretches {
		t.Errorf("the log lists %d", len(log.Info().Stretches))
	}
	log.keeps("of the oldest", kept, 5)
	log.keeps("of a forgotten one", oldest, 0)
}

func TestAStateLacksOnlyTheStretchesOfAnotherBranch(t *testing.T) {
	log := newBranch(t)
	lagging, forked := log.copy(), log.copy().elect(2)
	log.elect(3).grow(2, 10)
	lacks := func(b, other branch) bool { return LacksStretch(b.Cluster(), b.Term(), LastElected(other.Cluster())) }
	if !lacks(log, forked) || !lacks(forked.copy().apply(log.Term(), &wire.Command{AgeIdsSeconds: 1}), log) || lacks(log, lagging) || lacks(lagging, log) || lacks(log, log) {
		t.Errorf("the log has %v, and the fork %v", log.Cluster().ElectedStretches, forked.Cluster().ElectedStretches)
	}
	for start := range uint64(maxElectedStretches) {
		log.elect(start << 32)
	}
	if lacks(log, lagging) {
		t.Error("a stretch that is forgotten passes for a fork")
	}
}

func TestBelowLevel6ACursorHasItsPlainTerm(t *testing.T) {
	log := branch{founded(t), t}
	log.Cluster().RaisedLevel = uint32(record.Level5)
	if cursor := log.elect(1).read(5); cursor.Stretch != 0 || cursor.Term != log.Term() || log.Cluster().ElectedStretches != nil {
		t.Errorf("the cursor is %#v, in the state %v", cursor, log.Cluster())
	}
}

func TestSnapshotsFromBeforeTheUpgradeAreToldApartOrDoubted(t *testing.T) {
	log := branch{founded(t), t}
	log.Cluster().RaisedLevel = uint32(record.Level5)
	log.elect(1)
	raise := func(b branch, at int64) branch {
		return b.apply(b.Term(), &wire.Command{RaiseLevel: uint32(record.Level6), RaisedUnixMilli: at})
	}
	lagging, forked := log.copy(), raise(log.copy().elect(2), 9000)
	cursor := raise(log.elect(3), 1000).read(8)
	if MayHaveForked(lagging.Cluster(), log.Cluster()) || LacksStretch(lagging.Cluster(), log.Term(), LastElected(log.Cluster())) {
		t.Error("a validator that has yet to apply the upgrade is turned away")
	}
	log.grow(2, 10)
	log.keeps("of the upgraded log", cursor, 8)
	log.keeps("of snapshots that have upgraded themselves", forked.read(8), 0)
	if !LacksStretch(log.Cluster(), log.Term(), LastElected(forked.Cluster())) || !MayHaveForked(lagging.Cluster(), log.Cluster()) || MayHaveForked(nil, log.Cluster()) {
		t.Errorf("the log has %v, and the fork %v", log.Cluster().ElectedStretches, forked.Cluster().ElectedStretches)
	}
}
