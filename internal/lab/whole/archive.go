package whole

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/storage/bucket"
)

const (
	archiveLocation = "s3://simulated/weir"
	bucketDelay     = 20 * time.Millisecond
)

var errBucketDown = errors.New("the bucket is down")

// archiving gives every log an archive. So no record is ever out of a reader's reach, however much is trimmed.
func archiving(w *world) feature {
	c := w.cluster
	set := &api.SetArchive{Location: archiveLocation, NoEncryption: true}
	if c.archiveKey != nil {
		set.Recipients, set.NoEncryption = []string{c.archiveKey.Recipient().String()}, false
	}
	w.command(api.Command{SetArchive: set})
	return feature{faults: []act{{"an outage of the bucket", func(d *dice) {
		w.tell("the bucket is down")
		c.bucket.outages.Add(1)
		w.hold(d)
		c.bucket.outages.Add(-1)
		w.tell("the bucket is back")
	}}}}
}

// checkServed fails an answer which says that records are gone.
func (w *world) checkServed(to string, err error) {
	if client.HasReason(err, api.Trimmed) {
		w.failf("%s was told that records are gone, which the archive holds: %v", to, err)
	}
}

type memoryBucket struct {
	outages atomic.Int64

	mu      sync.Mutex
	objects map[string][]byte
}

// opener is for one process, or with nil, for the operator.
func (b *memoryBucket) opener(p *process) bucket.Opener {
	return func(string) (bucket.Bucket, error) { return bucketClient{b, p}, nil }
}

type bucketClient struct {
	*memoryBucket
	p *process
}

// request may fail after it has taken effect.
func (b bucketClient) request(ctx context.Context, do func() error) error {
	travel := func() error {
		if !pause.For(ctx, bucketDelay) {
			return ctx.Err()
		} else if b.p != nil && (!b.p.alive() || b.outages.Load() > 0) {
			return errBucketDown
		}
		return nil
	}
	if err := travel(); err != nil {
		return err
	}
	b.mu.Lock()
	err := do()
	b.mu.Unlock()
	if lost := travel(); lost != nil {
		return lost
	}
	return err
}

func (b bucketClient) Put(ctx context.Context, name string, data []byte) error {
	return b.request(ctx, func() error {
		if b.objects == nil {
			b.objects = map[string][]byte{}
		}
		b.objects[name] = slices.Clone(data)
		return nil
	})
}

func (b bucketClient) Get(ctx context.Context, name string, w io.Writer) error {
	var data []byte
	err := b.request(ctx, func() error {
		var found bool
		if data, found = b.objects[name]; !found {
			return bucket.ErrNotFound
		}
		return nil
	})
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

func (b bucketClient) First(ctx context.Context, folder string, limit int) (names []string, err error) {
	prefix := strings.TrimSuffix(folder, "/") + "/"
	err = b.request(ctx, func() error {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(name string) bool { return prefix != "/" && !strings.HasPrefix(name, prefix) })
		return nil
	})
	return names[:min(limit, len(names))], err
}
