package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"syscall"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Delivery is the work of a worker that prints its records. One counts only once it is safe: in a file when that
// has been synced, and in a pipe when the reader has come back for more.
type Delivery struct {
	printer *RecordPrinter
	// running ends with the command.
	running  context.Context
	done     func(context.Context, api.Record)
	sync     func() error
	portions Portions
	receipts receipts
	// allTaken says that the reader has taken the last portion.
	allTaken bool
}

// NewDelivery takes the command's context, and client.Done.
func NewDelivery(running context.Context, printer *RecordPrinter, done func(context.Context, api.Record)) *Delivery {
	d := &Delivery{printer: printer, running: running, done: done, sync: func() error { return nil }}
	if out := printer.output; out != nil && out.regular {
		d.sync = out.sync
	} else if out != nil {
		d.receipts.hasReader = out.hasReader
		d.portions = Portions{Printer: printer, AwaitRead: d.awaitRead, Done: func(ctx context.Context, r api.Record) {
			d.receipts.taken(r.Position, func() { done(ctx, r) })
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
	if d.portions.Printer == nil {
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
