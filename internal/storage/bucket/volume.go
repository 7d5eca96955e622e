package bucket

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// volumeStall is how long a folder may take over a listing, or over each part of a read.
	volumeStall = 30 * time.Second
	// mostHung bounds the threads that wait for one folder with no caller.
	mostHung = 64
	// manyFiles take too long to sync one by one, since uploads wait meanwhile.
	manyFiles = 2048
)

var errHung = errors.New("the folder has yet to answer earlier requests, so its volume seems to hang")

// hung counts the calls that were given up and have not returned, by folder.
var hung = struct {
	sync.Mutex
	in map[string]int
}{in: map[string]int{}}

func countHung(path string, change int) int {
	hung.Lock()
	defer hung.Unlock()
	if hung.in[path] += change; hung.in[path] == 0 {
		delete(hung.in, path)
	}
	return hung.in[path]
}

// volume is a directory that may hang, as a network volume does without its server. Nothing interrupts such a call, so it is left behind.
type volume struct{ directory }

func leaveIfHung[T any](ctx context.Context, path string, call func() (T, error)) (none T, err error) {
	if countHung(path, 0) >= mostHung {
		return none, errHung
	}
	var result T
	var failure error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, failure = call()
	}()
	select {
	case <-done:
		return result, failure
	case <-ctx.Done():
		countHung(path, 1)
		go func() { <-done; countHung(path, -1) }()
		return none, ctx.Err()
	}
}

func (v volume) do(ctx context.Context, call func() error) error {
	_, err := leaveIfHung(ctx, v.path, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// store runs a call that syncs, for as long as that keeps calling synced. One sync shows no progress, so each gets long.
func (v volume) store(ctx context.Context, call func(ctx context.Context, synced func()) error) (err error) {
	ctx, moving := newWatch(ctx, requestStall)
	defer moving.end(&err)
	return v.do(ctx, func() error { return call(ctx, func() { _, _ = moving.Write(nil) }) })
}

func (v volume) Put(ctx context.Context, name string, data []byte) error {
	return v.store(ctx, func(ctx context.Context, _ func()) error { return v.directory.Put(ctx, name, data) })
}

func (v volume) Get(ctx context.Context, name string, w io.Writer) (err error) {
	ctx, moving := newWatch(ctx, volumeStall)
	defer moving.end(&err)
	from, to := io.Pipe() // so that a call which was left behind cannot reach w
	defer from.Close()
	go func() { to.CloseWithError(v.do(ctx, func() error { return v.directory.Get(ctx, name, to) })) }()
	_, err = io.Copy(io.MultiWriter(moving, w), from)
	return err
}

func (v volume) First(ctx context.Context, folder string, limit int) (names []string, err error) {
	ctx, moving := newWatch(ctx, volumeStall)
	defer moving.end(&err)
	return leaveIfHung(ctx, v.path, func() ([]string, error) { return v.directory.First(ctx, folder, limit) })
}

// Sync may be given up in one long sync of a whole file system. That goes on, and leaves less for the next.
func (v volume) Sync(ctx context.Context) error {
	return v.store(ctx, func(ctx context.Context, synced func()) error {
		if names, err := v.directory.First(ctx, ".", manyFiles); err != nil || len(names) == manyFiles {
			return disk.SyncVolume(v.path, synced)
		}
		return disk.SyncEach(v.path, synced)
	})
}
