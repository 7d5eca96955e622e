//go:build extras

package outbox_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/mirror"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

// doomedVariable makes the test program run a doomed outbox, which it describes in JSON.
const doomedVariable = "WEIR_TEST_DOOMED_OUTBOX"

func TestMain(m *testing.M) {
	if text := os.Getenv(doomedVariable); text != "" {
		var d doomed
		if err := errors.Join(json.Unmarshal([]byte(text), &d), d.run()); err != nil {
			log.Fatal(err)
		}
		return
	}
	os.Exit(clustertest.Main(m))
}

// doomed is an outbox whose power is cut when its standard input ends. It works on a
// copy of its folder in memory, and leaves what the cut spares beside the real one,
// which it may be about to lock.
type doomed struct {
	Dir, Listen, Token, KeyFile string
	LogID                       api.LogID
	Endpoints                   []string
	Ordered                     bool
	Seed                        uint64
}

const spared = ".spared"

func (d *doomed) run() error {
	memory, path := memdisk.New(), filepath.Join(d.Dir, "store")
	key, err := client.LoadKey(d.KeyFile)
	if err := errors.Join(err, withFolder(path, func(folder disk.FS) error { return copyFiles(folder, memory) })); err != nil {
		return err
	}
	var power sync.RWMutex // nothing returns once it is cut
	cfg := around(outbox.Config{}.On(memory), func(name string, operation func() error) error {
		if name == "Sync" {
			time.Sleep(3 * time.Millisecond) // so that a cut usually finds bytes unsynced
		}
		power.RLock()
		defer power.RUnlock()
		return operation()
	})
	failed := make(chan error, 2)
	go func() { failed <- d.serve(cfg, key) }()
	go func() { _, err := io.Copy(io.Discard, os.Stdin); failed <- err }()
	if err := <-failed; err != nil {
		return err
	}
	power.Lock()
	memory.PowerLoss(rand.New(rand.NewPCG(d.Seed, 0)))
	return withFolder(path+spared, func(folder disk.FS) error { return copyFiles(memory, folder) })
}

func withFolder(path string, use func(disk.FS) error) error {
	folder, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(use(folder), folder.Close())
}

func copyFiles(from, to disk.FS) error {
	names, err := from.List()
	for _, name := range names {
		data, readErr := mirror.ReadOne(from, name)
		err = errors.Join(err, readErr, mirror.WriteOne(to, name, data))
	}
	return errors.Join(err, to.SyncDir())
}

func (d *doomed) serve(cfg outbox.Config, key client.Key) error {
	cfg.Dir, cfg.Key, cfg.Cluster.Endpoints, cfg.Unordered, cfg.CheckEvery = d.Dir, key, d.Endpoints, !d.Ordered, time.Second
	cfg.Cluster.LogID = d.LogID
	box, err := outbox.Open(cfg)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", d.Listen)
	if err != nil {
		return err
	}
	return errors.Join(outboxhttp.Serve(context.Background(), listener, box, d.Token), box.Close())
}
