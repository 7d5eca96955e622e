package spread

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// A validator that sends easyCopies of the log, or else fairCopies, leaves the next copy to one that sends fewer.
	// At mostCopies it gives up its turns as a relay, even to one that has been late.
	easyCopies, fairCopies, mostCopies = 1.5, 2, 3
	// loadMemory is how many batches those are counted over.
	loadMemory = 32
	// A validator counts as sending one more copy for each copyDelay that its queues and cores add beyond twice its quickest neighbour's.
	// That is averaged over delayMemory, and a stall counts for no more than longestDelay.
	copyDelay, delayMemory, longestDelay = 3 * time.Millisecond, time.Second, 50 * time.Millisecond

	// A follower makes a poor relay if it takes behindAfter to store what a majority has.
	behindAfter = 100 * time.Millisecond
	// A relay is blamed for leastBlame when a follower has had to ask for its entry. Every host stalls now and
	// then, so it is blamed for longer only if it fails again in its next trialTurns.
	leastBlame, mostBlame = calmAfter + 200*time.Millisecond, time.Minute
	trialTurns            = 16
	// A copy between regions costs so much that it takes a third failure in a row.
	farBlame = 5 * 5 * leastBlame
)

// relay is what the leader knows of a validator as a sender of entries.
type relay struct {
	name string
	// load is the bytes that it has lately been given to send.
	load  float64
	delay time.Duration
	// noLinkTo is from its last pulse.
	noLinkTo []string
	// failed is the followers that it has failed since failedAt, when it failed with an entry.
	failed     []string
	failedWith uint64
	failedAt   time.Time
	blameLasts time.Duration
	// turns counts the batches that it has been given since its blame ended. The last of its trial ended at triedThrough.
	turns        int
	triedThrough uint64
	// awaited has been committed since awaitedAt, and it has not yet stored that.
	awaited   uint64
	awaitedAt time.Time
}

func (r *relay) noteProgress(now time.Time, match, commit uint64) {
	if match >= r.awaited {
		r.awaited, r.awaitedAt = commit, now
	}
	if r.failed != nil && now.Sub(r.failedAt) > r.blameLasts {
		r.failed, r.turns = nil, 0
	}
}

func (r *relay) noteDelay(delay, elapsed time.Duration) {
	if delay > r.delay {
		elapsed *= 4 // a queue must be met before followers ask
	}
	r.delay += time.Duration(float64(min(delay, longestDelay)-r.delay) * min(float64(elapsed)/float64(delayMemory), 1))
}

func (r *relay) noteFailure(now time.Time, follower string, at *batch) {
	if len(r.failed) == 0 {
		relapse := r.blameLasts > 0 && endOf(at.run) <= r.triedThrough
		if r.failedAt, r.failedWith, r.blameLasts = now, endOf(at.run), min(5*r.blameLasts, mostBlame); !relapse {
			r.blameLasts = leastBlame
		}
	}
	if !slices.Contains(r.failed, follower) {
		r.failed = append(r.failed, follower)
	}
}

func (r *relay) keepsFailing(f *follower) bool {
	return r.blameLasts > leastBlame && slices.Contains(r.failed, f.name)
}

// cutFrom reports that either says so. Unlike a failure, which may be a moment's stall, that needs no trial.
func (r *relay) cutFrom(f *follower) bool {
	return slices.Contains(r.noLinkTo, f.name) || slices.Contains(f.noLinkTo, r.name)
}

// tree chooses the routes of each batch anew, so that the followers take turns. Each region has a head, which
// passes the batch to the rest of it. The head of the leader's region also passes it to the nearest other heads.
type tree struct {
	leader relay
	// load is that of one copy of the log.
	load float64
}

// branch is a validator's place in one batch's tree.
type branch struct {
	*relay
	route *wire.Route
}

func (b branch) feed(f *follower) branch {
	route := &wire.Route{Name: f.name}
	b.route.PassTo = append(b.route.PassTo, route)
	return branch{&f.relay, route}
}

