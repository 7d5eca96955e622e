//go:build extras

package operations

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// No outbox can send again what a restore has undone until its key is confirmed, however long the operator takes.
func TestSuspendedKeysDoNotUseUpTheOutboxesTurns(t *testing.T) {
	t.Parallel()
	const turn = 3 * time.Second
	s, dir := start(t, cluster.Options{Validators: 1, OutboxTurn: turn}), t.TempDir()
	s.write(batchWrites)
	s.backUp(dir)
	s.wiped()
	next := s.beginWithNoFlags("restore", dir)
	g, err := next.Gateway(s.key)
	s.must(err)
	g.NameOutbox(1)
	time.Sleep(5 * turn / 2)

	confirming := time.Now()
	s.weir("gateway", "confirm", "--profile", next.profile, "--yes")
	result, err := g.CheckIn(s.context())
	s.must(err)
	if since := time.Since(confirming); result.Turn > api.TurnAt(since, 0, turn, api.ResendingNothing) {
		t.Fatalf("%v after the keys were confirmed, the turn is %v", since, result.Turn)
	}
}
