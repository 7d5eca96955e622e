//go:build extras

package conformance

import (
	"cmp"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// backUp returns what restores the log as it is now.
func (f *fixture) backUp() (restore func()) {
	dir := filepath.Join(f.TempDir(), "backup")
	weir := func(args ...string) {
		if out, err := exec.Command(clustertest.Binary(f.T), f.cluster.KeepingRights(args...)...).CombinedOutput(); err != nil {
			f.Fatalf("%v: %s", err, out)
		}
	}
	weir("backup", dir, "--profile", f.cluster.ProfilePath())
	return func() {
		must(f.T, f.cluster.Wipe(0))
		weir("restore", dir, "--config", f.cluster.ConfigPath(0))
		must(f.T, f.cluster.Restart(0))
		must(f.T, f.cluster.WaitReady(f.Context()))
	}
}

func crowdThroughRecoveries(f *fixture) {
	last := func() uint64 { return f.open(request{}).want(none, request{Op: opRead, Limit: 1}).Last }
	awaitWrites := func() {
		before := last()
		f.await("the crowd has written more", func() bool {
			status, err := f.cluster.Status(f.Context(), 0)
			return err == nil && status.LastPosition > before+500
		})
	}
	s := f.open(request{Epoch: 1})
	s.want(none, request{Op: opCrowd, Background: true, DeadlineMS: 5 * patience.Milliseconds()})
	for _, save := range []func() func(){f.backUp, f.saveLog, f.backUp, f.saveLog} {
		awaitWrites()
		goBack := save()
		awaitWrites()
		goBack()
	}
	awaitWrites()
	s.want(none, request{Op: opDisperse})
	got := s.want(none, request{Op: opJoin})

	var log []api.ID
	for _, record := range f.wantLog(got.Entries) {
		log = append(log, record.ID)
	}
	if len(got.Views) != crowdReaders {
		f.Fatalf("there are %d views", len(got.Views))
	}
	for i, view := range got.Views {
		if !slices.Equal(view, log) {
			f.Errorf("the %d records of reader %d are not the log's %d", len(view), i, len(log))
		}
	}
}

const crowdWriters, crowdReaders = 6, 4

// crowd is the Go client's opCrowd. clients/typescript/test/crowd.ts has the same.
type crowd struct {
	*goDriver

	// These stand for the gateway's disk.
	mu                sync.Mutex
	epoch             uint64
	committed, unsent []*client.Entry
}

func (c *crowd) run(ctx context.Context, answer *response) error {
	var (
		writers errgroup.Group
		readers sync.WaitGroup
	)
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	for i := range crowdWriters {
		writers.Go(func() error { return c.write(ctx, []int{1, 1, 300}[i%3]) })
	}
	views := make([]view, crowdReaders)
	for i := range views {
		readers.Go(func() { views[i].read(reading, c.client, i%2 == 0) })
	}
	err := writers.Wait()
	for i := range views {
		for err == nil && ctx.Err() == nil && !views[i].holds(c.committed) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	stopReading()
	if readers.Wait(); err != nil {
		return err
	}
	for _, e := range c.committed {
		answer.Entries = append(answer.Entries, entry{ID: e.ID, Payload: e.Payload, InDoubt: e.InDoubt, Result: e.Result})
	}
	for i := range views {
		answer.Views = append(answer.Views, views[i].ids)
	}
	return nil
}

func (c *crowd) write(ctx context.Context, size int) error {
	for ; ; time.Sleep(20 * time.Millisecond) {
		c.mu.Lock()
		batch := c.unsent
		c.unsent = nil
		c.mu.Unlock()
		for len(batch) < size && !c.dispersing.Load() {
			batch = append(batch, &client.Entry{Payload: []byte("pay")})
		}
		if len(batch) == 0 {
			return nil
		}
		if err := c.store(ctx, batch, c.gateway.Write(ctx, batch...)); err != nil {
			return err
		}
	}
}

// store takes the end of a call.
func (c *crowd) store(ctx context.Context, batch []*client.Entry, failure error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	risen, recovered := errors.AsType[*client.EpochError](failure)
	switch {
	case failure != nil && !recovered:
		return failure
	case failure == nil && slices.ContainsFunc(batch, func(e *client.Entry) bool { return e.Epoch != batch[0].Epoch }):
		return errors.New("a call succeeded with entries of two epochs")
	case failure == nil && batch[0].Epoch == c.epoch:
		c.committed = append(c.committed, batch...)
		return nil
	case recovered && risen.Known == c.epoch:
		kept, err := keptThrough(ctx, c.client, c.epoch)
		if err != nil {
			return err
		}
		c.committed = slices.DeleteFunc(c.committed, func(e *client.Entry) bool {
			if e.Result.Position > kept {
				c.unsent = append(c.unsent, e)
			}
			return e.Result.Position > kept
		})
		c.epoch = risen.Now
		c.client.AcceptEpoch(risen.Now)
	}
	c.unsent = append(c.unsent, batch...)
	return nil
}

// keptThrough waits out an outage.
func keptThrough(ctx context.Context, c *client.Client, epoch uint64) (uint64, error) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		if kept, err := c.KeptThrough(ctx, epoch); err == nil || ctx.Err() != nil {
			return kept, err
		}
	}
}

// view is one reader's disk.
type view struct {
	mu     sync.Mutex // for those who only look
	cursor api.Cursor
	ids    []api.ID
}

// holds reports whether the reader has reached the last of the entries.
func (v *view) holds(committed []*client.Entry) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	last := slices.MaxFunc(committed, func(a, b *client.Entry) int { return cmp.Compare(a.Result.Position, b.Result.Position) })
	return uint64(len(v.ids)) >= last.Result.Position && v.ids[last.Result.Position-1] == last.ID
}

func (v *view) set(cursor api.Cursor, ids []api.ID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.cursor, v.ids = cursor, ids
}

// read goes on until ctx ends.
func (v *view) read(ctx context.Context, c *client.Client, tails bool) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		query := client.Query{Cursor: v.cursor}
		pages := c.Follow(ctx, query)
		if !tails {
			pages = func(yield func(api.Page, error) bool) { yield(c.Read(ctx, query)) }
		}
		for page, err := range pages {
			if changed, ok := errors.AsType[*client.EpochError](err); ok {
				v.set(changed.Resume, v.ids[:changed.Resume.Position])
			}
			for _, record := range page.Records {
				v.set(record.Cursor, append(v.ids, record.ID))
			}
		}
	}
}