// route makes a flat tree, in which that head passes the batch to all, only as far as it has room.
func (t *tree) route(now time.Time, p *passer, audience []*follower, run *wire.Run, flat bool) []*wire.Route {
	l := p.links
	unfit := func(f *follower) bool {
		return !p.usable(now, f.name) || now.Sub(f.awaitedAt) > behindAfter+f.peer.LeastTrip() || l.Lagging(now, f.peer)
	}
	home, others := regionsOf(l, audience)
	root := branch{&t.leader, &wire.Route{}}
	feeders, reached := []branch{root}, 1+votersIn(l, home)
	if len(home) > 0 && len(home)+len(others) > fairCopies {
		// If all are only late, the leader's own link may be full, and more copies would keep it so.
		if head := t.headOf(home, unfit); !l.Lagging(now, head.peer) && !head.peer.Overdue(now) || len(home) > fairCopies {
			feeders = []branch{root.feed(head), root}
		}
	}
	for _, f := range home {
		if &f.relay != feeders[0].relay {
			t.feederOf(f, feeders).feed(f)
		}
	}
	atHome := len(feeders)
	for _, region := range others {
		// Regions that no commit waits for get a second hop, which spares the links that every commit needs.
		candidates := slices.Concat(feeders[atHome:], feeders[:atHome])
		if flat || reached < l.Roster().Majority() {
			candidates = feeders[:atHome]
		}
		first := t.headOf(region, unfit)
		head := t.feederOf(first, candidates).feed(first)
		for _, f := range region {
			switch {
			case f == first:
			case head.cutFrom(f), head.keepsFailing(f) && head.blameLasts >= farBlame:
				t.feederOf(f, candidates).feed(f)
			case flat:
				t.feederOf(f, []branch{feeders[0], head}).feed(f)
			default:
				head.feed(f)
			}
		}
		feeders, reached = append(feeders, head), reached+votersIn(l, region)
	}
	charge(feeders, run)
	return root.route.PassTo
}

// noteLogged takes the size of every batch, whichever way it has gone.
func (t *tree) noteLogged(followers []*follower, bytes int) {
	const kept = 1 - 1.0/loadMemory
	t.load, t.leader.load = kept*(t.load+float64(bytes)), kept*t.leader.load
	for _, f := range followers {
		f.load *= kept
	}
}

func charge(feeders []branch, run *wire.Run) {
	for _, b := range feeders {
		b.load += float64(size(run.Entries) * len(b.route.PassTo))
		if b.turns++; b.turns <= trialTurns {
			b.triedThrough = endOf(run)
		}
	}
}

func (t *tree) headOf(region []*follower, unfit func(*follower) bool) (head *follower) {
	const overloaded, unusable = 1 << 8, 1 << 9 // each outweighs any count of failures
	usual := 2 * slices.MinFunc(region, func(a, b *follower) int { return cmp.Compare(a.delay, b.delay) }).delay
	burden := func(f *follower) float64 { return f.load + t.load*float64(max(f.delay-usual, 0))/float64(copyDelay) }
	least := 0
	for _, f := range region {
		faults := len(f.failed)
		for _, other := range region { // a broken path may be the fault of either end
			if other.keepsFailing(f) || other.cutFrom(f) {
				faults++
			}
		}
		if f.load > mostCopies*t.load {
			faults += overloaded
		}
		if unfit(f) {
			faults += unusable
		}
		if head == nil || cmp.Or(cmp.Compare(faults, least), cmp.Compare(burden(f), burden(head))) < 0 {
			head, least = f, faults
		}
	}
	return head
}

// feederOf returns the first candidate that has room and has not failed a follower, or else the least loaded. That is never
// one that keeps failing the follower or is cut from it, since that would only ask the leader for the copy. The leader is always a candidate.
func (t *tree) feederOf(f *follower, candidates []branch) branch {
	load := func(b branch) float64 {
		if b.keepsFailing(f) || b.cutFrom(f) {
			return math.Inf(1)
		}
		return b.load
	}
	for _, copies := range [...]float64{easyCopies, fairCopies} {
		for _, b := range candidates {
			if load(b) <= copies*t.load && !slices.Contains(b.failed, f.name) {
				return b
			}
		}
	}
	return slices.MinFunc(candidates, func(a, b branch) int { return cmp.Compare(load(a), load(b)) })
}

// regionsOf returns the leader's region, and the others with the nearest first.
// A far follower that has been given no region is one by itself.
func regionsOf(l links, audience []*follower) (home []*follower, others [][]*follower) {
	slices.SortStableFunc(audience, func(a, b *follower) int { return cmp.Compare(a.peer.LeastTrip(), b.peer.LeastTrip()) })
	for _, f := range audience {
		name := l.regionOf(f.name)
		i := slices.IndexFunc(others, func(region []*follower) bool { return name != "" && l.regionOf(region[0].name) == name })
		switch {
		case l.near(f.peer):
			home = append(home, f)
		case i >= 0:
			others[i] = append(others[i], f)
		default:
			others = append(others, []*follower{f})
		}
	}
	return home, others
}

func votersIn(l links, region []*follower) (voters int) {
	for _, f := range region {
		if l.Votes(f.name, f.peer.Pulse.RaftId) {
			voters++
		}
	}
	return voters
}

// relayOf names the one that passes a run to a follower. For the leader it is empty.
func relayOf(name string, from *wire.Route) (relay string, reached bool) {
	for _, route := range from.PassTo {
		if route.Name == name {
			return from.Name, true
		}
		if relay, reached := relayOf(name, route); reached {
			return relay, true
		}
	}
	return "", false
}
