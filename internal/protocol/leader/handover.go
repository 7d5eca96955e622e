package leader

import (
	"slices"
	"time"
)

const (
	// SlowDisk is a sync delay that no healthy disk under this flow control shows.
	SlowDisk     = 500 * time.Millisecond
	toleratedLag = 1500 * time.Millisecond
	// slowerBy is how many times slower than others a disk must be, to count as the cause.
	slowerBy = 4
	// strandedTimeouts is longer than a new link takes to count as steady.
	strandedTimeouts = 8

	sessionsDue   = 2 * time.Second
	repairDue     = 5 * time.Second
	linksStall    = time.Second
	handoverDrain = 150 * time.Millisecond
	handoverPause = 2 * time.Second // after one that failed
	// namedCatchUp is how much longer a successor that an operator chose may take to store the
	// whole log. It counts as current while a second behind, and Raft waits only one timeout.
	namedCatchUp = 2 * time.Second
	// catchUpSteps covers what flow control lets wait at a successor's link and disk.
	catchUpSteps = 4
	// anotherSite is how much farther than a majority a voter must be to count as far.
	anotherSite = 50 * time.Millisecond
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

// watch begins a handover that is due, and takes the next step of one under way.
func (l *Leader) watch(v *View) {
	h := &l.handover
	if !h.active() && !v.Now.Before(h.notUntil) {
		if to, why := v.dueHandover(); to != nil {
			l.handOver(v.Now, to, why)
		}
	}
	switch {
	case !h.active():
	case h.lagged && v.Now.Before(h.waitUntil):
		l.askToTransfer(v)
	case !h.askedAt.IsZero():
		if v.Now.Sub(h.askedAt) > 2*v.Timeout+h.step { // Raft has given up by now, and the successor would have campaigned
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

func (l *Leader) handOver(now time.Time, to *Peer, why string) {
	step := to.RoundTrip + to.syncDelay()
	l.handover = handover{to: to.RaftId, began: now, step: step, waitUntil: now.Add(catchUpSteps * step)}
	l.options.Log.Info("handing over", "to", to.Name, "why", why)
}

// dueHandover finds a successor when the leader itself is what holds the cluster back,
// and a current voter is free of that fault. While it waits for a slow majority, it stays.
func (v *View) dueHandover() (to *Peer, why string) {
	// Worst first. All are tried, since a peer may be fit for only one.
	for _, fault := range []struct {
		present bool
		why     string
		fit     func(*Peer) bool
	}{
		{v.Stopping, "it is shutting down", anyone},
		{v.leaving(v.Name), "it is being removed", v.canFinishRemoval},
		{v.diskHoldsUp(), "its disk is stalled", func(p *Peer) bool {
			return slowerBy*p.syncDelay() < v.DiskStalled && p.Match > v.Durable
		}},
		{v.IndexDamaged || v.IndexFull > sessionsDue, "its ID index is damaged or behind", anyone},
		{!v.Sequencing && v.Established && v.Length > sessionsDue && v.DiskStalled <= SlowDisk, "it is too far behind to open sessions", anyone},
		{v.CommitsStalled > linksStall, "it reaches too few voters", func(p *Peer) bool { return int(p.Links) > v.voters(anyone) }},
		{min(v.Outlinked, v.Length) > strandedTimeouts*v.Timeout, "a voter that it cannot reach is left without a leader", func(p *Peer) bool {
			return int(p.Links) > v.Links
		}},
		// The peers may have trimmed the entry. A follower that lacks it would wait for ever.
		{v.LogDamaged > repairDue, "its log is damaged, and no peer has mended it", anyone},
		// A full or hung disk keeps it from rebuilding a damaged run, and no entry waits to show that.
		{v.LookupsFailing > sessionsDue, "it cannot look up IDs", anyone},
	} {
		if fault.present {
			if to := v.successor(fault.fit); to != nil {
				return to, fault.why
			}
		}
	}
	return nil, ""
}

// canFinishRemoval reports whether a peer should take over from a leader that is being
// removed. One that strands a voter, and reaches too few to carry out the removal,
// would only hand back.
func (v *View) canFinishRemoval(successor *Peer) bool {
	// Its link to this leader stands for its own vote.
	healthy := int(successor.Links) - v.voters(func(p *Peer) bool { return !v.healthy(p) })
	return v.healthy(successor) && !v.leaving(successor.Name) && (int(successor.Links) >= v.Links || v.majorityOfTheRest(v.Cluster.Roster.Member(v.Name), healthy))
}

// diskHoldsUp reports whether a wait for the leader's own disk is too long. While the
// followers commit without it, it may lag for a time, as any of them does when it flushes
// its index in a rush. With most disks as bad, a successor would do no better.
func (v *View) diskHoldsUp() bool {
	tooLong := v.DiskStalled > toleratedLag || v.DiskStalled > SlowDisk && (!v.Sequencing || v.CommitsStalled > SlowDisk)
	return tooLong && v.Durable < v.Last && slowerBy*v.MedianSyncDelay < v.DiskStalled
}

// successor picks the fit voter with the longest log, if there is one. A voter that
// is being removed is the last choice, and a far one, which would slow every commit, the last but one.
func (v *View) successor(fit func(*Peer) bool) (best *Peer) {
	far := func(p *Peer) bool { return p.RoundTrip > v.RoundTrip+anotherSite }
	better := func(p *Peer) bool {
		if leaving := v.leaving(p.Name); leaving != v.leaving(best.Name) {
			return !leaving
		}
		if far(p) != far(best) {
			return !far(p)
		}
		return p.Match > best.Match
	}
	for i := range v.Peers {
		p := &v.Peers[i]
		// One that does not hear this leader on both lanes would ignore it, at every attempt.
		able := p.Voter && p.Trusts && p.CanLead && !p.Unfit && p.Current
		// Raft ignores a handover to a voter whose promotion this leader has yet to apply.
		known := slices.Contains(v.Cluster.Conf.Voters, p.RaftId)
		if able && known && fit(p) && (best == nil || better(p)) {
			best = p
		}
	}
	return best
}
