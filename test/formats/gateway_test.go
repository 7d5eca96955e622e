//go:build extras

package formats

import (
	"context"
	"log/slog"
	"maps"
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

// journalled is a transfer that a sample has only in its journal, as after a kill.
const journalled = "in the journal"

// named gives a time that never grows too old.
func named(reference string) outbox.Name {
	return outbox.Name{Reference: reference, Created: time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC)}
}

// heldBack has the rows from before release 0.5.0 that are not sent unasked. A lost one is sent once it has its name.
// The outbox of v3 took one before it could check that its folder was no old copy, so that may be a repeat.
var heldBack = map[string]map[string]outbox.State{
	"v2": {"committed": outbox.Lost, "waiting": outbox.Lost},
	"v3": {"committed": outbox.Lost, "waiting": outbox.TooOld},
}

func TestSampleOutboxesStillOpen(t *testing.T) {
	for _, set := range setsWith(t, "outbox") {
		t.Run(filepath.Base(set), func(t *testing.T) { checkSampleOutbox(t, set) })
	}
}

func checkSampleOutbox(t *testing.T, set string) {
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
	info, err := reader.Info(ctx)
	must(t, err)
	for ctx.Err() == nil && (box.Status().Epoch != info.Epoch || box.Status().Waiting > 0) {
		time.Sleep(10 * time.Millisecond)
	}
	want := []string{"committed", "waiting"} // the restore has undone the first
	held, ok := heldBack[filepath.Base(set)]
	status := box.Status()
	if status.Lost+status.TooOld != int64(len(held)) || ok != (len(status.Problems) > 0) {
		t.Fatalf("%s: the status is %+v, and should tell of %v", set, status, held)
	}
	for _, reference := range slices.Sorted(maps.Keys(states)) {
		transfer, err := box.Wait(ctx, named(reference))
		must(t, err)
		if state, ok := held[reference]; !ok {
			continue
		} else if listed, err := box.List(state, ""); err != nil || !slices.Contains(listed, transfer) {
			t.Fatalf("%s: %+v is not listed as %s: %+v, %v", set, transfer, state, listed, err)
		}
		name, was := outbox.Name{Reference: reference, Created: time.Now().Truncate(time.Millisecond)}, stored[transfer.ID]
		delete(stored, transfer.ID)
		if _, err = box.Put(name, []byte(reference)); transfer.State == outbox.TooOld && client.HasReason(err, api.TooOld) {
			want = want[:1]
			continue
		}
		must(t, err)
		transfer, err = box.Wait(ctx, name)
		must(t, err)
		stored[transfer.ID] = was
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
	if !slices.Equal(paid, want) || len(stored) > 0 {
		t.Fatalf("%s: the outbox paid %q, and wrote nothing for %+v", set, paid, stored)
	}
}

func openOutbox(t *testing.T, c *cluster.Cluster, dir string) *outbox.Outbox {
	box, err := outbox.Open(outbox.Config{
		Dir: dir, Cluster: client.Config{Endpoints: []string{c.URL(0)}}, Key: keyAt(records),
		CheckEvery: time.Second, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	must(t, err)
	t.Cleanup(func() { _ = box.Close() })
	return box
}
