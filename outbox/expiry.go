package outbox

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/weirlog/weir/api"
)

// expiry drops the payloads that no restore will call for: those that are older than
// Config.Keep, and that the log's backup holds if it has one.
type expiry struct {
	*sender
	// through is how far payloads of this epoch may go, by the cluster's last answer.
	// That lasts for days, so the cluster is seldom asked.
	epoch, through uint64
	warned         bool
}

// run is for an epoch that the cluster has just confirmed.
func (e *expiry) run(ctx context.Context, epoch uint64) {
	if e.epoch != epoch {
		e.epoch, e.through = epoch, 0
	}
	newest, blocked := e.drop(ctx)
	if !blocked {
		return
	}
	record, err := e.gateway.Lookup(ctx, newest.ID)
	switch horizon, forgotten := horizonIn(err); {
	case forgotten: // the log trims nothing that its backup lacks
		e.through = horizon
	case err == nil && record.BackedUp != nil:
		e.through = *record.BackedUp
	case err == nil:
		e.through = newest.Position // a backup that begins later will hold these
	default:
		return
	}
	if _, blocked = e.drop(ctx); blocked && !e.warned {
		e.cfg.Log.Warn("the log's backup is behind, so old payloads are kept until it holds them", "backed_up", e.through)
	}
	e.warned = blocked
}

// drop reports whether an old payload lies past e.through, and if so the newest commit.
func (e *expiry) drop(ctx context.Context) (newest row, blocked bool) {
	// A store that fails says so through Done.
	err := e.store.repeat(func(t *tx) (more bool) {
		if t.Epoch != e.epoch {
			return false
		}
		before, seen := t.now.Add(-e.cfg.Keep), 0
		for position, id := range t.scan(positions, positionBytes(t.ExpireFrom)) {
			if seen++; seen > stepRows {
				return ctx.Err() == nil
			}
			if r := t.row(api.ID(id)); r.payloadBytes > 0 {
				if !r.CommittedAt.Before(before) {
					break
				}
				if blocked = r.Position > e.through; blocked {
					newest = t.newestCommit()
					break
				}
				next := r
				next.payloadBytes = 0
				t.replace(r, next)
			}
			t.ExpireFrom = binary.BigEndian.Uint64(position) + 1
		}
		return false
	})
	return newest, blocked && err == nil
}

func (t *tx) newestCommit() (newest row) {
	t.walk(positions, nil, func(cursor *pebble.Iterator) {
		if cursor.Last() {
			newest = t.row(api.ID(cursor.Value()))
		}
	})
	return newest
}
