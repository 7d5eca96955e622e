//go:build extras

package formats

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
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
		_, err := box.Put(named(string(state)), []byte(state))
		must(t, err)
		switch state {
		case outbox.Committed:
			awaitPosition(t, box, state, records+1)
			err = c.Stop(t.Context(), 0)
		case outbox.Cancelled:
			_, err = box.Cancel(named(string(state)))
		default:
		}
		must(t, err)
		must(t, box.Close())
	}
	box := openOutbox(t, c, dir)
	_, err := box.Put(named(journalled), []byte(journalled))
	must(t, err)
	_, err = box.Cancel(named(journalled))
	must(t, err)
	must(t, os.CopyFS(filepath.Join(set, "outbox"), os.DirFS(dir)))
}

// named gives a time that never grows too old.
func named(reference string) outbox.Name {
	return outbox.Name{Reference: reference, Created: time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC)}
}

func TestSampleOutboxesStillOpen(t *testing.T) {
	for _, set := range setsWith(t, "outbox") {
		c := restored(t, set)
		dir := copyOf(t, set, "outbox")
		states := map[string]outbox.State{"committed": outbox.Committed, "waiting": outbox.Waiting, "cancelled": outbox.Cancelling}
		if filepath.Base(set) != "v2" {
			states[journalled] = outbox.Cancelling
		} else if output, err := exec.CommandContext(t.Context(), "go", "run", "-C", "../../outbox/export020", ".", dir).CombinedOutput(); err != nil {
			t.Fatalf("the export ended with %v: %s", err, output)
		}
		box := openOutbox(t, c, dir)
		stored := map[api.ID]outbox.Transfer{}
		for reference, state := range states {
			transfer, err := box.Get(named(reference))
			if stored[transfer.ID] = transfer; err != nil || transfer.State != state {
				t.Fatalf("%s: %q is now %+v, %v", set, reference, transfer, err)
			}
		}
		must(t, c.Restart(0))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		reader := connect(t, c, 0) // which also puts the sample's log in the profile
		must(t, c.WaitReady(ctx, 0))
		weir(t, "upgrade", "finish", "--profile", c.ProfilePath()) // since voids need level 4
		for reference := range states {
			_, err := box.Wait(ctx, named(reference))
			must(t, err)
		}
		page, err := reader.Read(t.Context(), client.Query{})
		must(t, err)
		var paid []string
		for _, r := range page.Records[records-trimmed:] {
			if was, found := stored[r.ID]; !found || r.Void != (was.State == outbox.Cancelling) {
				t.Fatalf("%s: the outbox wrote %+v for %+v", set, r, was)
			} else if delete(stored, r.ID); !r.Void {
				paid = append(paid, string(r.Payload))
			}
		}
		// The restore has undone the first, so both are sent.
		if !slices.Equal(paid, []string{"committed", "waiting"}) || len(stored) > 0 {
			t.Fatalf("%s: the outbox paid %q, and wrote nothing for %+v", set, paid, stored)
		}
	}
}

func openOutbox(t *testing.T, c *cluster.Cluster, dir string) *outbox.Outbox {
	box, err := outbox.Open(outbox.Config{
		Dir: dir, Cluster: client.Config{Endpoints: []string{c.URL(0)}}, Key: keyAt(records), OldOutboxesStopped: true,
		CheckEvery: time.Second, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	must(t, err)
	t.Cleanup(func() { _ = box.Close() })
	return box
}

func awaitPosition(t *testing.T, box *outbox.Outbox, reference outbox.State, position uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if transfer, err := box.Wait(ctx, named(string(reference))); err != nil || transfer.Position != position {
		t.Fatalf("want position %d, got %+v, %v", position, transfer, err)
	}
}
