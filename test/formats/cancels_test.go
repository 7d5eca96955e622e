//go:build extras

package formats

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
)

// Both journals of this sample lack its last change, a cancellation. Its
// one commit has expired, and the log's clock was half an hour ahead.
func TestASampleOutboxKeepsItsCancellationsAndTheLogsDates(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/v4/outbox-cancels")))
	box, err := outbox.Open(outbox.Config{Dir: dir, Key: client.Key{Gateway: "shop", Secret: [32]byte{7}}, Cluster: client.Config{Transports: []client.Transport{away{}}}})
	must(t, err)
	defer box.Close()
	if transfer, err := box.Get("cancelled"); transfer.State != outbox.Cancelled {
		t.Fatalf("it has %+v, %v", transfer, err)
	}
	expired, err := box.Get("expired")
	must(t, err)
	for _, later := range []time.Duration{10 * time.Minute, time.Hour} {
		_, err := box.Prune(t.Context(), outbox.Pruning{Before: expired.AcceptedAt.Add(later)})
		must(t, err)
		if _, err := box.Get("expired"); (err == nil) != (later < time.Hour) {
			t.Fatalf("after a prune of the next %s, it gives %v", later, err)
		}
	}
}

// Both journals of this sample lack its last change, which barred a reference.
func TestASampleOutboxKeepsItsBarAndKnowsWhereItsJournalEnded(t *testing.T) {
	for _, without := range []string{"*.tip", "*.cancels"} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS("testdata/v4/outbox-tip")))
		files, err := filepath.Glob(filepath.Join(dir, "store", without))
		must(t, err)
		must(t, os.Remove(files[0]))
		box, err := outbox.Open(outbox.Config{Dir: dir, Key: client.Key{Gateway: "shop", Secret: [32]byte{7}}, Cluster: client.Config{Transports: []client.Transport{away{}}}})
		must(t, err)
		_, err = box.Put("barred", []byte("late"))
		if !box.Status().Forgot || client.HasReason(err, outbox.WasCancelled) != (without == "*.tip") {
			t.Errorf("without %s, a Put gives %v, and the status is %+v", without, err, box.Status())
		}
		must(t, box.Close())
	}
}

// away is a cluster that cannot be reached.
type away struct{ client.Transport }

func (away) Info(context.Context) (api.Info, error) { return api.Info{}, client.ErrUnreachable }
func (away) Close() error                           { return nil }
