//go:build extras

package operations

import (
	"cmp"
	"crypto/rand"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

var location = flag.String("location", "", "the bucket for benchmarks, with NEW where a fresh prefix goes (default a temporary folder)")

// One reader follows four million trimmed records, which are four times what a validator keeps of the archive in memory.
func BenchmarkReadingHistory(b *testing.B) {
	const batches, each = 4000, 1000
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	secret, err := age.GenerateHybridIdentity()
	must(err)
	ctx, identity, key := b.Context(), filepath.Join(b.TempDir(), "key"), seededKey("shop", 1)
	must(os.WriteFile(identity, []byte(secret.String()), 0o600))
	c := clustertest.Start(b, cluster.Options{
		Validators: 1, Lab: true, GRPC: true, ArchiveIdentity: identity, MaxProcs: min(8, runtime.NumCPU()),
		Env: []string{"AWS_ACCESS_KEY_ID=" + s3Key, "AWS_SECRET_ACCESS_KEY=" + s3Secret},
	})
	must(c.AddGateways(ctx, []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
	vault := cmp.Or(strings.Replace(*location, "NEW", rand.Text(), 1), "file://"+b.TempDir())
	_, err = c.Admin(ctx, api.Command{SetArchive: &api.SetArchive{Location: vault, Recipients: []string{secret.Recipient().String()}}})
	must(err)
	connect := func(grpc bool) *client.Client {
		cfg := client.Config{LogID: c.LogID(), Token: c.Token(), Endpoints: c.URLs()}
		if grpc {
			cfg.Transports, err = grpctransport.DialPlain(c.GRPCAddrs(), c.Token())
			must(err)
		}
		opened, err := client.New(cfg)
		must(err)
		b.Cleanup(func() { must(opened.Close()) })
		return opened
	}
	g, err := connect(true).Gateway(key)
	must(err)
	var writers errgroup.Group
	writers.SetLimit(16)
	for range batches {
		writers.Go(func() error {
			entries := make([]*client.Entry, each)
			for i := range entries {
				entries[i] = &client.Entry{Payload: make([]byte, 160)}
				rand.Read(entries[i].Payload)
			}
			return g.Write(ctx, entries...)
		})
	}
	must(writers.Wait())
	for deadline := time.Now().Add(patience); ; time.Sleep(loadPause) {
		if _, err = c.Admin(ctx, api.Command{Trim: &api.Through{Position: batches * each}}); err == nil || time.Now().After(deadline) {
			break
		}
	}
	must(err)
	for _, way := range []string{"gRPC", "HTTP"} {
		reader := connect(way == "gRPC")
		b.Run(way, func(b *testing.B) {
			read := 0
			for b.Loop() {
				for page, err := range reader.Follow(ctx, client.Query{From: 1}) {
					if read += len(page.Records); err != nil {
						b.Fatal(err)
					} else if page.Cursor.Position == batches*each {
						break
					}
				}
			}
			b.ReportMetric(float64(read)/b.Elapsed().Seconds(), "read/s")
		})
	}
}
