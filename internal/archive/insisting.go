package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// mostRemainsBytes bounds what a salvage remembers of objects with bad sectors. It reads any others again.
const mostRemainsBytes = 512 << 20

// An archive's object is missing only if it still is after each of these pauses.
var pausesForMissing = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond}

// Insisting returns the archive for a salvage, which must not give records up for one wrong answer of a store.
// It goes over the log several times, so it remembers the failures that are slow to find.
func (a *Archive) Insisting() *Archive {
	careful, b := *a, &insisting{Bucket: a.Bucket}
	if !a.isBackup() {
		b.pauses = pausesForMissing
	}
	careful.store = store{b}
	return &careful
}

type insisting struct {
	bucket.Bucket
	pauses       []time.Duration
	failed       sync.Map // of remains, by name
	remainsBytes atomic.Int64
}

// remains are what a failed read gave.
type remains struct {
	data []byte
	err  error
}

func (b *insisting) Get(ctx context.Context, name string, w io.Writer) error {
	known, _ := b.failed.Load(name)
	if left, ok := known.(remains); ok {
		if _, err := w.Write(left.data); err != nil {
			return err
		}
		return left.err
	}
	var data bytes.Buffer
	w = io.MultiWriter(w, &data)
	err := b.Bucket.Get(ctx, name, w)
	for _, length := range b.pauses {
		if !errors.Is(err, bucket.ErrNotFound) {
			break
		} else if !pause.For(ctx, length) {
			return ctx.Err()
		}
		err = b.Bucket.Get(ctx, name, w)
	}
	if errors.Is(err, bucket.ErrNotFound) || disk.IsUnreadable(err) && b.remainsBytes.Add(int64(data.Len())) <= mostRemainsBytes {
		b.failed.Store(name, remains{bytes.Clone(data.Bytes()), err})
	}
	return err
}
