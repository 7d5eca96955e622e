//go:build extras

package operations

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestChangingTheBound(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Disk: cluster.Disk{Sync: 5 * time.Millisecond}})
	setBound := func(bound string, ceiling int64) {
		s.weir("bound", "--max-backlog", bound)
		for i := range 3 {
			s.await(i, "its new ceiling", func(status api.Status) bool { return status.Ingress.Ceiling == ceiling })
		}
	}
	// No validator has taken a write yet, so each one's peak will be its peak under this bound.
	setBound("15", 5)
	stop := s.load()
	s.awaitWrites(100)
	refused := uint64(0)
	for i := range 3 {
		ingress := s.status(i).Ingress
		if refused += ingress.Failed[api.OverCapacity]; ingress.BacklogPeak > 5 {
			t.Fatalf("%s held %d writes under a ceiling of 5", s.Name(i), ingress.BacklogPeak)
		}
	}
	if refused == 0 {
		t.Fatal("batches of 20 passed a ceiling of 5 with no refusal")
	}
	s.refused("one largest write for each", "bound", "--max-backlog", "2")
	setBound("3000", 1000)
	s.awaitWrites(300)
	setBound("300", 100)
	s.awaitWrites(300)
	stop()
	s.checkLog(0, 1, 2)
}

func TestCommandsPassInARush(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 0.25}})
	var stops []func()
	for range 8 {
		stops = append(stops, s.load())
	}
	s.await(0, "overload", func(status api.Status) bool { return status.Flow.OverCapacity })
	s.awaitWrites(600)
	dir := filepath.Join(t.TempDir(), "backup")
	s.weir("trim", "--through", fmt.Sprint(s.backUp(dir).Last), "--yes")
	s.weir("gateway", "weight", "shop", "2")
	next := (s.leader() + 1) % 3
	s.weir("leader", "move", s.Name(next))
	s.await(next, "the leadership", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
	s.awaitWrites(200)
	s.backUp(dir)
	for _, stop := range stops {
		stop()
	}
	s.weir("verify", dir)
	s.checkLog(0, 1, 2)
}

// writeUntilRetired writes under a key until the cluster says that it is retired.
func (s *site) writeUntilRetired(key client.Key, node int) (wait func()) {
	g, ctx := s.gateway(key, node), s.context()
	var writing sync.WaitGroup
	writing.Go(func() {
		for {
			e := s.newEntries(1)[0]
			err := g.Write(ctx, e)
			if err == nil {
				err = s.enter(e)
			}
			if err != nil {
				if e.Result.Reason != api.RetiredKey {
					s.t.Errorf("under key %d: %v", key.Version, err)
				}
				return
			}
		}
	})
	s.t.Cleanup(writing.Wait)
	return writing.Wait
}

func TestKeysChangeInLogOrder(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Retention: api.Retention{RememberIDSeconds: new(int64(api.Forever))}})
	// retire runs a command while every validator is taking writes under a key.
	retire := func(key client.Key, command api.Command) {
		var waits []func()
		for i := range 3 {
			waits = append(waits, s.writeUntilRetired(key, i))
		}
		s.awaitWrites(200)
		_, err := s.Admin(s.context(), command)
		s.must(err)
		after, err := s.client().Read(s.context(), client.Query{Limit: 1})
		s.must(err)
		for _, wait := range waits {
			wait()
		}
		if s.last() != after.Last {
			t.Fatalf("key %d was retired by position %d, but signed position %d", key.Version, after.Last, s.last())
		}
	}
	first, second := s.key, seededKey("shop", 2)
	retire(first, api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: second.PublicKey()}})
	rotatedAt := s.last()
	retire(second, api.Command{RevokeGateway: &api.Named{Name: "shop"}})

	s.checkLog(0, 1, 2)
	page, err := s.client().Read(s.context(), client.Query{From: rotatedAt, Limit: 2})
	if s.must(err); page.Records[0].KeyVersion != 1 || page.Records[1].KeyVersion != 2 {
		t.Fatalf("around the rotation the log holds %+v", page.Records)
	}
	// Retries under a new key get their receipts, also once the records are gone.
	s.key = seededKey("shop", 3)
	_, err = s.Admin(s.context(), api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: s.key.PublicKey()}})
	s.must(err)
	s.checkRetries(rotatedAt)
	s.trim(s.last(), upTo(3)...)
	s.checkRetries(rotatedAt)
	// The first key learns nothing of any record, whatever payload it guesses.
	own, later := page.Records[0], page.Records[1]
	for _, guess := range []*client.Entry{{ID: own.ID, Payload: own.Payload}, {ID: later.ID, Payload: later.Payload}, {ID: later.ID, Payload: []byte("wrong")}} {
		if err := s.gateway(first).Write(s.context(), guess); !client.HasReason(err, api.RetiredKey) || guess.Result.Position != 0 {
			t.Errorf("a guess at a trimmed record got %+v", guess.Result)
		}
	}

	s.must(s.Stop(s.context(), 0))
	s.weir("verify", s.DataDir(0))
}

func TestRotatingATokenUnderLoad(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	stop := s.load()
	reads := func(token string, node int) error {
		cfg := s.config(node)
		cfg.Token = token
		_, err := s.connect(cfg).Read(s.context(), client.Query{Limit: 1})
		return err
	}
	// A linearizable read brings each validator up to the command before it.
	catchUp := func() {
		for i := range 3 {
			s.must(reads(s.Token(), i))
		}
	}
	old := strings.TrimSpace(s.weir("token", "add", "books"))
	renewed := strings.TrimSpace(s.weir("token", "add", "books-2"))
	catchUp()
	for i := range 3 {
		s.must(errors.Join(reads(old, i), reads(renewed, i)))
	}
	s.weir("token", "remove", "books")
	catchUp()
	for i := range 3 {
		if s.must(reads(renewed, i)); !client.HasReason(reads(old, i), api.Unauthorized) {
			t.Fatalf("%s still takes the removed token", s.Name(i))
		}
	}
	s.refused("last admin token", "token", "remove", "founder")
	stop()
	s.checkLog(0, 1, 2)
}

func TestReplacingTheAuthorityUnderLoad(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	stop := s.load()
	s.awaitWrites(100)
	leader := s.leader()
	before := s.status(leader)
	for _, step := range []string{"add-ca", "renew", "drop-old-ca"} {
		s.weir("certs", step, "--dir", filepath.Dir(s.ProfilePath()))
		s.awaitWrites(200)
	}
	if after := s.status(leader); after.Term != before.Term || after.Ingress.Sessions != before.Ingress.Sessions {
		t.Fatalf("the rotation caused an election: term %d became %d", before.Term, after.Term)
	}
	// A restarted validator trusts only the new authority, so the others must have read their new files.
	follower := (leader + 1) % 3
	s.must(s.Stop(s.context(), follower))
	s.must(s.Restart(follower))
	s.awaitVoters(0, 1, 2)
	stop()
	s.checkLog(0, 1, 2)
}
