package fakelog

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

// deadline never changes, and the clock never goes back.
type deadline struct {
	length time.Duration
	// exemptThrough is the time of the last restore.
	exemptThrough time.Time
	// asked has the first word on each millisecond, which is true if that exempted it.
	asked map[int64]bool
}

// SetDeadline gives the gateway one.
func (l *Log) SetDeadline(length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.length, l.asked = length, map[int64]bool{}
}

func (l *Log) fate(id api.ID) api.Fate {
	created, dated := api.IDTime(id)
	if l.length == 0 || !dated || time.Since(created) <= l.length {
		return api.FateOpen
	} else if _, err := l.Lookup(context.Background(), Key.Gateway, id, 0); err == nil {
		return api.FateHeld
	} else if !created.After(l.exemptThrough) || l.asked[created.UnixMilli()] {
		return api.FateExempt
	}
	return api.FateExpired
}

func (l *Log) expire(request *api.CheckIn, result *api.CheckInResult) {
	if result.FatesIn = l.info.Epoch; l.length != 0 {
		result.Time = api.Time{Time: time.Now()}
		result.Deadline = api.Deadline{MS: uint32(l.length.Milliseconds()), OverdueBefore: api.Time{Time: time.Now().Add(-l.length)}}
	}
	for _, id := range request.Expire {
		created, _ := api.IDTime(id)
		if _, known := l.asked[created.UnixMilli()]; !known && l.length != 0 && (request.Exempt || l.fate(id) == api.FateExpired) {
			l.asked[created.UnixMilli()] = request.Exempt
		}
		result.Fates = append(result.Fates, l.fate(id))
	}
}
