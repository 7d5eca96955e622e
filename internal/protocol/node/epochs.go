package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// workingFor is how long an epoch counts as working after it has lost its leader.
	workingFor = 10 * time.Second
	// listenFor is how long a validator that has just met another epoch listens for the rest of its peers.
	listenFor = 3 * time.Second
)

// verdict is what a validator must do about other epochs of its log. Each asks more than the one before.
type verdict uint8

const (
	goOn verdict = iota
	// doubted lets no empty validator copy this epoch, which may have ended.
	doubted
	// listening also starts no Raft. A peer of this epoch may yet say that it works, or that the messenger was removed.
	listening
	// superseded stops the validator, for a higher epoch.
	superseded
	// outlived stops it for good, for a lower epoch that still takes writes.
	outlived
)

// epochView is what a validator knows at one moment.
type epochView struct {
	// works is set if it, or a peer of its epoch, takes writes.
	works bool
	// higher is a peer in a higher epoch, or empty. higherWorks is set if any such peer takes writes.
	higher      string
	higherWorks bool
	// lower lists the peers that take writes in a lower epoch.
	lower []string
	// messengerRemoved is set if epochTimes.messenger has turned out to be no member.
	messengerRemoved bool

	roster        *wire.Roster
	awaitsRejoins bool
	// running is set while Raft runs, and replayed once the validator has an ID and has read its log.
	running, replayed bool
}

// epochTimes is all that a validator remembers of its earlier views. A zero time means never.
type epochTimes struct {
	// When it last heard that its own epoch works, of a higher one, and that a lower one works.
	worked, higher, lower time.Time
	// lowerSince is since when it has heard the last of those without a break.
	lowerSince time.Time
	// messenger is the first peer that told of a higher epoch after its own had stopped working, at met.
	messenger string
	met       time.Time
}

// weighEpochs decides which epoch goes on. That is the higher, but one that works
// never yields to one that does not, since its writes would be lost.
func weighEpochs(now time.Time, v epochView, before epochTimes) (verdict, epochTimes) {
	t := before.after(now, v)
	switch {
	case v.higherWorks, t.messenger != "" && (v.running || now.Sub(t.met) > listenFor):
		return superseded, t
	case !t.ownWorks(now) && v.replayed && v.shutOut() && (v.mostAreLower() || t.lowerHasLasted(now)):
		return outlived, t
	case t.messenger != "":
		return listening, t
	case t.ownWorks(now) && t.higher.After(t.worked):
		return doubted, t
	}
	return goOn, t
}

func (t epochTimes) after(now time.Time, v epochView) epochTimes {
	if v.works {
		t.worked = now
	}
	if v.higher != "" {
		t.higher = now
	}
	if len(v.lower) > 0 {
		t.lower, t.lowerSince = now, cmp.Or(t.lowerSince, now)
	} else {
		t.lowerSince = time.Time{}
	}
	if v.works || v.messengerRemoved {
		t.messenger = ""
	}
	if t.messenger == "" && !t.ownWorks(now) {
		t.messenger, t.met = v.higher, now
	}
	return t
}

func (t epochTimes) ownWorks(now time.Time) bool   { return now.Sub(t.worked) <= workingFor }
func (t epochTimes) lowerWorks(now time.Time) bool { return now.Sub(t.lower) <= workingFor }

// lowerHasLasted tells a minority's word from that of a leader that has just woken from a freeze.
func (t epochTimes) lowerHasLasted(now time.Time) bool {
	return !t.lowerSince.IsZero() && now.Sub(t.lowerSince) > workingFor
}

// shutOut reports whether this epoch can take no writes without the peers that are in a lower one.
func (v epochView) shutOut() bool {
	_, voters := v.count(func(m *wire.Member) bool { return m.Voter != 0 })
	return v.awaitsRejoins || v.roster.Voters()-voters < v.roster.Majority()
}

func (v epochView) mostAreLower() bool {
	all, lower := v.count(func(m *wire.Member) bool { return !m.Replica })
	return lower > all/2
}

// count counts some of the members, and those of them that take writes in a lower epoch.
func (v epochView) count(which func(*wire.Member) bool) (all, lower int) {
	for _, m := range v.roster.GetMembers() {
		if which(m) {
			if all++; slices.Contains(v.lower, m.Name) {
				lower++
			}
		}
	}
	return all, lower
}
