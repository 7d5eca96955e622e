package leader

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/rank"
)

const (
	handoverDrain = 150 * time.Millisecond
	// drainGrace is how much longer it waits for writes that it knows of. They may be behind any slow disk, link or host.
	drainGrace    = time.Second
	handoverPause = 2 * time.Second // after one that failed
	// namedCatchUp is how much longer a successor that an operator chose may take to store the
	// whole log. It counts as current while a second behind, and Raft waits only one timeout.
	namedCatchUp = 2 * time.Second
	// catchUpSteps covers what flow control lets wait at a successor's link and disk.
	catchUpSteps = 4
)

// handover is a leader's way out. The ingresses first hold their writes back for the successor,
// so that what is in flight gets its receipts instead of being left unknown.
type handover struct {
	to       uint64 // zero while there is none
	name     string
	began    time.Time
	askedAt  time.Time
	notUntil time.Time
	// Until waitUntil, Raft is asked again if the successor lacked entries when it was last asked.
	waitUntil time.Time
	lagged    bool
	// step is how long the successor takes to be sent something, store it and answer.
	step time.Duration
	// pressed is set if the leader has a fault, and so gives no grace.
	pressed bool
	// applied was first seen at appliedAt.
	applied   uint64
	appliedAt time.Time
}

// drainOver gives no grace once commits have stood still for longer than a majority's disks explain.
func (h *handover) drainOver(v *View) bool {
	if v.Applied != h.applied {
		h.applied, h.appliedAt = v.Applied, v.Now
	}
	limit := handoverDrain + 2*v.RoundTrip
	stuck := min(v.CommitsStalled, v.Now.Sub(h.appliedAt)) > limit+2*(v.RoundTrip+v.MedianSyncDelay)
	if v.Unsettled && !h.pressed && !stuck {
		limit += drainGrace
	}
	return v.Drained && v.Now.After(h.began) || v.Now.Sub(h.began) > limit
}

func (h *handover) active() bool { return h.to != 0 }

// successorFailed spares writes the wait for one that has gone, restarted or stalled. Unless pressed, it lets a stall pass.
func (h *handover) successorFailed(v *View) bool {
	p := v.peer(h.name)
	return p == nil || !p.CanLead || h.pressed && p.Unfit
}

// asked outlasts Raft's own patience. One more entry would cost a slow successor its election.
func (h *handover) asked() bool { return !h.askedAt.IsZero() }

// watch begins a handover that is due, and takes the next step of one under way.
func (l *Leader) watch(v *View) {
	h := &l.handover
	if h.active() && h.successorFailed(v) {
		*h = handover{}
	}
	if !h.active() && !v.Now.Before(h.notUntil) {
		if to, by, why := l.review.dueHandover(v); to != nil {
			l.handOver(v, to, why)
			if by == rank.Fitness || by == rank.Quickness {
				l.options.Meter.Rest(v.Now, by == rank.Quickness)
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
	case h.drainOver(v):
		l.askToTransfer(v)
	}
}

// justDrained reports whether the next step is due, since the disks stand idle from then on.
func (l *Leader) justDrained() bool {
	return l.handover.active() && !l.handover.asked() && l.sequencer != nil && l.sequencer.Drained()
}

// askToTransfer may be repeated, since Raft ignores it while that transfer is under way.
func (l *Leader) askToTransfer(v *View) {
	h := &l.handover
	if !h.asked() && l.sequencer != nil {
		l.options.Send(h.name, wire.Control, &wire.Message{Sequences: &wire.Sequences{Term: l.term, Committed: l.sequencer.Sequences()}})
	}
	h.askedAt, h.lagged = v.Now, v.voters(func(p *Peer) bool { return p.RaftId == h.to && p.Match < v.Last }) > 0
	l.options.Raft.TransferTo(h.to, v.Overdue() != "")
}

func (l *Leader) handOver(v *View, to *Peer, why string) {
	now, step := v.Now, to.RoundTrip+to.syncDelay()
	l.handover = handover{to: to.RaftId, name: to.Name, began: now, step: step, waitUntil: now.Add(catchUpSteps * step)}
	l.handover.pressed = v.Overdue() != "" || v.CommitsStalled >= linksStall
	if l.stop = api.NoLeader; l.sequencer != nil {
		l.sequencer.BeginDrain()
	}
	l.options.Log.Info("handing over", "to", to.Name, "why", why, "delay", v.Delay.Round(time.Millisecond))
}
