package endpoint

import (
	"context"
	"io"
	"time"
)

// ProgressBytes is how much of an answer earns more time, so that a trickle does not.
const ProgressBytes = 4 << 10

// LargeWrite is the size from which a lone write may get more time, since it cannot be split to suit the line.
const LargeWrite = 32 << 10

type patienceKey struct{}

// WithPatience is a timeout that starts again whenever more of an answer has arrived,
// since a page has the same size however thin the line is. When it ends, the context's
// cause is context.DeadlineExceeded.
func WithPatience(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	renew := func() {
		timer.Reset(timeout)
		Renew(ctx)
	}
	return WithProgress(ctx, renew), func() {
		timer.Stop()
		cancel(nil)
	}
}

// WithProgress has renew called whenever more of an answer under ctx has arrived.
func WithProgress(ctx context.Context, renew func()) context.Context {
	return context.WithValue(ctx, patienceKey{}, renew)
}

// Renew starts the patience of ctx again, if it has any.
func Renew(ctx context.Context) {
	if renew, ok := ctx.Value(patienceKey{}).(func()); ok {
		renew()
	}
}

// watched makes an answer's body renew the patience of ctx, if that has any.
func watched(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	if renew, ok := ctx.Value(patienceKey{}).(func()); ok {
		return &watchedBody{ReadCloser: body, renew: renew}
	}
	return body
}

type watchedBody struct {
	io.ReadCloser
	renew func()
	since int
}

func (b *watchedBody) Read(p []byte) (int, error) {
	// A chunked body fills all of p if it can, however long that takes.
	n, err := b.ReadCloser.Read(p[:min(len(p), 4*ProgressBytes)])
	if b.since += n; b.since >= ProgressBytes {
		b.since = 0
		b.renew()
	}
	return n, err
}
