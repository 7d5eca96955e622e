package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/weirlog/weir/internal/network/wire"
)

// Faults is what a lab does to one validator's links. The zero value does nothing.
type Faults struct {
	// Delay holds back each outgoing message. PeerDelays replaces it for some peers.
	Delay      time.Duration
	PeerDelays map[string]time.Duration
	// Messages to the peers in Mute, or on the Bulk lane to those in MuteBulk,
	// are lost in silence.
	Mute, MuteBulk []string
	// BytesPerSecond caps all the links together, each way.
	BytesPerSecond float64
}

type faults struct {
	Faults
	in, out *rate.Limiter // nil with no cap
}

func (f *faults) mutes(peer string, lane wire.Lane) bool {
	return slices.Contains(f.Mute, peer) || lane == wire.Bulk && slices.Contains(f.MuteBulk, peer)
}

// due is when a message that is sent now may leave, or zero for at once.
func (f *faults) due(peer string) time.Time {
	delay, ok := f.PeerDelays[peer]
	if !ok {
		delay = f.Delay
	}
	if delay <= 0 {
		return time.Time{}
	}
	return time.Now().Add(delay)
}

// SetFaults is for labs, and keeps the map and the lists. A link that lost a
// message closes when its fault ends, so that no receiver ever sees a gap.
func (t *Transport[M]) SetFaults(set Faults) {
	f := &faults{Faults: set, in: newCap(set.BytesPerSecond), out: newCap(set.BytesPerSecond)}
	t.faults.Store(f)
	t.mu.RLock()
	defer t.mu.RUnlock()
	for name, p := range t.peers {
		l := p.serving.Load()
		for lane := range wire.Lanes {
			if l != nil && !f.mutes(name, lane) && l.lanes[lane].lost.Load() {
				l.close(errLost)
			}
		}
	}
}

const (
	// capTurn is how long one connection has a capped network before the next,
	// so that a heartbeat does not wait for a whole batch.
	capTurn = 2 * time.Millisecond
	// capBurstTurns makes up for sleeps that end late.
	capBurstTurns = 4
	packetBytes   = 1500
)

func newCap(bytesPerSecond float64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return nil
	}
	turnBytes := min(max(bytesPerSecond*capTurn.Seconds(), packetBytes), socketBytes)
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(turnBytes)*capBurstTurns)
}

// cappedConn is a socket under whatever cap the faults have at the moment.
type cappedConn struct {
	Conn
	faults *atomic.Pointer[faults]
}

func (c cappedConn) Read(p []byte) (int, error) {
	limiter := c.faults.Load().in
	if limiter == nil {
		return c.Conn.Read(p)
	}
	n, err := c.Conn.Read(oneTurn(p, limiter))
	time.Sleep(limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (c cappedConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		part := p[written:]
		if limiter := c.faults.Load().out; limiter != nil {
			part = oneTurn(part, limiter)
			time.Sleep(limiter.ReserveN(time.Now(), len(part)).Delay())
		}
		var n int
		n, err = c.Conn.Write(part)
		written += n
	}
	return written, err
}

func oneTurn(p []byte, limiter *rate.Limiter) []byte {
	return p[:min(len(p), limiter.Burst()/capBurstTurns)]
}
