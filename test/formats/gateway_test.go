//go:build extras

package formats

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
)

// sampleStates are the transfers of a sample outbox. Each one's reference and payload are its state.
var sampleStates = []outbox.State{outbox.Committed, outbox.Waiting, outbox.Cancelled}

// journalled is one more, which the sample has only in its journal, as after a kill.
const journalled = "in the journal"

// writeGatewayFiles saves an outbox, whose writes the set's backup lacks.
func writeGatewayFiles(t *testing.T, c *cluster.Cluster, set string) {
	must(t, c.Restart(0))
	must(t, c.WaitReady(t.Context(), 0))
	dir := t.TempDir()
	must(t, outbox.Create(dir))
	for _, state := range sampleStates { // each opening moves the earlier ones into the store's books
		box := openOutbox(t, c, dir)
		_, err := box.Put(string(state), []byte(state))
		must(t, err)
		switch state {
		case outbox.Committed:
			awaitPosition(t, box, state, records+1)
			err = c.Stop(t.Context(), 0)
		case outbox.Cancelled:
			_, err = box.Cancel(string(state))
		default:
		}
		must(t, err)
		must(t, box.Close())
	}
	box := openOutbox(t, c, dir)
	_, err := box.Put(journalled, []byte(journalled))
	must(t, err)
	_, err = box.Cancel(journalled)
	must(t, err)
	must(t, os.CopyFS(filepath.Join(set, "outbox"), os.DirFS(dir)))
}

func TestSampleOutboxesStillOpen(t *testing.T) {
	for _, set := range setsWith(t, "outbox") {
		c := restored(t, set)
		box := openOutbox(t, c, copyOf(t, set, "outbox"))
		if transfer, err := box.Get(journalled); filepath.Base(set) != "v2" && transfer.State != outbox.Cancelled {
			t.Fatalf("%s: the last transfer is now %+v, %v", set, transfer, err)
		}
		for _, state := range sampleStates {
			if transfer, err := box.Get(string(state)); err != nil || transfer.State != state {
				t.Fatalf("%s: the %s transfer is now %+v, %v", set, state, transfer, err)
			}
		}
		must(t, c.Restart(0))
		// The restore has undone the first, so both are sent.
		awaitPosition(t, box, outbox.Waiting, records+2)
		awaitPosition(t, box, outbox.Committed, records+1)
		page, err := connect(t, c, 0).Read(t.Context(), client.Query{})
		must(t, err)
		if added := page.Records[records-trimmed:]; len(added) != 2 || string(added[0].Payload) != "committed" || string(added[1].Payload) != "waiting" {
			t.Fatalf("%s: the outbox wrote %+v", set, added)
		}
	}
}

func openOutbox(t *testing.T, c *cluster.Cluster, dir string) *outbox.Outbox {
	box, err := outbox.Open(outbox.Config{
		Dir: dir, Cluster: client.Config{Endpoints: []string{c.URL(0)}}, Key: keyAt(records),
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	must(t, err)
	t.Cleanup(func() { _ = box.Close() })
	return box
}

func awaitPosition(t *testing.T, box *outbox.Outbox, reference outbox.State, position uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if transfer, err := box.Wait(ctx, string(reference)); err != nil || transfer.Position != position {
		t.Fatalf("want position %d, got %+v, %v", position, transfer, err)
	}
}
