//go:build extras

package operations

import (
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// move replaces stopped validators' folders by copies, as a move to new disks does.
func (s *site) move(nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		copied, err := s.CopyDisk(i)
		s.must(err)
		s.must(s.RestoreDisk(copied, false))
	}
}

func TestVouchingForMovedFolders(t *testing.T) {
	t.Parallel()
	s, all := start(t, cluster.Options{}), upTo(3)
	s.write(300)
	before := s.status(0)
	vouch := func(epochs int, nodes ...int) {
		s.must(s.Stop(s.context(), nodes...))
		for _, i := range nodes {
			if output := s.weir("vouch", "--config", s.ConfigPath(i), "--yes"); !strings.Contains(output, "Vouched") {
				t.Fatal(output)
			}
		}
		s.must(s.Restart(nodes...))
		s.awaitVoters(all...)
		s.write(300)
		s.checkLog(all...)
		after := s.status(0)
		if after.RaftID != before.RaftID || len(after.Recoveries) != epochs || after.KeysSuspended || !maps.Equal(after.Tokens, before.Tokens) {
			t.Fatalf("a vouch changed %s in epoch %d to %s after %+v", before.RaftID, before.Epoch, after.RaftID, after.Recoveries)
		}
	}

	// An operator who knows vouches before starting.
	s.must(s.Stop(s.context(), all...))
	if output := s.weir("vouch", "--config", s.ConfigPath(0)); !strings.Contains(output, "nothing to vouch for") {
		t.Fatal(output)
	}
	s.move(all...)
	s.refused("--yes", "vouch", "--config", s.ConfigPath(0))
	vouch(0, all...) // their markers still prove them

	// One who does not finds the cluster waiting. A majority is then enough, if the third holds no more than they do.
	s.must(s.Stop(s.context(), 2))
	s.write(batchWrites, 0)
	read, err := s.client(0).Read(s.context(), client.Query{From: s.last()})
	s.must(err)
	s.must(s.Stop(s.context(), 0, 1))
	s.move(all...)
	s.must(s.Restart(all...))
	for _, i := range all {
		s.await(i, "the reason for waiting", func(status api.Status) bool { return strings.Contains(status.Waiting, "only 0 of 3 voters") })
	}
	vouch(1, 0, 1)
	if after := s.status(0); !after.Keeps(read.Cursor) {
		t.Fatalf("the copies were the newest, but a reader at %s must undo records after %+v", read.Cursor, after.Recoveries)
	}
}

func TestForcedRecoveryAfterLosingAMajority(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 5})
	s.write(1000)
	s.trim(600, 4)
	s.checkLog(4)
	s.must(s.Stop(s.context(), 4))
	s.write(100, 0, 1, 2, 3) // these will be lost
	lost := s.at(s.last())
	old := s.client()
	read, err := old.Read(s.context(), client.Query{})
	s.must(err)
	s.must(s.Kill(0))
	s.must(s.Wipe(1, 2, 3))

	s.refused("after position 1000 will be lost", "recover", "--config", s.ConfigPath(4))
	s.weir("recover", "--config", s.ConfigPath(4), "--yes")
	s.ledger = s.through(1000)
	s.nameEpochOf(4)
	s.must(s.Restart(4, 3))
	s.await(4, "two voters", func(status api.Status) bool {
		return status.Leader != "" && status.Validators[3].Voter && strings.Contains(status.Waiting, "until a majority")
	})
	early := s.newEntries(1)[0]
	if err := s.gateway(s.key, 4).TryWrite(s.context(), early); early.Result.Outcome != api.Refused {
		t.Fatalf("two of five validators answered a write with %+v, %v", early.Result, err)
	}
	s.checkLog(4)

	s.must(s.Restart(0))
	s.awaitWordOf(0, 4)
	s.must(s.Wipe(0))
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(upTo(5)...)

	_, err = old.Read(s.context(), client.Query{Cursor: read.Cursor})
	if undone, ok := errors.AsType[*client.EpochError](err); !ok || undone.Known != api.FirstEpoch || undone.Resume.Position != 1000 {
		t.Fatalf("a reader of the old epoch got %v", err)
	}
	if _, err := old.Lookup(s.context(), "shop", lost.ID); !client.HasReason(err, api.NotFound) {
		t.Fatalf("the lookup of a lost write gave %v", err)
	}
	s.must(s.gateway(s.key).Write(s.context(), lost))
	s.must(s.enter(lost))

	// The cluster no longer depends on the validator that it grew from.
	s.must(s.Kill(4))
	s.write(200)
	s.checkRetries(s.last())
	s.checkLog(0, 1, 2, 3)
}

func TestForcedRecoveryAtNewAddresses(t *testing.T) {
	t.Parallel()
	old := start(t, cluster.Options{})
	old.write(200)
	old.checkLog(1)
	old.must(old.Kill(0, 1, 2)) // its ports stay reserved, since the recovery asks whether a validator listens there

	// One disk is carried to a site with other addresses, certificates and token.
	s := start(t, cluster.Options{})
	s.must(s.Wipe(0, 1, 2))
	s.must(os.CopyFS(s.DataDir(1), os.DirFS(old.DataDir(1))))
	s.must(s.SetLogID(old.LogID()))
	s.weir("recover", "--config", s.ConfigPath(1), "--yes", "--new-addresses")
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(0, 1, 2)
	s.ledger = old.ledger
	s.write(100)
	s.checkLog(0, 1, 2)
}

func TestForcedRecoveryOfADamagedFolder(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(2600)
	s.weir("gateway", "weight", "shop", "2")
	s.trim(600, 0) // which needs a checkpoint, and so puts one past the damage
	s.checkLog(0)
	s.must(s.Stop(s.context(), 0))
	s.must(s.Wipe(1, 2))
	intact, positions := s.damage(s.DataDir(0), 1510)

	s.refused(positions+" is damaged", "recover", "--config", s.ConfigPath(0), "--yes")
	s.weir("recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage")
	s.weir("verify", s.DataDir(0))
	lost := s.at(1700)
	s.ledger = s.through(intact)

	// With v3 gone for good, the operator removes it.
	s.nameEpochOf(0)
	s.must(s.Restart(0, 1))
	s.must(s.RemoveValidator(s.context(), 2))
	s.awaitVoters(0, 1)
	s.must(s.gateway(s.key, 0, 1).Write(s.context(), lost))
	s.must(s.enter(lost))
	s.write(1000, 0, 1)
	s.checkRetries(s.last(), 0, 1)
	s.checkLog(0, 1)
}
