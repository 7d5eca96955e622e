package outbox_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
	"github.com/weirlog/weir/outbox/internal/firststore"
)

// firstFolder has the export of a store of release 0.2.0. Each transfer's reference is its state.
func firstFolder(t *testing.T) outbox.Config {
	log, dir := fakelog.New(), t.TempDir()
	log.SetDown(true)
	var export bytes.Buffer
	must(t, firststore.Write(&export, firststore.Summary{Gateway: "shop", Waiting: 1, Committed: 1, Cancelled: 1}, func(yield func(firststore.Row, error) bool) {
		for i, state := range []string{"waiting", "committed", "cancelled"} {
			yield(firststore.Row{ID: client.NewID(), Reference: state, State: byte(1 + i), Payload: []byte(state)}, nil)
		}
	}))
	must(t, os.CopyFS(dir, fstest.MapFS{"store/" + firststore.ExportName: {Data: export.Bytes()}}))
	return outbox.Config{Dir: dir, Cluster: log.Cluster(), Key: fakelog.Key, Log: slog.New(slog.DiscardHandler)}
}

func wantSample(t *testing.T, box *outbox.Outbox) {
	t.Helper()
	for reference, state := range map[string]outbox.State{"committed": outbox.Committed, "waiting": outbox.Waiting, "cancelled": outbox.Cancelling} {
		if transfer, err := box.Get(named(reference)); err != nil || transfer.State != state {
			t.Fatalf("the %s transfer is %+v, %v", reference, transfer, err)
		}
	}
	if status := box.Status(); status.Waiting+status.Committed+status.Cancelling != 3 || status.Forgot {
		t.Fatalf("the status is %+v", status)
	}
}

func TestAConversionThatFailsAtAnyPointIsDoneAgain(t *testing.T) {
	t.Parallel()
	for n, converted := int64(1), false; !converted; n++ {
		var count atomic.Int64
		cfg := firstFolder(t)
		box, err := outbox.Open(around(cfg, func(_ string, operation func() error) error {
			if count.Add(1) >= n {
				return syscall.ENOSPC
			}
			return operation()
		}))
		if converted = err == nil; converted {
			_ = box.Close()
		}
		box, err = outbox.Open(cfg)
		must(t, err)
		wantSample(t, box)
		must(t, box.Close())
	}
}

func TestADamagedExportIsNeverConverted(t *testing.T) {
	t.Parallel()
	for part := range 20 {
		cfg := firstFolder(t)
		spoil(t, filepath.Join(cfg.Dir, "store", firststore.ExportName), func(data []byte) int { return len(data) - 1 - len(data)*part/21 })
		if box, err := outbox.Open(cfg); err == nil { // the bit was padding
			wantSample(t, box)
			must(t, box.Close())
		}
	}
}
