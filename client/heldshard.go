package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// finishTime lets a page finish and count once its caller has cancelled, as one that stops its own worker must.
	finishTime = time.Second
	saveEvery  = time.Second
	// A save that has no answer when the next is due is sent again, so often that the last copy still finds its lease.
	copyEvery, mostCopies = 400 * time.Millisecond, 8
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
	// spell is Apply's context. The timer ends it once no save has been answered for a lease's time,
	// since a worker that is cut off never hears of its successor. The next answer begins another.
	spell   context.Context
	silence *time.Timer
	// working is every spell's parent.
	working context.Context
}

// work returns why it has ended.
func (c *Client) work(caller context.Context, w *Worker, lease api.Lease, claimed time.Time) error {
	ctx, end := context.WithCancelCause(caller)
	working, stopWork := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopWork(nil)
	context.AfterFunc(ctx, func() {
		if caller.Err() != nil {
			pause.For(working, finishTime)
		}
		stopWork(context.Cause(ctx))
	})
	h := &heldShard{client: c, worker: w, lease: lease, working: working}
	h.renew(claimed)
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
	h.silence.Stop()

	parting, cancel := context.WithTimeout(context.WithoutCancel(caller), releaseWait)
	defer cancel()
	_, _ = h.save(parting, true) // without it, the lease runs out and a few records come again
	return context.Cause(ctx)
}

// renew takes the answer to a claim or a save that was begun at a time.
func (h *heldShard) renew(began time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.renewed = began; h.silence != nil && h.silence.Stop() {
		h.silence.Reset(api.LeaseTime)
		return
	}
	spell, end := context.WithCancelCause(h.working)
	h.spell, h.silence = spell, time.AfterFunc(api.LeaseTime, func() { end(ErrFenced) })
}

func (h *heldShard) current() (lease api.Lease, spell context.Context, valid bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lease, h.spell, time.Since(h.renewed) < api.LeaseTime
}

// awaitValid has a worker that was paused or cut off hear that the shard is still its own.
func (h *heldShard) awaitValid(ctx context.Context) (api.Lease, context.Context, error) {
	lease, spell, valid := h.current()
	for !valid && pause.For(ctx, saveEvery/10) {
		lease, spell, valid = h.current()
	}
	return lease, spell, context.Cause(ctx)
}

func (h *heldShard) keepSaving(ctx context.Context) error {
	for began := time.Now(); pause.For(ctx, saveEvery-time.Since(began)); {
		began = time.Now()
		if sent, err := h.save(ctx, false); err == nil {
			h.renew(sent)
		} else if permanent(err) {
			return fencedByEpoch(err)
		}
	}
	return context.Cause(ctx)
}

// save sends further copies while none is answered, since a proxy may hold one at a hung validator for longer than a lease.
// It returns when the one that was answered was begun.
func (h *heldShard) save(ctx context.Context, release bool) (time.Time, error) {
	type answer struct {
		began time.Time
		err   error
	}
	var copies sync.WaitGroup
	defer copies.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, next := make(chan answer, mostCopies), time.After(0)
	for sent, failed := 0, 0; ; {
		select {
		case <-next:
			began := time.Now()
			lease, _, _ := h.current()
			save := lease.Save(lease.Cursor)
			save.Release = release
			copies.Go(func() { answers <- answer{began, h.client.Save(ctx, save)} })
			if sent++; sent == 1 {
				next = time.After(saveEvery)
			} else if sent < mostCopies {
				next = time.After(copyEvery)
			}
		case a := <-answers:
			if failed++; a.err == nil || permanent(a.err) || failed == sent {
				return a.began, a.err
			}
		}
	}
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
// But the first call gets one record, and each full one doubles that, so that a worker with little time still finishes some.
func (h *heldShard) apply(ctx context.Context, pages <-chan api.Page) error {
	most := 1
	for page := range pages {
		for waiting := len(pages); waiting > 0 && len(page.Records) < api.MaxPageRecords; waiting-- {
			earlier := page.Records
			page = <-pages
			page.Records = append(earlier, page.Records...)
		}
		for ; len(page.Records) > most; most *= 2 {
			part, last := page, page.Records[most-1].Position
			part.Records, part.Next, part.Cursor = page.Records[:most:most], last+1, page.Cursor.At(last)
			page.Records = page.Records[most:]
			if err := h.call(ctx, part); err != nil {
				return err
			}
		}
		if err := h.call(ctx, page); err != nil {
			return err
		}
	}
	return nil
}

// call gives the worker one page.
func (h *heldShard) call(ctx context.Context, page api.Page) error {
	lease, spell, err := h.awaitValid(ctx)
	if err != nil {
		return err
	}
	reached := func(position uint64) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.lease.Cursor.Position <= position && position <= page.Cursor.Position {
			h.lease.Cursor = page.Cursor.At(position)
		}
	}
	err = h.worker.Apply(context.WithValue(spell, doneKey{}, reached), lease, page)
	if spell.Err() != nil { // told to stop, it may have left records out
		// After a mere outage the cursor can still be saved, so that only this page comes again.
		_, _, err = h.awaitValid(ctx)
		return cmp.Or(err, error(ErrFenced))
	}
	if err == nil {
		reached(page.Cursor.Position)
	} else if errors.Is(err, ErrPending) {
		return nil
	}
	return err
}
