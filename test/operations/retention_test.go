//go:build extras

package operations

import (
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestRetentionBySize(t *testing.T) {
	t.Parallel()
	const limit = 200 << 10
	s := start(t, cluster.Options{})
	s.weir("retention", "--max-bytes", fmt.Sprint(limit))
	stop := s.load()
	s.awaitWrites(3000)
	// A first backup starts from a trim point that is on the move.
	dir := filepath.Join(t.TempDir(), "backup")
	s.backUp(dir)
	s.weir("verify", dir)
	stop()
	s.backUp(dir) // retention now waits for it, and any number of writes may have come since
	for i := range 3 {
		status := s.await(i, "the log to shrink", func(status api.Status) bool { return status.Storage.LogBytes < 2*limit })
		if kept := (s.last() + 1 - status.FirstPosition) * recordBytes; kept < limit {
			t.Fatalf("%s keeps only %d bytes of records", s.Name(i), kept)
		}
	}
	s.checkLog(0, 1, 2)
	s.checkRetries(s.last())
}

func TestRetentionByAge(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("retention", "--max-age", "1h")
	s.write(1000)
	s.checkLog(0, 1, 2)
	if first := s.status(0).FirstPosition; first != 1 {
		t.Fatalf("new records were trimmed, through position %d", first-1)
	}
	// The last records expire too, though no write follows them.
	s.weir("retention", "--max-age", "1s", "--yes")
	for i := range 3 {
		s.await(i, "every record to expire", func(status api.Status) bool {
			return status.FirstPosition == s.last()+1 && status.Storage.LogBytes < 64<<10
		})
	}
	s.checkRetries(s.last())
	s.weir("retention", "--max-age", "0")
	s.write(100)
	s.checkLog(0, 1, 2)
}

func TestReadingBelowTheTrimPoint(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(600)
	s.refused("the log ends at position 600", "trim", "--through", "601", "--yes")
	// A request that is refused in part spans entries, so only the log can say where they end.
	whole, straddled := s.batchFrom(0, 201), s.batchFrom(0, 401)
	if first := s.trim(whole.Last(), 0, 1, 2); first != whole.Last()+1 {
		t.Fatalf("a trim through %d, where a batch ends, left position %d first", whole.Last(), first)
	}
	first := s.trim(straddled.Last()-1, 0, 1, 2)
	if first != straddled.First {
		t.Fatalf("a trim into the batch from %d to %d left position %d first", straddled.First, straddled.Last(), first)
	}
	for i := range 3 {
		c := s.client(i)
		_, err := c.Read(s.context(), client.Query{From: first - 1})
		if failure, ok := errors.AsType[*api.Error](err); !ok || failure.Reason != api.Trimmed || failure.FirstPosition != first {
			t.Fatalf("%s answered a read below the trim point with %v", s.Name(i), err)
		}
		if r, err := c.Lookup(s.context(), "shop", s.at(7).ID); err != nil || !r.Trimmed || r.Position != 7 {
			t.Fatalf("%s answered the lookup of a trimmed write with %+v, %v", s.Name(i), r, err)
		}
	}
	s.refused(fmt.Sprint("starts at position ", first), "read", "--from", "1")
	s.refused(fmt.Sprint("starts at position ", first), "tail", "--from", "1")
	s.checkLog(0, 1, 2)
}

func TestRetentionWaitsForTheBackup(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.weir("retention", "--max-bytes", "1", "--only-backed-up")
	stop := s.load()
	s.awaitWrites(600)
	s.refused("retention may not pass it", "trim", "--through", "100", "--yes")
	for range 3 {
		backed := s.backUp(dir)
		s.awaitWrites(600)
		status := s.await(0, "retention to follow the backup", func(status api.Status) bool { return status.FirstPosition+300 > backed.Last })
		if backed.First != 1 || status.FirstPosition > backed.Last+1 {
			t.Fatalf("the backup holds %d to %d, and the cluster starts at %d", backed.First, backed.Last, status.FirstPosition)
		}
	}
	stop()
	s.weir("verify", dir)
	s.checkLog(0, 1, 2)
}

func TestAValidatorBehindTheTrimPointCatchesUpInOneTransfer(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Retention: api.Retention{MaxBytes: 64 << 10}})
	stop := s.load()
	s.awaitWrites(200)
	late := (s.leader() + 1) % 3
	s.must(s.Kill(late))
	missed := s.last()
	s.awaitWrites(2000)
	s.await(s.leader(), "its place to be deleted", func(status api.Status) bool {
		return status.Storage.LogBytes < int64(status.LastPosition-missed)*payloadBytes
	})

	s.must(s.Restart(late))
	s.awaitVoters(0, 1, 2)
	s.awaitWrites(500)
	stop()
	s.checkLog(0, 1, 2)
	if transfers := s.status(late).Storage.Transfers; transfers != 1 {
		t.Fatalf("it caught up in %d transfers", transfers)
	}
	s.weir("leader", "move", s.Name(late))
	s.await(late, "the leadership", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
	s.checkRetries(s.last())
}

func TestStalledReadersCostBoundedMemory(t *testing.T) {
	t.Parallel()
	const (
		stalled, replaying = 200, 20
		history            = 16 << 20
	)
	perReader := int64(1 << 20)
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		perReader *= 5 // the detector's shadow memory counts as the validator's
	}
	s := start(t, cluster.Options{Validators: 1})
	bulky := make([]*client.Entry, history/(16<<10))
	for i := range bulky {
		bulky[i] = &client.Entry{Payload: make([]byte, 16<<10)}
	}
	s.must(s.gateway(s.key).Write(s.context(), bulky...))
	before := s.Usage(0).PeakRSSBytes

	for range stalled {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL(0), "http://"))
		s.must(err)
		defer conn.Close()
		s.must(conn.(*net.TCPConn).SetReadBuffer(4 << 10))
		_, err = fmt.Fprintf(conn, "GET %s?from=1 HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer %s\r\n\r\n", api.PathTail, s.Token())
		s.must(err)
		answer := make([]byte, len("HTTP/1.1 200"))
		if _, err := io.ReadFull(conn, answer); string(answer) != "HTTP/1.1 200" {
			t.Fatalf("a tail began with %q, %v", answer, err)
		}
	}
	stop := s.load()
	var readers sync.WaitGroup
	for range replaying {
		c, ctx := s.client(), s.context()
		readers.Go(func() {
			for r, err := range c.Tail(ctx, 1) {
				if err != nil {
					t.Errorf("a reader beside the stalled ones got %v", err)
				}
				if r.Position == uint64(len(bulky)) {
					return
				}
			}
		})
	}
	readers.Wait()
	s.awaitWrites(1000)
	stop()
	grown := s.Usage(0).PeakRSSBytes - before
	t.Logf("with %d MiB of history, the readers took the validator's peak from %d MiB up by %d MiB", history>>20, before>>20, grown>>20)
	if before == 0 || grown > (stalled+replaying)*perReader {
		t.Fatalf("that is more than %d KiB a reader", perReader>>10)
	}
}
