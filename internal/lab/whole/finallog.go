package whole

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// finalLog is the log once the faults have ended. It has all that was acknowledged before asOf.
type finalLog struct {
	api.Info
	asOf    time.Duration
	records []api.Record
	byWrite map[write]api.Record
}

// holds reports whether no recovery has undone a position of an epoch.
func (log *finalLog) holds(epoch, position uint64) bool {
	kept, _ := log.KeptSince(epoch)
	return position <= kept
}

func (log *finalLog) pick(wanted func(api.Record) bool) []api.Record {
	return slices.DeleteFunc(slices.Clone(log.records), func(r api.Record) bool { return !wanted(r) })
}

// readFinalLog reads it from the start, and from each member as far as that needs no archive.
func (w *world) readFinalLog() *finalLog {
	log := &finalLog{byWrite: map[write]api.Record{}}
	view := w.readOn(log)
	for _, h := range w.cluster.members() {
		// A trim may still take effect, so each attempt asks anew where the member's own log begins.
		w.insist("reading the log of "+h.name, func(ctx context.Context) error {
			status, err := w.cluster.only[h].Status(ctx)
			for page := (api.Page{Next: status.FirstPosition}); err == nil && page.Next <= view.Last; {
				page, err = w.cluster.only[h].Read(ctx, client.Query{From: page.Next, Epoch: view.Epoch})
				w.ledger.noteRecords(h.name+"'s last reader", page)
			}
			return err
		})
	}
	return log
}

// readOn adds what has committed since.
func (w *world) readOn(log *finalLog) client.View {
	log.asOf = w.now()
	view := w.cluster.confirm()
	if log.Info = view.Info; view.Last < uint64(len(log.records)) {
		w.failf("the log ends at %d, though %d records were read", view.Last, len(log.records))
	}
	for _, r := range w.readThrough(view, uint64(len(log.records))+1) {
		if first, twice := log.byWrite[write{r.Gateway, r.ID}]; twice {
			w.failf("%s/%s is in the log twice, at %d and %d", r.Gateway, r.ID, first.Position, r.Position)
		}
		log.records, log.byWrite[write{r.Gateway, r.ID}] = append(log.records, r), r
	}
	return view
}

func (w *world) readThrough(view client.View, from uint64) (records []api.Record) {
	for from <= view.Last {
		var page api.Page
		w.insist(fmt.Sprint("reading from ", from), func(ctx context.Context) (err error) {
			page, err = w.cluster.operator.Read(ctx, client.Query{From: from, Epoch: view.Epoch})
			w.checkServed("the last reader", err)
			return err
		})
		for _, r := range page.Records {
			if r.Position != from {
				w.failf("a read gave position %d in place of %d", r.Position, from)
			}
			records, from = append(records, r), from+1
		}
	}
	return records
}
