//go:build extras

package formats

import (
	"context"
	"os"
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

// away is a cluster that cannot be reached.
type away struct{ client.Transport }

func (away) Info(context.Context) (api.Info, error) { return api.Info{}, client.ErrUnreachable }
func (away) Close() error                           { return nil }
