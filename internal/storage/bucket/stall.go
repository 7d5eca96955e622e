package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// ErrStalled reports a request that has stopped moving.
var ErrStalled = errors.New("the location has not answered")

// GetWhileMoving is Get for a caller with less patience than the bucket's own.
func GetWhileMoving(ctx context.Context, b Bucket, name string, w io.Writer, limit time.Duration) (err error) {
	ctx, moving := newWatch(ctx, limit)
	defer moving.end(&err)
	return b.Get(ctx, name, io.MultiWriter(moving, w))
}

// A watch gives a request up once it has stopped moving, however long it has taken so far.
type watch struct {
	timer  *time.Timer
	limit  time.Duration
	cancel context.CancelCauseFunc
	cause  func() error
}

func newWatch(ctx context.Context, limit time.Duration) (context.Context, *watch) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(fmt.Errorf("%w for %s", ErrStalled, limit)) })
	return ctx, &watch{timer, limit, cancel, func() error { return context.Cause(ctx) }}
}

// Write notes that bytes have moved.
func (w *watch) Write(p []byte) (int, error) {
	w.timer.Reset(w.limit)
	return len(p), nil
}

// Read is Write, in the form in which minio-go reports an upload's progress.
func (w *watch) Read(p []byte) (int, error) { return w.Write(p) }

// end gives a request that was cut off the reason for that.
func (w *watch) end(err *error) {
	if w.timer.Stop(); errors.Is(*err, context.Canceled) && w.cause() != nil {
		*err = w.cause()
	}
	w.cancel(nil)
}
