package outbox

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

const (
	tendEvery = 250 * time.Millisecond
	// The folder is listed at every fourth turn, and a book is scrubbed at every twentieth.
	listTurns  = 4
	scrubTurns = 20
	// The floor of the IDs rises once a minute.
	floorTurns = 240
)

// tend looks after the folder: its free space, its notices, and files that go missing or bad.
func (o *Outbox) tend(ctx context.Context) {
	var scrubbed uint32  // the books below it have had their turn
	var retried api.ID   // and likewise the payloads that could not be read
	var compacted uint32 // and the journals that may be sparse
	var stuck int64      // as the log was last told
	for turn := 0; ctx.Err() == nil; turn++ {
		pause.For(ctx, tendEvery)
		o.measureDisk()
		if turn%listTurns == 0 {
			if err := o.folder.watched.Check(); err != nil {
				o.store.stop(err)
			}
			if now := o.sender.stuck(o.store.summary()); now != stuck {
				stuck = now
				pause.Wake(o.sender.stuckChanged)
			}
		}
		held, revived := o.store.notices.holdsSending(), false
		err := o.store.do(func(t *tx) {
			if len(t.store.notices.standing()) > 0 {
				t.fail(t.store.notices.read())
			}
			if turn%scrubTurns == 0 {
				scrubbed = t.scrubNext(scrubbed)
				retried, revived = t.retryUnread(retried)
			}
			if turn%floorTurns == floorTurns-1 {
				t.raiseFloor()
			}
			t.scrubSuspects()
		})
		if err == nil && o.store.crowded(o.cfg.MaxBytes) {
			compacted, err = o.store.compact(compacted, o.cfg.MaxBytes)
		}
		if err != nil {
			return
		}
		if revived {
			o.sender.revived.Store(true)
			pause.Wake(o.sender.news)
		}
		if held && !o.store.notices.holdsSending() {
			pause.Wake(o.sender.rewind)
		}
	}
}

// scrubNext scrubs the first book from a number on, and returns where to go on.
func (t *tx) scrubNext(from uint32) uint32 {
	for _, b := range t.shelf.books {
		if b.Number >= from {
			t.scrub(b.Number)
			return b.Number + 1
		}
	}
	return 0
}

func (t *tx) scrubSuspects() {
	some := t.store.unscrubbed[:min(len(t.store.unscrubbed), stepBooks)]
	t.store.unscrubbed = t.store.unscrubbed[len(some):]
	for _, number := range some {
		t.scrub(number)
	}
}
