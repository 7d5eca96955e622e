// Package outbox keeps a gateway's transfers on its own disk until they are in the
// log, and gets each there exactly once through crashes, refusals, outages and
// restores. The program that uses it gives each transfer a [Name], from which the ID
// follows. So it may repeat a transfer at any outbox of the gateway, even an empty one:
//
//	box, err := outbox.Open(outbox.Config{Dir: "outbox", Cluster: cluster, Key: key})
//	defer box.Close()
//
//	item := outbox.Item{Name: outbox.Name{Reference: "sale-1042", Created: sale.CreatedAt}, Payload: payload}
//	transfer, err := box.PutItem(item)   // now it is on this disk
//	transfer, err = box.Await(ctx, item) // now it is in the log
//
// A refusal is an *api.Error, whose reason [client.HasReason] tests. Package
// outboxhttp serves an Outbox to programs in other languages.
//
// A disk failure stops the Outbox, and its methods then return errors.
package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/storage/disk"
)

// What a Config that sets none gets.
const (
	DefaultMaxBytes   = 16 << 30
	DefaultKeep       = 7 * 24 * time.Hour
	DefaultCheckEvery = api.TurnLength
	// DefaultMaxAge is for a log that remembers IDs for ever, or does not say for how long.
	DefaultMaxAge = api.RememberIDs
)

// lastReportWait is how long Close tries to tell the cluster what still waits.
const lastReportWait = time.Second

// Config says where an outbox is, and what it writes to.
type Config struct {
	// Dir is a folder that Create has made. It belongs to one log once it has taken a transfer and
	// reached that log, and to one gateway once a transfer may have committed.
	Dir string
	// Init has Open make the folder if it holds no outbox, which spares a container a step of its own. It is off
	// because a disk that has failed to mount looks just like a new folder, and the transfers on it would wait
	// unnoticed. Turn it on where the volume is mounted for certain. See journal/ids-from-names.md.
	Init bool
	// Cluster needs no token. It needs a LogID unless the folder belongs to a log already. The outbox keeps the epoch itself.
	// Its MaxConnections is by default an eighth of the limit on open files.
	Cluster client.Config
	Key     client.Key
	// Unordered lets later transfers pass one that is too large for a proxy. Otherwise
	// they wait, so that all commit in the order in which they were accepted.
	Unordered bool

	// MaxBytes limits all that the outbox holds: payloads, and about 200 bytes for
	// each reference. Past it, Put refuses.
	MaxBytes int64
	// Keep is how long a payload stays after its commit, so that it can be sent again
	// after a restore. It stays longer if the log has a backup that does not hold it yet.
	Keep time.Duration
	// MaxAge is how long after its creation a new transfer is still taken. It is by default,
	// and at most, for as long as the log remembers IDs.
	MaxAge time.Duration
	// CheckEvery is how often the outbox asks whether the log has been restored, which
	// an idle one would not otherwise hear, and then drops the payloads older than Keep. It asks at least
	// as often as the log demands, and no other outbox depends on the setting.
	CheckEvery time.Duration
	// Log is slog.Default() if nil.
	Log *slog.Logger

	// Tests shrink the store's files, break its disk and set its clock.
	clock func() time.Time
	sizes sizes
	wrap  func(disk.FS) disk.FS
}

// complete checks the configuration, and fills in the defaults.
func (c *Config) complete() error {
	if c.Dir == "" || c.MaxBytes < 0 || c.Keep < 0 || c.MaxAge < 0 || c.CheckEvery < 0 {
		return errors.New("the outbox's configuration has no folder, or has a negative limit")
	}
	c.MaxBytes, c.Keep = cmp.Or(c.MaxBytes, DefaultMaxBytes), cmp.Or(c.Keep, DefaultKeep)
	c.CheckEvery, c.Log = cmp.Or(c.CheckEvery, DefaultCheckEvery), cmp.Or(c.Log, slog.Default())
	c.sizes = cmp.Or(c.sizes, defaultSizes)
	if c.clock == nil {
		c.clock = time.Now
	}
	// In a stall each request takes a connection, which must not leave the store without files.
	room, err := limits.ShareDescriptors()
	c.Cluster.MaxConnections = cmp.Or(c.Cluster.MaxConnections, room.Outbound())
	return err
}

// Outbox is an open folder, and the goroutines that empty it. It is safe for
// concurrent use.
type Outbox struct {
	cfg      Config
	folder   *folder
	store    *store
	sender   *sender
	watchers watchers
	diskFree atomic.Uint64
	// lookups keeps callers' questions from taking every connection to the cluster.
	lookups *semaphore.Weighted

	stop    context.CancelFunc
	running sync.WaitGroup
	close   func() error
}

// Open locks the folder and starts to send what is waiting there. It does not need
// the cluster to be up. It fails on a folder that holds no outbox. The caller must Close the outbox.
func Open(cfg Config) (*Outbox, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	if cfg.Init {
		if err := create(cfg); err != nil && !errors.Is(err, ErrExists) {
			return nil, err
		}
	}
	o := &Outbox{cfg: cfg, lookups: semaphore.NewWeighted(lookupsAtOnce)}
	if err := o.open(); err != nil {
		return nil, fmt.Errorf("outbox %s: %w", cfg.Dir, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	o.stop = stop
	o.running.Go(func() { o.sender.run(ctx) })
	o.running.Go(func() { o.sender.watchLog(ctx) })
	o.running.Go(func() { o.sender.keepSources(ctx) })
	o.running.Go(func() { o.sender.takeTurns(ctx) })
	o.running.Go(func() { o.tend(ctx) })
	o.close = sync.OnceValue(func() error {
		o.stop()
		ended := make(chan struct{})
		go func() { o.running.Wait(); close(ended) }()
		select {
		case <-ended:
			ctx, giveUp := context.WithTimeout(context.Background(), lastReportWait)
			defer giveUp()
			o.sender.reportLast(ctx)
			o.sender.saveSources()
		case <-o.store.stalled:
		}
		return cmp.Or(o.closeStore(), o.sender.sources.file.Close(), o.sender.client.Close())
	})
	return o, nil
}

func (o *Outbox) open() (err error) {
	if _, err := os.Stat(filepath.Join(o.cfg.Dir, storeName)); errors.Is(err, fs.ErrNotExist) {
		return errNoStore
	}
	if o.folder, err = openFolder(&o.cfg); err != nil {
		return err
	}
	if o.store, err = o.folder.open(&o.cfg, o.watchers.wake); err != nil {
		return errors.Join(err, o.folder.close())
	}
	if err = o.adopt(); err != nil {
		return errors.Join(err, o.closeStore())
	}
	o.measureDisk()
	return nil
}

// closeStore leaves the folder locked if a write to it may still be under way.
func (o *Outbox) closeStore() error {
	err := o.store.close()
	if errors.Is(err, errStalled) {
		return err
	}
	return cmp.Or(err, o.folder.close())
}

// Format keeps the key's secret out of anything that prints an Outbox.
func (o *Outbox) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "outbox %q", o.cfg.Dir) }

// Close stops sending and unlocks the folder. It returns the error with which the
// store failed, if it did. Nothing is lost if a program ends without it.
func (o *Outbox) Close() error { return o.close() }

// Done is closed when the outbox has been closed, or its store has failed.
func (o *Outbox) Done() <-chan struct{} { return o.store.done }
