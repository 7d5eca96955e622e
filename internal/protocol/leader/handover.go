package leader

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/rank"
)

const (
	handoverDrain = 150 * time.Millisecond
	handoverPause = 2 * time.Second // after one that failed
	// namedCatchUp is how much longer a successor that an operator chose may take to store the
	// whole log. It counts as current while a second behind, and Raft waits only one timeout.
	namedCatchUp = 2 * time.Second
	// catchUpSteps covers what flow control lets wait at a successor's link and disk.
	catchUpSteps = 4
)

// handover is a leader's way out. Credit stops first, so that what is in flight
// gets its receipts instead of being left unknown.
type handover struct {
	to       uint64 // zero while there is none
	began    time.Time
	askedAt  time.Time
	notUntil time.Time
	// Until waitUntil, Raft is asked again if the successor lacked entries when it was last asked.
	waitUntil time.Time
	lagged    bool
	// step is how long the successor takes to be sent something, store it and answer.
	step time.Duration
}

func (h *handover) active() bool { return h.to != 0 }

// asked outlasts Raft's own patience. One more entry would cost a slow successor its election.
func (h *handover) asked() bool { return !h.askedAt.IsZero() }

// watch begins a handover that is due, and takes the next step of one under way.
func (l *Leader) watch(v *View) {
	h := &l.handover
	if !h.active() && !v.Now.Before(h.notUntil) {
		if to, by, why := l.review.dueHandover(v); to != nil {
			l.handOver(v, to, why)
			if by == rank.Fitness || by == rank.Quickness {
				l.options.Rest(v.Now, by == rank.Quickness)
			}
		}
	}
	switch {
	case !h.active():
	case h.lagged && v.Now.Before(h.waitUntil):
		l.askToTransfer(v)
	case h.asked():
		if v.Now.Sub(h.askedAt) > 2*(v.Timeout+h.step) { // Raft has given up by now, and the successor would have stored its term and campaigned
			*h = handover{notUntil: v.Now.Add(handoverPause)}
		}
	case v.Drained && v.Now.After(h.began) || v.Now.Sub(h.began) > handoverDrain+2*v.RoundTrip:
		l.askToTransfer(v)
	}
}

// askToTransfer may be repeated, since Raft ignores it while that transfer is under way.
func (l *Leader) askToTransfer(v *View) {
	h := &l.handover
	h.askedAt, h.lagged = v.Now, v.voters(func(p *Peer) bool { return p.RaftId == h.to && p.Match < v.Last }) > 0
	l.options.Raft.TransferTo(h.to)
}

func (l *Leader) handOver(v *View, to *Peer, why string) {
	now, step := v.Now, to.RoundTrip+to.syncDelay()
	l.handover = handover{to: to.RaftId, began: now, step: step, waitUntil: now.Add(catchUpSteps * step)}
	l.options.Log.Info("handing over", "to", to.Name, "why", why)
}
