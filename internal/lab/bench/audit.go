package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
)

const (
	// stragglerWait is for what is wanted but promised by nobody.
	stragglerWait = 5 * time.Second

	// The last read goes in stretches, spread over the validators. A short log
	// is read from several or all of them, up to rereadBudget records in all.
	rereadStretch = 64 * check.ChunkRecords
	rereadBudget  = 8 << 20
	// Of a long log, that many of the newest are read, and about so many more at even intervals.
	rereadOlder = 24 << 20
)

// audit waits for the cluster to come to rest, and makes the checks that need that.
func (r *run) audit(ctx context.Context, faults *faults) {
	if ctx.Err() != nil {
		return
	}
	r.say("The load has ended. Checking the log.")
	await(ctx, stragglerWait, r.questions.answered)
	// A fault with no end stays for the drain, unless it prevents it.
	await(ctx, stragglerWait, r.monitor.drained)
	faults.finish()
	healed := time.Now()
	if !await(ctx, patience, r.monitor.drained) {
		if r.Remote != nil && r.monitor.accepting() {
			r.note("others kept writing, so the backlog was never seen at zero")
		} else {
			r.violations.Add(check.NotDrained, "the backlog had not reached zero %v after the load and the faults ended", patience)
		}
	}
	await(ctx, patience, func() bool { return r.monitor.allCurrent(healed) })

	retained, whole := r.readToEnd(ctx)
	r.readers.own.finish(ctx)
	r.readers.stop()
	if whole {
		r.log.Finish()
		r.reread(ctx, retained)
	} else {
		r.questions.ledger.Finish(func(uint64) bool { return true }) // for the stray records among those that were read
	}
}

// readToEnd returns where the log starts, and whether the readers have seen all that it holds.
func (r *run) readToEnd(ctx context.Context) (first uint64, whole bool) {
	seen := r.log.Next() - 1
	first, last, err := r.site.validators.positions(ctx)
	if err != nil {
		r.violations.Add(check.Unreadable, "%v", err)
		return 0, false
	}
	if last < seen {
		r.violations.Add(check.LostWrite, "readers saw the log reach %d, and now it ends at %d", seen, last)
		return 0, false
	}
	r.questions.ledger.Retained(first)
	r.readers.expect(last)
	if !awaitProgress(ctx, r.log.Next, func() bool { return r.log.Next() > last }) {
		r.violations.Add(check.Unreadable, "the log ends at %d, but no reader gets past %d", last, r.log.Next()-1)
		return 0, false
	}
	await(ctx, stragglerWait, func() bool { return r.readers.reached(last) })
	return first, true
}

// awaitProgress waits for done for as long as a count keeps changing.
func awaitProgress[N comparable](ctx context.Context, count func() N, done func() bool) bool {
	for {
		before := count()
		if await(ctx, patience/2, done) {
			return true
		}
		if ctx.Err() != nil || count() == before {
			return false
		}
	}
}

// reread reads the log once more, to catch what was lost or changed after a
// reader saw it.
func (r *run) reread(ctx context.Context, retained uint64) {
	first, last := max(r.readers.first, retained), r.log.Next()-1
	if last < first || r.readsOnlyIDs() {
		return
	}
	newest := last - min(last-first, rereadBudget)
	every := (newest-first)/rereadOlder + 1
	if every > 1 {
		r.note("before position %d, the last read took one stretch of the log in %d", newest, every)
	}
	validators := len(r.site.validators.all())
	copies := max(rereadBudget/int(last-first+1), 1)
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	var records, finished atomic.Int64
	for turn := range validators {
		workers.Go(func() {
			defer finished.Add(1)
			for stretch := first / rereadStretch; stretch <= last/rereadStretch && ctx.Err() == nil; stretch++ {
				number := stretch
				if stretch < newest/rereadStretch {
					if number /= every; (stretch+uint64(r.site.part.Index))%every != 0 {
						continue
					}
				}
				if (int(number)+turn)%validators >= copies {
					continue
				}
				count, through := int64(0), min(last, (stretch+1)*rereadStretch-1)
				checker := r.log.Reader("the last read", max(first, stretch*rereadStretch))
				r.readers.read(ctx, r.readers.oneValidator, checker, turn, through, func(records []api.Record) { count += int64(len(records)) })
				// To ask for each trimmed stretch in turn would look like no progress.
				stretch = max(stretch+1, checker.Next()/rereadStretch) - 1
				checker.Flush()
				records.Add(count)
			}
		})
	}
	if !awaitProgress(ctx, records.Load, func() bool { return int(finished.Load()) == validators }) {
		r.violations.Add(check.Unreadable, "no validator would give all of %d to %d a second time", first, last)
	}
	cancel()
	workers.Wait()
	r.result.Counts.RereadRecords = records.Load()
}
