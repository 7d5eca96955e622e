//go:build extras

package operations

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// datedID is a UUIDv7 of some time from now.
func datedID(offset time.Duration) api.ID {
	id, millis := uuid.Must(uuid.NewV7()), time.Now().Add(offset).UnixMilli()
	for i := range 6 {
		id[i] = byte(millis >> (40 - 8*i))
	}
	return id
}

// answerTo sends a write under an ID that may have been sent before.
func (s *site) answerTo(id api.ID) api.Result {
	s.t.Helper()
	e := &client.Entry{ID: id, Payload: id[:]}
	if err := s.gateway(s.key).Write(s.context(), e); e.Result.Reason != api.TooOld {
		s.must(err)
	}
	return e.Result
}

func (s *site) expectAt(position uint64, id api.ID) {
	s.t.Helper()
	if r := s.answerTo(id); r.Outcome != api.Committed || r.Position != position {
		s.t.Fatalf("the write for position %d got %+v", position, r)
	}
}

// awaitTooOld lets a retry find its position until then.
func (s *site) awaitTooOld(position uint64, id api.ID) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		switch r := s.answerTo(id); {
		case r.Outcome == api.Invalid && r.Position >= position:
			return
		case !r.Duplicate || r.Position != position || time.Now().After(deadline):
			s.t.Fatalf("a retry of the write at %d got %+v", position, r)
		}
	}
}

func TestANewLogForgetsIDsWithTheirRecords(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	const year = 365 * 24 * time.Hour
	// An outbox that is a year behind has sent its first and its third, and a clock was once far ahead.
	first, skipped, third, fourth := datedID(-year), datedID(-year+time.Second), datedID(-year+2*time.Second), datedID(-year+3*time.Second)
	ahead, random := datedID(year), uuid.New()
	for i, id := range []api.ID{first, third, ahead, random} {
		s.expectAt(uint64(i+1), id)
	}
	s.backUp(dir)
	s.weir("trim", "--through", "4", "--yes")
	s.awaitTooOld(1, first)
	s.expectAt(5, fourth)
	s.backUp(dir)

	check := func() {
		t.Helper()
		s.awaitTooOld(2, third)
		s.awaitTooOld(0, skipped)
		s.expectAt(3, ahead)
		s.expectAt(4, random)
		s.expectAt(5, fourth)
	}
	check()
	// Each validator forgets in its own time, and gives the position until then.
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		output, code := s.run("read", "--gateway", "shop", "--id", first.String())
		if code > 0 && strings.Contains(output, "too_old") {
			break
		}
		if code != 0 || !strings.HasPrefix(output, "1\t") || time.Now().After(deadline) {
			t.Fatalf("the lookup of a forgotten ID ends with exit code %d:\n%s", code, output)
		}
	}
	if output := s.weir("read", "--backup", dir, "--gateway", "shop", "--id", first.String()); !strings.HasPrefix(output, "1\t") {
		t.Fatalf("the backup gives %s", output)
	}

	wiped := (s.leader() + 1) % 3
	s.must(s.Wipe(wiped))
	s.must(s.Restart(wiped))
	s.awaitVoters(0, 1, 2)
	s.weir("leader", "move", s.Name(wiped))
	s.await(wiped, "the leadership", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
	check()

	s.backUp(dir)
	s.weir("verify", dir)
	s.restore(dir, s.ledger)
	check()
	s.expectAt(6, datedID(0))
	s.restore(dir, s.ledger, "--all-history")
	s.expectAt(1, first)
}

func TestIDsAreRememberedForAsLongAsTheOperatorSays(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	remember := func(want int64, args ...string) {
		t.Helper()
		if got := weirJSON[api.Retention](s, append([]string{"retention"}, args...)...).RememberIDSeconds; got == nil || *got != want {
			t.Fatalf("weir retention %v gives %v", args, got)
		}
	}
	trimmed := func(position uint64) api.ID {
		id := datedID(0)
		s.expectAt(position, id)
		s.weir("trim", "--through", fmt.Sprint(position), "--yes")
		return id
	}
	remember(0)
	remember(3, "--remember-ids", "3s")
	began := time.Now()
	if s.awaitTooOld(1, trimmed(1)); time.Since(began) < 3*time.Second {
		t.Fatalf("an ID was forgotten after %v", time.Since(began))
	}

	remember(api.Forever, "--remember-ids", "forever")
	remember(api.Forever, "--max-bytes", "1TB")
	id := trimmed(2)
	s.refused("forgets the IDs of up to 1 trimmed record", "retention", "--remember-ids", "0")
	s.refused("or forever", "retention", "--remember-ids", "always")
	s.expectAt(2, id)
	s.weir("retention", "--remember-ids", "0", "--yes")
	s.awaitTooOld(2, id)
}
