package service_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// entry is one record. No two have the same content.
type entry struct{ term, content uint64 }

// voter is a Raft log, and how much of it is known to be committed.
type voter struct {
	log    []entry
	commit int
}

func (v voter) lastTerm() uint64 {
	if len(v.log) == 0 {
		return 0
	}
	return v.log[len(v.log)-1].term
}

// branch is one epoch: the real state, over a model of Raft in which any message may be lost.
type branch struct {
	service.Service
	state     state.State
	voters    [3]voter
	leader    *voter
	term      uint64
	committed []entry
}

func (b *branch) Info() api.Info                     { return b.state.Info() }
func (b *branch) Applied() (uint64, <-chan struct{}) { return uint64(len(b.committed)), nil }
func (*branch) Await(context.Context, uint64) error  { return nil }

func (b *branch) step(random *rand.Rand) {
	at := random.IntN(3)
	v, other := &b.voters[at], b.voters[(at+1+random.IntN(2))%3]
	switch choice := random.IntN(6); {
	case b.leader == nil || choice == 0:
		if v.lastTerm() > other.lastTerm() || v.lastTerm() == other.lastTerm() && len(v.log) >= len(other.log) {
			b.leader, b.term = v, b.term+1
		}
	case choice <= 2 || v == b.leader:
		b.leader.log = append(b.leader.log, entry{b.term, random.Uint64()})
	default:
		sent := b.leader.log[:len(b.leader.log)-random.IntN(min(2, len(b.leader.log)+1))]
		if len(v.log) < len(sent) || !slices.Equal(v.log[:len(sent)], sent) {
			v.log = slices.Clone(sent)
		}
		v.commit = max(v.commit, min(b.leader.commit, len(sent)))
		if (voter{log: sent}).lastTerm() == b.term && len(sent) > len(b.committed) {
			b.leader.commit, b.committed = len(sent), slices.Clone(sent)
		}
	}
}

// fork begins an epoch from one voter's disk, knowing nothing of any other: as a restore, as a forced recovery, or inside the log.
func (b *branch) fork(t *testing.T, random *rand.Rand) *branch {
	v, kind := b.voters[random.IntN(3)], random.IntN(3)
	if kind == 0 {
		v.log = v.log[:v.commit]
	}
	child := &branch{term: v.lastTerm(), committed: slices.Clone(v.log)} // so it uses its parent's terms again
	for i := range child.voters {
		child.voters[i] = voter{slices.Clone(v.log), len(v.log)}
	}
	snapshot, index, last := b.state.Snapshot(), b.state.Index()+1, record.Mark{Term: v.lastTerm(), Position: uint64(len(v.log))}
	var err error
	if kind < 2 {
		snapshot, err = snapshot.Force(state.Forcing{
			Index: index, Epoch: api.NextEpoch(0, random.Uint64()), End: last.Position, EndTerm: last.Term, KeptThrough: uint64(v.commit),
			Members: []*wire.Member{{Name: "a", Voter: 1}},
		})
		child.state.Restore(snapshot)
	} else {
		child.state.Restore(snapshot)
		command, _ := proto.Marshal(state.BeginEpoch(api.NextEpoch(0, random.Uint64()), uint64(v.commit), last))
		_, err = child.state.Apply(&raftpb.Entry{Index: &index, Type: raftpb.EntryNormal.Enum(), Data: record.CommandData(command)})
	}
	if err != nil {
		t.Fatal(err)
	}
	return child
}

// reader has stored a start, and all that it had read by then.
type reader struct {
	start service.Start
	read  []entry
	in    *branch
}

