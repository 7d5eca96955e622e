//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/storage/marker"
)

// The later backup lists a cursor past records that the worker has undone for the first restore.
func TestAConsumerMissesNothingAfterARestoreIsReplaced(t *testing.T) {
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
	listed := func() string {
		return weirJSON[api.ConsumerList](s, "consumer", "list", "fraud").Consumers[0].Each[0].Cursor.String()
	}
	earlier, inEarlier := readAndBackUp()
	common := s.lastCursor().String()
	later, inLater := readAndBackUp()

	s.restore(earlier, inEarlier)
	fraud.Epoch = s.lastCursor().Epoch
	s.write(batchWrites)
	s.weir("consumer", "resume", "fraud", "--cursor", common)
	s.consumesExactly(fraud, batchWrites+1, s.last())
	abandoned := s.lastCursor().String()

	s.restore(later, inLater)
	fraud.Epoch = s.lastCursor().Epoch
	_, refusal := s.Admin(s.context(), api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "fraud"}})
	s.write(batchWrites)
	records, err := s.consume(s.client(), fraud, s.last())
	if len(records) > 0 {
		t.Fatalf("a worker that holds %d records went on at position %d", batchWrites, records[0].Position)
	}
	s.failsWith(api.Rejected, refusal)
	s.failsWith(api.ConsumerStopped, err)
	for _, cursor := range []string{listed(), abandoned} {
		if output, code := s.run("consumer", "resume", "fraud", "--cursor", cursor); code != cli.ExitRejected {
			t.Fatalf("a resume from %q, which would skip records, exited with %d: %s", cursor, code, output)
		}
	}
	s.weir("consumer", "resume", "fraud", "--cursor", common)
	s.consumesExactly(fraud, batchWrites+1, s.last())
}

func TestOldFoldersWaitForAVouchAfterARestoreThatTookWrites(t *testing.T) {
	t.Parallel()
	giveUpARestore(t, false)
}

func TestAHostRemembersARestoreThroughARebootUntilItIsVouchedFor(t *testing.T) {
	t.Parallel()
	s := giveUpARestore(t, true)
	s.awaitServedFiles(0)
	s.must(s.Reboot(0, 1, 2))
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(0, 1, 2)
}

func (s *site) awaitServedFiles(restores uint64) {
	s.t.Helper()
	for i := range s.Size() {
		s.await(i, "the host's file", func(api.Status) bool {
			var m marker.Marker
			_, err := marker.OpenServed(s.DataDir(i), &m)
			return err == nil && m.Served().Log != 0 && m.Served().Restores == restores
		})
	}
}

// giveUpARestore goes back to the old folders, which must wait for a vouch that stops the shards.
func giveUpARestore(t *testing.T, reboot bool) *site {
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.weir("consumer", "add", "fraud", "--shards", "1")
	s.write(batchWrites)
	s.backUp(dir)
	kept := s.through(s.last())
	for range 50 { // so that the old folders have more syncs than the restored ones, as in any real cluster
		s.write(1)
	}
	s.must(s.Stop(s.context(), 0, 1, 2))
	for i := range s.Size() {
		s.must(os.Rename(s.DataDir(i), s.DataDir(i)+"-aside"))
		s.must(os.Mkdir(s.DataDir(i), 0o700))
	}
	s.restore(dir, kept)
	s.write(1)
	if reboot {
		s.awaitServedFiles(1)
		s.must(s.Reboot(0, 1, 2))
	} else {
		s.must(s.Stop(s.context(), 0, 1, 2))
	}
	for i := range s.Size() {
		s.must(os.RemoveAll(s.DataDir(i)))
		s.must(os.Rename(s.DataDir(i)+"-aside", s.DataDir(i)))
	}
	s.must(s.Restart(0, 1, 2))
	advises := 0
	s.await(0, "the advice to vouch", func(api.Status) bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { // those with the longest log give it
			status, _ := s.Status(s.context(), i)
			advises = i
			return strings.Contains(status.Waiting, "which no voter holds")
		})
	})
	s.weir("vouch", "--config", s.ConfigPath(advises), "--yes")
	s.await(0, "a stopped shard", func(status api.Status) bool {
		return len(status.Consumers) == 1 && status.Consumers[0].States[api.ShardStopped] == 1
	})
	return s
}
