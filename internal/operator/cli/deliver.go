package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// Delivery is the work of a worker that prints its records. One counts only once it is safe: in a file when that
// has been synced, and in a pipe when the reader has come back for more.
type Delivery struct {
	printer *RecordPrinter
	// running ends when nothing more is to be printed.
	running context.Context
	// stopping is set by AwaitFirst, and endPage is that of the present Apply.
	stopping atomic.Bool
	endPage  func()
	done     func(context.Context, api.Record)
	sync     func() error
	portions Portions
	receipts receipts
	// allTaken says that the reader has taken the last portion.
	allTaken bool
}

// NewDelivery takes a context that ends the printing, and client.Done.
func NewDelivery(running context.Context, printer *RecordPrinter, done func(context.Context, api.Record)) *Delivery {
	d := &Delivery{printer: printer, running: running, done: done, sync: func() error { return nil }}
	if out := printer.output; out != nil && out.regular {
		d.sync = out.sync
	} else if out != nil {
		d.receipts.hasReader, d.receipts.atWork = out.hasReader, watchReaders(out.file)
		d.portions = Portions{Printer: printer, AwaitRead: d.awaitRead, Done: func(ctx context.Context, r api.Record) {
			d.receipts.taken(d.portions.taken, func() { done(ctx, r) })
			d.endPageIfStopped()
		}}
	}
	return d
}

// Apply is a client.Worker's.
func (d *Delivery) Apply(ctx context.Context, _ api.Lease, page api.Page) error {
	// Each record counts by itself, so a signal need not wait for the page.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(d.running, stop)()
	d.endPage = stop
	if d.endPageIfStopped(); d.portions.Printer == nil {
		return d.store(ctx, page.Records)
	}
	err := d.pipe(ctx, page)
	if cmp.Or(ctx.Err(), d.running.Err()) != nil { // the worker is about to save for the last time
		if d.allTaken && errors.Is(err, context.Cause(ctx)) { // it ended between two portions
			d.receipts.drained(nil)
		}
		d.Settle()
	}
	return err
}

// endPageIfStopped keeps a quick reader from getting more portions in the moment before running ends.
func (d *Delivery) endPageIfStopped() {
	if d.stopping.Load() && !d.receipts.holdsFirst() {
		d.endPage()
	}
}

// AwaitFirst begins a stop. It returns once the reader is through with the first record that it has taken,
// or has left, and calls slow if that takes long. Otherwise a job with a time limit would never get past a slow record.
func (d *Delivery) AwaitFirst(ctx context.Context, slow func()) {
	d.stopping.Store(true)
	defer time.AfterFunc(lastReadTime+lookAgainAfter, slow).Stop()
	for d.receipts.holdsFirst() && pause.For(ctx, stopPollEvery) {
	}
}

// Settle gives a pipe's reader the time that its last read needs in order to count. Call it before the worker stops.
func (d *Delivery) Settle() { d.receipts.settle() }

func (d *Delivery) store(ctx context.Context, records []api.Record) (err error) {
	printed := 0
	for ; printed < len(records); printed++ {
		if err = context.Cause(ctx); err != nil {
			break
		} else if err = d.printer.Print(&records[printed]); err != nil {
			break
		}
	}
	if printed == 0 {
		return err
	} else if unsafe := cmp.Or(d.printer.Flush(), d.sync()); unsafe != nil {
		return unsafe
	}
	d.done(ctx, records[printed-1])
	return err
}

func (d *Delivery) pipe(ctx context.Context, page api.Page) error {
	if len(page.Records) > 0 {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		d.receipts.offer()
	}
	if err := d.portions.Deliver(ctx, page.Records); err != nil {
		return err
	}
	end := api.Record{Position: page.Cursor.Position}
	if d.receipts.drained(func() { d.done(ctx, end) }) {
		return nil
	} else if !d.receipts.hasReader() { // it may have died of those very records
		return &fs.PathError{Op: "write", Path: d.printer.output.file.Name(), Err: syscall.EPIPE}
	}
	return client.ErrPending
}

func (d *Delivery) awaitRead(ctx context.Context, unread func(int)) error {
	err := AwaitRead(ctx, d.printer.output.file, unread)
	if err != nil && errors.Is(context.Cause(ctx), client.ErrFenced) {
		// The reader gets what was printed all the same, so a mere outage need not repeat it.
		err = AwaitRead(d.running, d.printer.output.file, unread)
	}
	d.allTaken = err == nil
	return err
}
