//go:build extras

package conformance

import (
	"context"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// The Go client's worker has its tests in test/operations.
func TestATypeScriptWorkerTakesOverAndUndoesWhatARestoreHas(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	f, backup := newFixture(t, nil, cluster.Options{}, client.GenerateKey()), filepath.Join(t.TempDir(), "backup")
	weir, err := client.New(client.Config{Endpoints: f.cluster.URLs(), LogID: f.cluster.LogID(), Token: f.cluster.Token()})
	must(t, err)
	defer weir.Close()
	gateway, err := weir.Gateway(f.key)
	must(t, err)
	clustertest.Weir(t, f.cluster, "consumer", "add", "books")
	_, err = weir.Claim(ctx, api.Claim{Consumer: "books", Worker: "crashed"})
	must(t, err)

	node := exec.CommandContext(ctx, "node", append([]string{"../typescript/dist/test/worker.js", f.cluster.LogID().String(), f.cluster.Token()}, f.cluster.URLs()...)...)
	node.Stderr = t.Output()
	stdout, err := node.StdoutPipe()
	must(t, err)
	must(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // the end of the context has killed it

	var log, applied []api.ID
	lines := json.NewDecoder(stdout)
	writeAndCompare := func() {
		t.Helper()
		for range 10 {
			e := &client.Entry{ID: client.NewID()}
			must(t, gateway.Write(ctx, e))
			log = append(log, e.ID)
		}
		for !slices.Contains(applied, log[len(log)-1]) {
			var line struct {
				Position int
				ID       api.ID
				Undo     bool
			}
			if must(t, lines.Decode(&line)); line.Undo {
				applied = applied[:line.Position]
			} else {
				applied = append(applied, line.ID)
			}
		}
		if !slices.Equal(applied, log) {
			t.Fatalf("the worker has applied\n%v, and the log has\n%v", applied, log)
		}
	}
	writeAndCompare()
	kept := len(log)
	clustertest.Weir(t, f.cluster, "backup", backup)
	must(t, f.cluster.Kill(f.leader()))
	writeAndCompare()
	weir.AcceptEpoch(clustertest.Restore(t, f.cluster, backup))
	log = log[:kept]
	writeAndCompare()
}
