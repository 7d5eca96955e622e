package fakelog

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

// deadline needs no floors, since it never changes and the clock never goes back.
type deadline struct {
	length time.Duration
	// exemptThrough is the time of the last restore.
	exemptThrough time.Time
}

// SetDeadline gives the gateway one.
func (l *Log) SetDeadline(length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.length = length
}

func (l *Log) fate(id api.ID) api.Fate {
	created, dated := api.IDTime(id)
	if l.length == 0 || !dated || time.Since(created) <= l.length {
		return api.FateOpen
	} else if _, err := l.Lookup(context.Background(), Key.Gateway, id, 0); err == nil {
		return api.FateHeld
	} else if !created.After(l.exemptThrough) {
		return api.FateExempt
	}
	return api.FateExpired
}

func (l *Log) expire(ids []api.ID, result *api.CheckInResult) {
	if l.length == 0 {
		return
	}
	result.Time, result.FatesIn = api.Time{Time: time.Now()}, l.info.Epoch
	result.Deadline = api.Deadline{MS: uint32(l.length.Milliseconds()), OverdueBefore: api.Time{Time: time.Now().Add(-l.length)}}
	for _, id := range ids {
		result.Fates = append(result.Fates, l.fate(id))
	}
}
