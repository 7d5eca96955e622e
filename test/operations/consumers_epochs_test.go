//go:build extras

package operations

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

// The later backup lists a cursor past records that the worker has undone for the first restore.
func TestAConsumerGoesOnFromTheLowestCursorAfterARestoreIsReplaced(t *testing.T) {
	t.Parallel()
	s, fraud := start(t, cluster.Options{Validators: 1}), client.Worker{Consumer: "fraud"}
	s.weir("consumer", "add", "fraud", "--shards", "1")
	readAndBackUp := func() (string, *ledger) {
		from, dir := s.last()+1, filepath.Join(t.TempDir(), "backup")
		s.write(batchWrites)
		s.consumesExactly(fraud, from, s.last())
		s.backUp(dir)
		return dir, s.through(s.last())
	}
	listed := func() uint64 {
		return weirJSON[api.ConsumerList](s, "consumer", "list", "fraud").Consumers[0].Each[0].Cursor.Position
	}
	earlier, inEarlier := readAndBackUp()
	later, inLater := readAndBackUp()

	s.restore(earlier, inEarlier)
	first := listed()
	s.write(batchWrites)
	s.weir("consumer", "resume", "fraud", "--yes")
	s.consumesExactly(fraud, batchWrites+1, s.last())

	s.restore(later, inLater)
	if _, code := s.run("consumer", "resume", "fraud"); code != cli.ExitUsage {
		t.Fatalf("a plain resume, which would skip records, exited with %d", code)
	}
	_, err := s.consume(s.client(), fraud, s.last())
	s.failsWith(api.ConsumerStopped, err)
	s.weir("consumer", "resume", "fraud", "--shard", "0", "--from", fmt.Sprint(min(first, listed())+1))
	s.consumesExactly(fraud, batchWrites+1, s.last())
}
