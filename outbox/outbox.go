// Package outbox keeps a gateway's transfers on its own disk until they are in the
// log, and gets each there exactly once through crashes, refusals, outages and
// restores. [Create] makes its folder, once. The program that uses it names each
// transfer by a reference of its own:
//
//	box, err := outbox.Open(outbox.Config{Dir: "outbox", Cluster: cluster, Key: key})
//	defer box.Close()
//
//	transfer, err := box.Put("sale-1042", payload) // now it is safe
//	transfer, err = box.Wait(ctx, "sale-1042")     // now it is in the log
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

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/storage/disk"
)

// What a Config that sets none gets.
const (
	DefaultMaxBytes   = 16 << 30
	DefaultKeep       = 7 * 24 * time.Hour
	DefaultCheckEvery = 30 * time.Second
)

// Config says where an outbox is, and what it writes to.
type Config struct {
	// Dir is a folder that Create has made. It belongs to one log once it has taken a transfer and
	// reached that log, and to one gateway once a transfer may have committed.
	Dir string
	// Cluster needs no token. The outbox keeps the log's ID and epoch itself.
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
	// CheckEvery is how often the outbox asks whether the log has been restored, which
	// an idle one would not otherwise hear, and then drops the payloads older than Keep.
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
	if c.Dir == "" || c.MaxBytes < 0 || c.Keep < 0 || c.CheckEvery < 0 {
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
	o := &Outbox{cfg: cfg}
	if err := o.open(); err != nil {
		return nil, fmt.Errorf("outbox %s: %w", cfg.Dir, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	o.stop = stop
	o.running.Go(func() { o.sender.run(ctx) })
	o.running.Go(func() { o.sender.watchLog(ctx) })
	o.running.Go(func() { o.tend(ctx) })
	o.close = sync.OnceValue(func() error {
		o.stop()
		ended := make(chan struct{})
		go func() { o.running.Wait(); close(ended) }()
		select {
		case <-ended:
			if held := o.store.summary(); held.Waiting+held.Lost > 0 { // so that the next start doubts them less
				o.sender.checkInBriefly(context.Background())
			}
			_ = o.store.do((*tx).raiseFloor) // closing the store says if it has failed
		case <-o.store.stalled:
		}
		return cmp.Or(o.closeStore(), o.sender.client.Close())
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
		return errors.Join(err, o.folder.watched.Close())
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
	return cmp.Or(err, o.folder.watched.Close())
}

// Format keeps the key's secret out of anything that prints an Outbox.
func (o *Outbox) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "outbox %q", o.cfg.Dir) }

// Close stops sending and unlocks the folder. It returns the error with which the
// store failed, if it did. Nothing is lost if a program ends without it.
func (o *Outbox) Close() error { return o.close() }

// Done is closed when the outbox has been closed, or its store has failed.
func (o *Outbox) Done() <-chan struct{} { return o.store.done }

// Put returns once the transfer is on disk. Repeating it is harmless, and returns
// the transfer's present state. Another payload under the same reference is an
// api.Conflict.
func (o *Outbox) Put(reference string, payload []byte) (Transfer, error) {
	if err := cmp.Or(checkReference(reference), checkPayload(payload)); err != nil {
		return Transfer{}, err
	}
	given := row{Transfer: Transfer{Reference: reference, State: Waiting}, digest: digestOf(payload), payloadBytes: len(payload)}
	revived := false
	transfer, err := o.ask(func(t *tx) (row, error) {
		old, found := t.find(reference)
		next := given
		switch {
		case !found:
			if err := o.admit(t, &next); err != nil {
				return row{}, err
			}
		case old.digest != given.digest && !old.barred():
			return old, api.Errorf(api.Conflict, "reference %q already has another payload", reference)
		case old.State == Cancelled: // so that a late copy of the first request cannot revive it
			return old, api.Errorf(WasCancelled, "reference %q was cancelled; a new transfer needs a new reference", reference)
		case old.State == Lost:
			if err := o.checkRoom(&t.summary, int64(len(payload))); err != nil {
				return old, err
			}
			next.ID, next.renewed, next.AcceptedAt, next.exposure, revived = old.ID, old.renewed, old.AcceptedAt, old.exposure, true
			next.withdrawn, next.firstLeft = old.withdrawn, old.firstLeft
		default:
			return old, nil
		}
		t.keep(&next, payload)
		t.replace(old, next)
		return next, nil
	})
	if err == nil && revived {
		o.sender.revived.Store(true)
	}
	pause.Wake(o.sender.news)
	return transfer, err
}

// admit gives a new row its ID and its date, if the outbox can take it.
func (o *Outbox) admit(t *tx, r *row) error {
	r.ID, r.AcceptedAt = t.nextID(), t.now
	return cmp.Or(o.store.notices.refusal(), o.checkRoom(&t.summary, r.size()))
}

// Get returns a transfer's present state, or api.NotFound.
func (o *Outbox) Get(reference string) (Transfer, error) {
	get := func() (Transfer, error) { return o.askOf(reference, func(_ *tx, r row) (row, error) { return r, nil }) }
	early := o.sender.firstAsking.Err() == nil
	transfer, err := get()
	if early && client.HasReason(err, Forgot) {
		<-o.sender.firstAsking.Done()
		return get()
	}
	return transfer, err
}

// Wait is Get, once the transfer has stopped waiting. If ctx ends first, it returns
// the waiting transfer and no error.
func (o *Outbox) Wait(ctx context.Context, reference string) (Transfer, error) {
	for {
		settled, forget := o.watchers.watch(reference)
		transfer, err := o.Get(reference)
		if err != nil || transfer.State != Waiting || ctx.Err() != nil {
			forget()
			return transfer, err
		}
		select {
		case <-settled:
		case <-ctx.Done():
		case <-o.Done():
		}
		forget()
	}
}

// ask runs a step that answers with one transfer, or with a refusal.
func (o *Outbox) ask(run func(*tx) (row, error)) (Transfer, error) {
	var (
		answer  row
		refusal error
	)
	if err := o.store.do(func(t *tx) { answer, refusal = run(t) }); err != nil {
		return Transfer{}, err
	}
	return answer.transfer(), refusal
}

// askOf is ask about a reference that must exist.
func (o *Outbox) askOf(reference string, run func(*tx, row) (row, error)) (Transfer, error) {
	if err := checkReference(reference); err != nil {
		return Transfer{}, err
	}
	return o.ask(func(t *tx) (row, error) {
		if r, found := t.find(reference); found && !r.barred() {
			return run(t, r)
		} else if err := t.unsure(); err != nil && !found {
			return row{}, err
		}
		return row{}, cmp.Or[error](o.store.notices.refusal(), api.Errorf(api.NotFound, "the outbox has no reference %q", reference))
	})
}
