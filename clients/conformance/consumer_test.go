//go:build extras

package conformance

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// openBooks adds the consumer "books", and returns a client with its gateway.
func openBooks(t *testing.T, f *fixture) (*client.Client, *client.Gateway) {
	t.Helper()
	weir, err := client.New(client.Config{Endpoints: f.cluster.URLs(), LogID: f.cluster.LogID(), Token: f.cluster.Token()})
	must(t, err)
	t.Cleanup(func() { weir.Close() })
	gateway, err := weir.Gateway(f.key)
	must(t, err)
	clustertest.Weir(t, f.cluster, "consumer", "add", "books")
	return weir, gateway
}

// The Go client's worker has its other tests in test/operations.
func TestATypeScriptWorkerTakesOverAndUndoesWhatARestoreHas(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	f, backup := newFixture(t, nil, cluster.Options{}, client.GenerateKey()), filepath.Join(t.TempDir(), "backup")
	weir, gateway := openBooks(t, f)
	_, err := weir.Claim(ctx, api.Claim{Consumer: "books", Worker: "crashed"})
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

// Each worker prints the positions that it gets. At the first one it waits to be told to stop, says so, and fails.
// When that record comes again it does the same, but returns as if all were well.
func TestAWorkerThatHearsNothingIsToldToStopAndLaterGoesOn(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]func(context.Context, *cluster.Cluster, *client.Client, io.Writer) error{
		"Go": func(ctx context.Context, _ *cluster.Cluster, weir *client.Client, out io.Writer) error {
			stops := []error{errors.New("the transaction was rolled back"), nil}
			return weir.Consume(ctx, client.Worker{Consumer: "books", Apply: func(ctx context.Context, _ api.Lease, page api.Page) error {
				for _, record := range page.Records {
					if fmt.Fprintln(out, record.Position); len(stops) > 0 {
						<-ctx.Done()
						err := stops[0]
						stops = stops[1:]
						fmt.Fprintln(out, "stopped")
						return err
					}
				}
				return nil
			}})
		},
		"TypeScript": func(ctx context.Context, c *cluster.Cluster, _ *client.Client, out io.Writer) error {
			node := exec.CommandContext(ctx, "node", append([]string{"../typescript/dist/test/stalled-worker.js", c.LogID().String(), c.Token()}, c.URLs()...)...)
			node.Stdout, node.Stderr = out, out
			return node.Run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
			defer cancel()
			f := newFixture(t, nil, cluster.Options{}, client.GenerateKey())
			weir, gateway := openBooks(t, f)
			must(t, gateway.Write(ctx, &client.Entry{ID: client.NewID()}))

			printed, out := io.Pipe()
			defer printed.Close()
			go func() { out.CloseWithError(work(ctx, f.cluster, weir, out)) }()
			lines := bufio.NewScanner(printed)
			wantLine := func(want string) {
				t.Helper()
				if !lines.Scan() || lines.Text() != want || ctx.Err() != nil {
					t.Fatalf("the worker printed %q, want %q: %v", lines.Text(), want, cmp.Or(ctx.Err(), lines.Err()))
				}
			}
			var all []int
			for i := range f.cluster.Size() {
				all = append(all, i)
			}
			wantLine("1")
			for range 2 {
				must(t, f.cluster.Pause(all...))
				wantLine("stopped")
				must(t, f.cluster.Resume(ctx, all...))
				wantLine("1")
			}
		})
	}
}
