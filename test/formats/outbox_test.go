//go:build extras

package formats

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
)

// openAlone opens a copy of a sample outbox, without some of its files and with no cluster.
func openAlone(t *testing.T, sample string, without ...string) *outbox.Outbox {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", sample))))
	for _, name := range without {
		must(t, os.Remove(filepath.Join(dir, "store", name)))
	}
	box, err := outbox.Open(outbox.Config{Dir: dir, Key: client.Key{Gateway: "shop", Secret: [32]byte{7}}, Cluster: client.Config{Transports: []client.Transport{away{}}}})
	must(t, err)
	t.Cleanup(func() { must(t, box.Close()) })
	return box
}

// Both journals of this sample lack its last change, a cancellation. Its
// one commit has expired, and has a date of the log's in its payload's place.
func TestASampleOutboxKeepsItsCancellationsAndItsExpiredCommits(t *testing.T) {
	box := openAlone(t, "v4/outbox-cancels")
	for reference, state := range map[string]outbox.State{"cancelled": outbox.Cancelling, "expired": outbox.Committed} {
		if transfer, err := box.Get(named(reference)); err != nil || transfer.State != state {
			t.Fatalf("it has %+v, %v", transfer, err)
		}
	}
}

// Both journals of this sample lack its last change, which barred a reference.
func TestASampleOutboxKeepsItsBarAndKnowsWhereItsJournalEnded(t *testing.T) {
	for without, want := range map[string]outbox.State{"00000003.tip": outbox.Cancelling, "00000003.cancels": outbox.Waiting} {
		box := openAlone(t, "v4/outbox-tip", without)
		if got, err := box.Put(named("barred"), []byte("late")); !box.Status().Forgot || got.State != want {
			t.Errorf("without %s, a Put gives %+v, %v, and the status is %+v", without, got, err, box.Status())
		}
	}
}

// away is a cluster that cannot be reached.
type away struct{ client.Transport }

func (away) Info(context.Context) (api.Info, error) { return api.Info{}, client.ErrUnreachable }
func (away) Close() error                           { return nil }