func growTree(t *testing.T, random *rand.Rand) (branches []*branch, readers []reader) {
	founded, err := state.Found(state.Founding{LogID: api.LogID{1}, Members: []*wire.Member{{Name: "a", Voter: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	branches = []*branch{{}}
	branches[0].state.Restore(founded)
	for range 600 {
		b := branches[random.IntN(len(branches))]
		if b.step(random); random.IntN(60) == 0 {
			branches = append(branches, b.fork(t, random))
		}
		if random.IntN(6) > 0 {
			continue
		}
		read := b.committed[:max(0, len(b.committed)-random.IntN(3))]
		cursor := api.Cursor{Log: b.Info().LogID, Epoch: b.Info().Epoch, Term: b.term, Position: uint64(len(read))}
		placed := service.Start{From: cursor.Position + 1, Epoch: cursor.Epoch}
		readers = append(readers, reader{service.Start{Cursor: cursor}, read, b}, reader{placed, read, b})
	}
	return branches, readers
}

func TestInATreeOfEpochsEveryCursorContinuesItsOwnHistoryOrFails(t *testing.T) {
	var continued, byTerm, failed int
	for seed := range uint64(300) {
		branches, readers := growTree(t, rand.New(rand.NewPCG(seed, 0)))
		for _, b := range branches {
			holds := func(read []entry) bool {
				return len(read) <= len(b.committed) && slices.Equal(read, b.committed[:len(read)])
			}
			for _, r := range readers {
				_, err := r.start.History(t.Context(), b)
				kept, _ := b.Info().KeptSince(r.in.Info().Epoch)
				if err == nil {
					if continued++; !holds(r.read) {
						t.Fatalf("seed %d: %+v goes on in another history, %+v", seed, r.start, b.Info())
					} else if uint64(len(r.read)) > kept {
						byTerm++
					}
					continue
				}
				failed++
				failure, _ := errors.AsType[*api.Error](err)
				if failure.Reason != api.WrongEpoch || uint64(len(r.read)) <= kept {
					t.Fatalf("seed %d: %+v got %v in %+v", seed, r.start, err, b.Info())
				}
				if _, err := (service.Start{Cursor: failure.Cursor}).History(t.Context(), b); err != nil || !holds(r.read[:*failure.KeptThrough]) {
					t.Fatalf("seed %d: %+v is sent back to %v, which gives %v in %+v", seed, r.start, failure.Cursor, err, b.Info())
				}
			}
		}
	}
	t.Logf("%d went on, %d of them only by their term, and %d failed", continued, byTerm, failed)
	if byTerm == 0 || failed == 0 {
		t.Error("the trees are too tame")
	}
}

func TestAPositionWithNoEpochGoesOnOnlyInTheFirst(t *testing.T) {
	for seed := range uint64(30) {
		branches, readers := growTree(t, rand.New(rand.NewPCG(seed, 0)))
		for i, b := range branches {
			for _, r := range readers {
				if r.start.From <= 1 {
					continue
				}
				_, err := service.Start{From: r.start.From}.History(t.Context(), b)
				_, ofFirst := service.Start{From: r.start.From, Epoch: api.FirstEpoch}.History(t.Context(), b)
				if want := api.ReasonOf(ofFirst); i > 0 && err == nil || i == 0 && err != nil || want != "" && api.ReasonOf(err) != want {
					t.Fatalf("seed %d: position %d got %v in %+v", seed, r.start.From, err, b.Info())
				}
			}
		}
	}
}

func TestACursorPastTheEndOfItsOwnEpochShowsALoss(t *testing.T) {
	branches, _ := growTree(t, rand.New(rand.NewPCG(0, 0)))
	b := branches[0]
	cursor := api.Cursor{Log: b.Info().LogID, Epoch: api.FirstEpoch, Term: 1, Position: uint64(len(b.committed)) + 1}
	if _, err := (service.Start{Cursor: cursor}).History(t.Context(), b); api.ReasonOf(err) != api.WrongEpoch {
		t.Errorf("it got %v", err)
	}
	cursor.Log[0]++
	if _, err := (service.Start{Cursor: cursor.At(0)}).History(t.Context(), b); api.ReasonOf(err) != api.WrongLog {
		t.Errorf("one of another log got %v", err)
	}
}
