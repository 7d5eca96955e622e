//go:build extras

package operations

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestTheFirstIDOutlivesEveryValidator(t *testing.T) {
	t.Parallel()
	s, all := start(t, cluster.Options{}), upTo(3)
	s.write(3000)
	s.trim(2500, all...)
	s.must(s.Kill(all...))
	s.must(s.Restart(all...))
	s.awaitVoters(all...)
	s.checkRetries(s.last())

	stop := s.load()
	for _, i := range all {
		old := s.status(i).RaftID
		s.must(s.Wipe(i))
		s.must(s.Restart(i))
		s.await(i, "its vote", func(status api.Status) bool { return status.RaftID != old && status.Validators[i].Voter })
		s.awaitVoters(all...)
		s.awaitWrites(100)
	}
	stop()
	s.checkRetries(s.last())
	s.checkLog(all...)
}

func TestThreeGrowToNineAndShrinkToFive(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Retention: api.Retention{MaxBytes: 256 << 10}})
	stop := s.load(0, 1, 2)
	s.awaitWrites(1500)
	for range 6 {
		_, err := s.AddValidator(s.context(), false)
		s.must(err)
	}
	s.weir("validator", "grow", "--yes")
	s.awaitVoters(upTo(9)...)
	stop()

	// The founders go, the leader among them.
	stop = s.load()
	s.weir("leader", "move", "v1")
	for i := range 4 {
		s.must(s.RemoveValidator(s.context(), i))
	}
	s.weir("validator", "grow", "--yes")
	staying := upTo(9)[4:]
	s.awaitVoters(staying...)
	s.must(s.Stop(s.context(), upTo(4)...))
	s.awaitWrites(200)

	// Five voters, and no more, can spare two.
	s.must(s.Kill(staying[:2]...))
	s.awaitWrites(200)
	stop()
	s.checkLog(staying[2:]...)
	s.checkRetries(s.last())
}

func TestFifteenValidators(t *testing.T) {
	s, all := start(t, cluster.Options{Validators: 15}), upTo(15)
	stop := s.load()
	s.awaitWrites(300)
	leader := s.leader()
	down := append(slices.DeleteFunc(upTo(15), func(i int) bool { return i == leader })[:6], leader)
	s.must(s.Kill(down...))
	s.awaitWrites(300)
	s.must(s.Restart(down...))
	s.awaitVoters(all...)
	stop()
	s.checkLog(all...)
}

func TestAReplicaServesReadsAndNeverVotes(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	stop := s.load()
	s.awaitWrites(500)
	replica, err := s.AddValidator(s.context(), true)
	s.must(err)
	s.await(replica, "its place", func(status api.Status) bool { return status.Phase == api.PhaseReplica && status.Ready })
	stop()
	s.write(100, replica)
	s.checkLog(replica)
	s.refused("no such voter", "leader", "move", s.Name(replica))

	// Two of three voters are a majority, which they would not be of four.
	s.must(s.Kill(0, replica))
	s.write(100, 1, 2)
	s.must(s.Restart(replica))
	s.must(s.WaitReady(s.context(), replica))
	s.checkLog(replica)

	// It alone serves a reader that names its position.
	s.must(s.Kill(1, 2))
	page, err := s.client(replica).Read(s.context(), client.Query{From: s.last(), MinPosition: s.last()})
	if s.must(err); len(page.Records) != 1 {
		t.Fatalf("with no voter running, the replica gave %+v", page)
	}
	s.checkRecord(t, page.Records[0])
}

func TestALeaderThatIsStoppedHandsOver(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	stop := s.load()
	for range 3 {
		s.awaitWrites(200)
		leader := s.leader()
		term := s.status(leader).Term
		s.must(s.Stop(s.context(), leader))
		s.awaitWrites(200)
		next := s.status(s.leader())
		log, err := os.ReadFile(s.LogPath(leader))
		s.must(err)
		if handover := `to=` + next.Validator + ` why="it is shutting down"`; next.Term != term+1 || !strings.Contains(string(log), handover) {
			t.Fatalf("%s leads term %d, which %s did not hand it from term %d:\n%s", next.Validator, next.Term, s.Name(leader), term, log)
		}
		s.must(s.Restart(leader))
		s.awaitVoters(0, 1, 2)
	}
	stop()
	s.checkLog(0, 1, 2)
}
