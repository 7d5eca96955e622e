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
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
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
// copy of its folder in memory, and leaves in the real one only what the cut spares.
type doomed struct {
	Dir, Listen, Token, KeyFile string
	Endpoints                   []string
	Ordered                     bool
	Seed                        uint64
}

func (d *doomed) run() error {
	disk, store := &cuttable{MemFS: vfs.NewCrashableMem()}, filepath.Join(d.Dir, "store")
	key, err := client.LoadKey(d.KeyFile)
	if err := errors.Join(err, disk.MkdirAll(store, 0o700), syncAll(disk, store)); err != nil {
		return err
	}
	if _, err := vfs.Clone(vfs.Default, disk, store, store, vfs.CloneSync); err != nil {
		return err
	}
	failed := make(chan error, 2)
	go func() { failed <- d.serve(disk, key) }()
	go func() { _, err := io.Copy(io.Discard, os.Stdin); failed <- err }()
	if err := <-failed; err != nil {
		return err
	}

	// Half of the cuts spare no unsynced byte, and the others spare some blocks at random.
	random := rand.New(rand.NewPCG(d.Seed, 0))
	disk.cut.Store(true)
	disk.nested.Lock()
	spared := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * random.IntN(100), RNG: random})
	if err := os.RemoveAll(store); err != nil {
		return err
	}
	_, err = vfs.Clone(spared, vfs.Default, store, store)
	return err
}

func (d *doomed) serve(disk vfs.FS, key client.Key) error {
	cfg := outbox.Config{Dir: d.Dir, Key: key, Cluster: client.Config{Endpoints: d.Endpoints}, Ordered: d.Ordered, CheckEvery: time.Second}
	box, err := outbox.Open(cfg.On(disk))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", d.Listen)
	if err != nil {
		return err
	}
	return errors.Join(outboxhttp.Serve(context.Background(), listener, box, d.Token), box.Close())
}

// syncAll syncs a folder and all those above it.
func syncAll(disk vfs.FS, path string) error {
	folder, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	if err := errors.Join(folder.Sync(), folder.Close()); err != nil || path == "/" {
		return err
	}
	return syncAll(disk, filepath.Dir(path))
}

// cuttable is a disk whose syncs take time, and never return once its power is cut.
type cuttable struct {
	*vfs.MemFS
	cut atomic.Bool
	// nested keeps CrashClone apart from the calls that take MemFS's read lock twice, or they would deadlock.
	nested sync.Mutex
}

func (c *cuttable) Lock(name string) (io.Closer, error) {
	c.nested.Lock()
	defer c.nested.Unlock()
	return c.MemFS.Lock(name)
}

func (c *cuttable) Link(old, name string) error {
	c.nested.Lock()
	defer c.nested.Unlock()
	return c.MemFS.Link(old, name)
}

func (c *cuttable) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.wrap(c.MemFS.Create(name, category))
}

func (c *cuttable) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.nested.Lock()
	defer c.nested.Unlock()
	return c.wrap(c.MemFS.ReuseForWrite(old, name, category))
}

func (c *cuttable) OpenDir(name string) (vfs.File, error) { return c.wrap(c.MemFS.OpenDir(name)) }

func (c *cuttable) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return cuttableFile{file, c}, nil
}

type cuttableFile struct {
	vfs.File
	disk *cuttable
}

func (f cuttableFile) SyncData() error { return f.Sync() }

func (f cuttableFile) Sync() error {
	time.Sleep(3 * time.Millisecond) // so that a cut usually finds bytes unsynced
	err := f.File.Sync()
	if f.disk.cut.Load() {
		select {}
	}
	return err
}
