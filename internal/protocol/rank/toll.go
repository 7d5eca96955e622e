package rank

import (
	"maps"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// samples of each link are kept. None counts for more than longestSpike above their median, so one pause weighs little.
	samples, longestSpike = 30, 100 * time.Millisecond
	watchEvery            = 10 * time.Millisecond
	writersMemory         = samples * sampleEvery
	// largeCommands is more bytes between two samples than the leader's own housekeeping takes.
	largeCommands = 8 << 10
	// harmfulDelay is more than a busy leader's queues add.
	harmfulDelay = 25 * time.Millisecond
	// From burstyRate bytes a second on, any leader's bursts take several round trips to cross between regions.
	// Lost packets that matter would soon bring the log under that.
	burstyRate = 4e6
	// Pauses explain a delay up to so many times their own length.
	pausesExplain = 4
	// A leader is to blame for what writes lose if its links add leastBlamed, and blamedFrom times what the usual voter's do.
	leastBlamed, blamedFrom = 2 * time.Millisecond, 2
)

// lateness is how much longer than their distance explains a link's round trips have lately taken.
type lateness struct {
	// Each of delays is the worst between two samples, and each of moments is as one found it.
	delays  [samples]time.Duration
	moments [samples / 2]time.Duration
	worst   time.Duration // since the last sample
}

func (l *lateness) note(delay time.Duration) {
	copy(l.moments[:], l.moments[1:])
	l.moments[len(l.moments)-1] = delay
	copy(l.delays[:], l.delays[1:])
	l.delays[samples-1], l.worst = max(delay, l.worst), 0
}

// watchLinks catches the late beats that prompt ones would hide by the next sample, and this validator's own pauses.
func (m *Meter) watchLinks(now time.Time) {
	if now.Sub(m.watchedAt) < watchEvery {
		return
	}
	m.pauses.worst, m.watchedAt = max(m.pauses.worst, min(now.Sub(m.watchedAt)-2*watchEvery, longestSpike)), now
	for _, p := range m.Peers.Linked() {
		if link := m.links[p.Name]; link != nil {
			link.worst = max(link.worst, m.Peers.BulkDelay(now, p))
		}
	}
}

// queue leaves out a short one, as any leader's load makes.
func (l *lateness) queue() time.Duration {
	if queue := l.lately(); queue > harmfulDelay {
		return queue
	}
	return 0
}

func (l *lateness) lately() time.Duration { return median(slices.Clone(l.moments[:])) }

// mean adds the spikes of lost packets and a host's pauses to the queue. They hardly move a median.
func (l *lateness) mean() time.Duration {
	all := l.delays
	usual, spikes := max(median(all[:]), l.lately()), time.Duration(0)
	for _, delay := range l.delays {
		spikes += min(max(delay-usual, 0), longestSpike)
	}
	return l.queue() + spikes/samples
}

// symptoms is what a leader's delay looks like.
type symptoms struct {
	// delay includes what its writes lose, and late is that of its links alone.
	delay, late, queue, pauses time.Duration
	// logRate is in bytes a second.
	logRate                             float64
	betweenRegions, writes, registering bool
}

// harmful reports whether another leader would escape the delay.
func (s symptoms) harmful() bool {
	switch {
	case s.registering && !s.writes: // large commands would queue at any leader
		return false
	case s.queue > 0:
		return true
	case !s.writes:
		return false
	case s.betweenRegions && s.logRate < burstyRate:
		return true
	}
	// A busy host pauses, but so does any leader's own work. Other spikes may be losses, but a rush makes short ones too.
	return pausesExplain*s.pauses <= s.late && s.delay >= 2*harmfulDelay
}

// median sorts its argument. It is the lower of two, and zero of none.
func median(delays []time.Duration) time.Duration {
	if slices.Sort(delays); len(delays) == 0 {
		return 0
	}
	return delays[(len(delays)-1)/2]
}

// OnWrites notes that a validator has writes waiting for this one, as its leader.
func (m *Meter) OnWrites(now time.Time, from string) {
	if m.writers == nil {
		m.writers = map[string]time.Time{}
	}
	m.writers[from] = now
}

// toll is what the usual write loses on its way to this leader and back, if another leader would spare it that.
// The links that carry writes suffer far more from losses than the idle ones, by which voters are compared.
func (m *Meter) toll(now time.Time, voters []*peers.Peer, own time.Duration) time.Duration {
	maps.DeleteFunc(m.writers, func(_ string, at time.Time) bool { return now.Sub(at) > writersMemory })
	var theirs, lost []time.Duration
	if _, writes := m.writers[m.Peers.Self.Name]; writes {
		lost = append(lost, 0)
	}
	for _, p := range voters {
		theirs = append(theirs, Of(p.Name, p.Pulse).Delay)
		if _, writes := m.writers[p.Name]; writes {
			lost = append(lost, m.links[p.Name].mean())
		}
	}
	if own < max(leastBlamed, blamedFrom*median(theirs)) {
		return 0
	}
	return median(lost)
}
