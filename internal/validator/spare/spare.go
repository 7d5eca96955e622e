// Package spare rations the disk among questions: lookups, resends of old writes, replays, backups
// and the archive. It counts only bytes that came from the drive, so what memory answers is free.
// While the links are full too, it also counts the old records that are sent, and Link paces replays.
package spare

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// In a rush, questions may read one byte for every rushPart that the log takes, and leastRate a second in any case.
	rushPart, leastRate = 32, 32 << 10
	// After it their rate doubles each second, so a load that only just fits is not tipped over at once.
	doublesIn, freeAfter = time.Second, 10 * time.Second
	// While syncs are quick they get quickGain times as much, which fits in what flow control leaves of a capped
	// disk. After freeAfter of that, the disk is not what limits the rush, and the rate doubles as it does after one.
	quickGain = 2.5
	// They may save up for savedSeconds. A debt lasts owedSeconds at most, since a peer's catch-up adds to it too.
	savedSeconds, owedSeconds = 0.25, 2
	// After a read from the drive, no lookup begins for spacing, and for coldFor only mostLookups run at once. Each
	// waits behind the log's syncs, and payments need some of the same workers. A replay waits that long for another's turn to end.
	coldFor, spacing = 250 * time.Millisecond, 5 * time.Millisecond
	mostLookups      = 3
	// The newest recentBytes of the log are taken to be in memory, and never wait.
	recentBytes = 512 << 20
	// Lookups keep their half for so long after one was last asked for.
	triesLast = time.Second

	measureEvery = time.Millisecond
)

// Usage is a validator's, since it started.
type Usage struct {
	// Rush is true while writes are refused for lack of capacity.
	Rush bool
	// LinksFull is true while messages to the other validators queue.
	LinksFull bool
	// QuickFor is how long the log's syncs have shown that the disk has room.
	QuickFor time.Duration
	// The log has taken so many Records and Bytes, and its last position is Last.
	Records, Bytes, Last uint64
	// RushRecords is how many of them came since the Rush began.
	RushRecords uint64
}

// Disk is the ration. Any goroutine may use it, and a nil one allows everything.
type Disk struct {
	usage     func() Usage
	coldBytes func() int64
	// turn is held by the first of those who wait.
	turn chan struct{}

	mu                              sync.Mutex
	balance, mostSaved              float64
	logRate, peakRate               float64
	written                         uint64
	read, sent                      int64
	measuredAt, rushedAt, allowedAt time.Time
	coldAt, replayedAt              time.Time
	lookups                         int  // under way
	replaying                       bool // a turn of Wait is under way
	ample                           bool // nothing needs rationing
	// lead is how much more has been read after the turns of Try than after those of Wait.
	lead      float64
	triedLast bool
	triedAt   time.Time
}

// NewDisk takes a count of the bytes that the process has read from its drive.
func NewDisk(usage func() Usage, coldBytes func() int64) *Disk {
	return &Disk{usage: usage, coldBytes: coldBytes, turn: make(chan struct{}, 1), measuredAt: time.Now(), read: coldBytes(), ample: true}
}

// Try reports whether a lookup may read the log or the index at a position now.
// Unless done is nil, the lookup has a turn for any position until it calls that.
func (d *Disk) Try(position uint64) (done func(), ok bool) {
	if d.isRecent(position) {
		return nil, true
	}
	if !d.take(true) {
		return nil, false
	}
	began := time.Now()
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.lookups, d.allowedAt = d.lookups-1, time.Now(); d.allowedAt.Sub(began) >= spacing && d.coldAt.After(began) {
			d.coldAt = d.allowedAt // so that one worker does not take turn after turn
		}
	}, true
}

// Wait is Try for a reader that can wait until ctx ends. The two kinds get equal bytes, if both want them.
func (d *Disk) Wait(ctx context.Context, position uint64) bool {
	if d.isRecent(position) {
		return true
	}
	select {
	case <-ctx.Done():
		return false
	case d.turn <- struct{}{}:
	}
	defer func() { <-d.turn }()
	for !d.take(false) {
		if !pause.For(ctx, spacing) {
			return false
		}
	}
	return true
}

// Sent ends a turn of Wait, with the size of an answer that begins at a position.
func (d *Disk) Sent(position uint64, bytes int) {
	if d.isRecent(position) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.replayedAt, d.replaying = time.Now(), false; d.usage().LinksFull {
		d.sent += int64(bytes)
	}
}

func (d *Disk) isRecent(position uint64) bool {
	if d == nil {
		return true
	}
	u := d.usage()
	behind := u.Last + 1 - min(position, u.Last+1)
	return behind <= u.Records && behind*(u.Bytes/max(u.Records, 1)) <= recentBytes
}

func (d *Disk) take(trying bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.measure(now); d.ample {
		d.allow(now, trying)
		return true
	}
	ahead, busy := d.lead < 0 && now.Sub(d.triedAt) < triesLast, d.replaying && now.Sub(d.replayedAt) < spacing
	if trying {
		d.triedAt, ahead, busy = now, d.lead > 0 && len(d.turn) > 0, d.lookups >= mostLookups || now.Sub(d.coldAt) < spacing
	}
	// The kind that is ahead takes only what the other leaves to pile up.
	if busy || d.balance <= 0 || ahead && d.balance < d.mostSaved/2 {
		return false
	}
	d.allow(now, trying)
	return true
}

func (d *Disk) allow(now time.Time, trying bool) {
	if d.allowedAt, d.triedLast = now, trying; trying {
		d.lookups++
	} else {
		d.replayedAt, d.replaying = now, true
	}
}

func doubled(after time.Duration) float64 {
	return math.Exp2(min(max(after, 0), freeAfter).Seconds() / doublesIn.Seconds())
}

func (d *Disk) measure(now time.Time) {
	seconds := now.Sub(d.measuredAt).Seconds()
	if seconds < measureEvery.Seconds() {
		return
	}
	u, read := d.usage(), d.coldBytes()+d.sent
	var cold float64
	if d.lookups > 0 || !d.measuredAt.After(d.allowedAt) || d.measuredAt.Sub(d.replayedAt) < coldFor { // or else only upkeep or a peer can have read
		cold = float64(read - d.read)
	}
	d.logRate += (float64(u.Bytes-d.written)/seconds - d.logRate) * min(seconds, 1)
	if d.measuredAt, d.written, d.read = now, u.Bytes, read; u.Rush {
		d.rushedAt = now
	}
	if cold > 0 {
		d.coldAt = now
	}
	calm := min(now.Sub(d.rushedAt), freeAfter)
	gain := doubled(calm)
	if u.QuickFor > 0 && !u.LinksFull {
		gain = max(gain, quickGain*doubled(u.QuickFor-freeAfter))
	}
	rate := max(d.logRate/rushPart, leastRate) * gain
	if d.peakRate = max(d.logRate, d.peakRate*math.Exp(-seconds/freeAfter.Seconds())); !u.Rush {
		rate += (d.peakRate - d.logRate) / 2 // of what writes have given up
	}
	mostOwed := rate * owedSeconds
	d.mostSaved = rate * savedSeconds
	d.balance = min(max(d.balance+rate*seconds-cold, -mostOwed), d.mostSaved)
	if d.ample = calm == freeAfter || d.balance > 0 && now.Sub(d.coldAt) > coldFor; !d.triedLast {
		cold = -cold
	}
	d.lead = min(max(d.lead+cold, -mostOwed), mostOwed)
}
