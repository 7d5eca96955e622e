package ingress

import "time"

const (
	// A validator's wait is the mean of the longest in each of about the last waitMemory windows in which it
	// had commits. That shows a starved host's pauses, which hardly move the mean of all writes.
	waitWindow, waitMemory = 100 * time.Millisecond, 12
	// A window lasts until it has leastReceipts, since a few writes that took turns with the neighbours' show only chance.
	leastReceipts = 8
	// The wait is not known from fewer than leastWindows, nor once there has been no commit for waitLife.
	leastWindows, waitLife = 5, 10 * time.Second
	// A validator is slow if its wait passes its neighbours' mean by slowMargin and one part in slowPart.
	// It stays so until a third of that is left.
	slowMargin, slowPart = 8 * time.Millisecond, 6
)

// Neighbours is the waits of the other validators of a region, of those that know theirs.
type Neighbours struct {
	count          int
	total, longest time.Duration
	anySlow        bool
}

// Add takes one's View.Wait and View.Slow.
func (n *Neighbours) Add(wait time.Duration, slow bool) {
	if n.anySlow = n.anySlow || slow; wait > 0 {
		n.count, n.total, n.longest = n.count+1, n.total+wait, max(n.longest, wait)
	}
}

// waits decides whether commits advise their gateways to prefer a neighbour. See journal/leaving-a-starved-host.md.
type waits struct {
	openedAt          time.Time
	longest, mean     time.Duration
	receipts, windows int
	// excess is the part by which mean passed the neighbours' at its last write.
	excess float64
	slow   bool
}

func (w *waits) note(now time.Time, wait time.Duration) {
	if w.receipts++; w.receipts == 1 {
		w.openedAt = now
	}
	w.longest = max(w.longest, wait)
}

func (w *waits) known() time.Duration {
	if w.windows < leastWindows {
		return 0
	}
	return w.mean
}

// judge finds only the slowest of a region slow, so that the others are left to take its writes.
// One that needs its cores for the log says so too, if several can stand in for it and none of them is slow.
func (w *waits) judge(now time.Time, others Neighbours, needsCores bool) {
	usual := others.total / time.Duration(max(others.count, 1))
	switch age := now.Sub(w.openedAt); {
	case w.receipts >= leastReceipts && age >= waitWindow:
		w.receipts, w.windows = 0, min(w.windows+1, waitMemory)
		w.mean, w.longest, w.excess = w.mean+(w.longest-w.mean)/time.Duration(w.windows), 0, 0
		if usual > 0 {
			w.excess = min(float64(w.mean-usual)/float64(usual), 1)
		}
	case age > waitLife:
		*w = waits{}
	case age > 3*waitWindow && usual > 0:
		// With no writes it follows its neighbours, or it would keep the figure of the stall in which its gateways left.
		w.mean = usual + time.Duration(float64(usual)*w.excess*(1-float64(age)/float64(waitLife)))
		w.windows, w.longest = min(w.windows, leastWindows), min(w.longest, 2*usual)
	}
	margin := slowMargin + usual/slowPart
	if w.slow {
		margin /= 3
	}
	w.slow = others.count > 0 && w.known() > max(usual+margin, others.longest) || needsCores && others.count > 1 && !others.anySlow
}
