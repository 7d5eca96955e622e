package outbox

import (
	"context"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	tendEvery = 250 * time.Millisecond
	// The folder is listed at every fourth turn, and a chunk is scrubbed at every twentieth.
	listTurns  = 4
	scrubTurns = 20
)

// tend looks after the folder: its free space, its notice, and files that go missing or bad.
func (o *Outbox) tend(ctx context.Context) {
	var scrubbed uint32  // the chunks below it have had their turn
	var retried rowKey   // and likewise the payloads that could not be read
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
				pause.Wake(o.sender.reportDue)
			}
		}
		revived := false
		err := o.store.do(func(t *tx) {
			for _, n := range []*notice{t.store.notice, t.store.overtaken, t.store.reversed} {
				if n.stands() {
					t.fail(n.read())
				}
			}
			if turn%scrubTurns == 0 {
				scrubbed = t.scrubNext(scrubbed)
				retried, revived = t.retryUnread(retried)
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
			o.sender.revive()
		}
	}
}

// scrubNext scrubs the first chunk from a number on, and returns where to go on.
func (t *tx) scrubNext(from uint32) uint32 {
	for _, b := range t.chunks.list {
		if b.Number >= from {
			t.scrub(b.Number)
			return b.Number + 1
		}
	}
	return 0
}

func (t *tx) scrubSuspects() {
	some := t.store.unscrubbed[:min(len(t.store.unscrubbed), stepChunks)]
	t.store.unscrubbed = t.store.unscrubbed[len(some):]
	for _, number := range some {
		t.scrub(number)
	}
}
