package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint/partway"
)

const (
	saveEvery = time.Second
	// releaseWait is how long a worker that leaves tries to spare the next one the rest of its lease.
	releaseWait = 2 * time.Second
	// pagesAhead is how many pages are read while one is applied.
	pagesAhead = 16
)

// heldShard is a worker's time with one lease.
type heldShard struct {
	client *Client
	worker *Worker

	mu sync.Mutex
	// lease has the cursor of the last page, or part of one, that was applied.
	lease api.Lease
	// renewed is when the last claim or save that succeeded was begun.
	renewed time.Time
}

// work returns why it has ended.
func (c *Client) work(caller context.Context, w *Worker, lease api.Lease, claimed time.Time) error {
	h := &heldShard{client: c, worker: w, lease: lease, renewed: claimed}
	ctx, end := context.WithCancelCause(caller)
	pages := make(chan api.Page, pagesAhead)
	var helpers sync.WaitGroup
	var readErr error
	helpers.Go(func() { end(h.keepSaving(ctx)) })
	helpers.Go(func() {
		defer close(pages)
		readErr = h.read(ctx, lease, pages)
	})
	err := h.apply(ctx, pages)
	if err == nil {
		err = readErr
	}
	end(err)
	helpers.Wait()

	last := h.lease.Save(h.lease.Cursor)
	last.Release = true
	parting, cancel := context.WithTimeout(context.WithoutCancel(caller), releaseWait)
	defer cancel()
	_ = c.Save(parting, last) // without it, the lease runs out and a few records come again
	return context.Cause(ctx)
}

func (h *heldShard) current() (lease api.Lease, valid bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lease, time.Since(h.renewed) < api.LeaseTime
}

func (h *heldShard) keepSaving(ctx context.Context) error {
	for began := time.Now(); pause.For(ctx, saveEvery-time.Since(began)); {
		began = time.Now()
		lease, _ := h.current()
		if err := h.client.Save(ctx, lease.Save(lease.Cursor)); err == nil {
			h.mu.Lock()
			h.renewed = began
			h.mu.Unlock()
		} else if permanent(err) {
			return fencedByEpoch(err)
		}
	}
	return context.Cause(ctx)
}

// fencedByEpoch leaves it to the next claim to say what a new epoch means for the worker.
func fencedByEpoch(err error) error {
	if errors.As(err, new(*EpochError)) {
		return ErrFenced
	}
	return err
}

// read always ends with an error.
func (h *heldShard) read(ctx context.Context, lease api.Lease, pages chan<- api.Page) error {
	for page, err := range h.client.Follow(ctx, Query{Cursor: lease.Cursor, Filter: lease.Filter()}) {
		if err != nil {
			return fencedByEpoch(err)
		} else if page.Cursor.Epoch != lease.Epoch {
			return ErrFenced
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return context.Cause(ctx)
}

// apply returns nil once the pages have ended. It joins those that wait, so that a slow store gets larger transactions.
func (h *heldShard) apply(ctx context.Context, pages <-chan api.Page) error {
	for page := range pages {
		for waiting := len(pages); waiting > 0 && len(page.Records) < api.MaxPageRecords; waiting-- {
			earlier := page.Records
			page = <-pages
			page.Records = append(earlier, page.Records...)
		}
		// A worker that was paused or cut off must hear that the shard is still its own.
		lease, valid := h.current()
		for !valid && pause.For(ctx, saveEvery/10) {
			lease, valid = h.current()
		}
		if err := context.Cause(ctx); err != nil {
			return err
		}
		reached := func(position uint64) {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.lease.Cursor = page.Cursor.At(position)
		}
		if err := h.worker.Apply(partway.With(ctx, reached), lease, page); err != nil {
			return err
		}
		reached(page.Cursor.Position)
	}
	return nil
}
