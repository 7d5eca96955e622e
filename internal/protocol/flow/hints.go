package flow

import (
	"cmp"
	"math"
	"time"

	"github.com/weirlog/weir/api"
)

// crowdSpread is over how many lengths of the queue for credit its gateways return, while the cluster has room.
const crowdSpread = 8

// usualHint is the hint for a reason, where the load has no bearing on it.
func usualHint(reason api.Reason) time.Duration {
	switch reason {
	case api.OutOfOrder: // the write that failed first has the hint that matters
		return 10 * time.Millisecond
	case api.LookupsBusy: // gateways double it six times, so it must be short
		return 100 * time.Millisecond
	case api.NoSpace, api.UpgradeNeeded:
		return 2 * time.Second
	}
	return 150 * time.Millisecond // about one election
}

// Refusal refuses a write with the usual hint for a reason, and no pace.
func Refusal(reason api.Reason) api.Result { return refusal(reason, usualHint(reason), 0) }

func refusal(reason api.Reason, wait time.Duration, pace float64) api.Result {
	return api.Result{Outcome: api.Refused, Reason: reason, RetryAfterMS: wait.Milliseconds() + 1, Pace: pace}
}

// Refuse refuses a gateway's write. It says when to come back, and how fast to send then.
func (g *Gate) Refuse(reason api.Reason, gateway uint32, amount float32) api.Result {
	var wait time.Duration
	switch reason {
	case api.OverShare:
		wait = g.hintForShare(gateway, amount)
	case api.OverCapacity:
		share, turn := g.hintForShare(gateway, amount), g.hintForCredit(gateway, amount)
		if !g.Limiting() { // the share's hint then only spreads a crowd, and a short queue shows that there is none
			share = min(share, crowdSpread*turn)
		}
		wait = max(share, turn)
	case api.NoLeader, api.CatchingUp:
		wait = g.jitter(g.hintForService(gateway))
	default:
		wait = g.jitter(usualHint(reason))
	}
	return refusal(reason, wait, g.Pace(gateway, amount))
}

// Unknown answers a write that may yet commit.
func (g *Gate) Unknown(reason api.Reason) api.Result {
	return api.Result{Outcome: api.Unknown, Reason: reason, RetryAfterMS: g.jitter(usualHint(reason)).Milliseconds()}
}

// Pace is how many writes of this amount each of a gateway's senders may send in a second. Zero is no limit.
func (g *Gate) Pace(gateway uint32, amount float32) float64 {
	if amount == 0 || g.figures.FairRate == 0 {
		return 0
	}
	round := g.round(gateway, amount)
	return max(g.advisedRate(gateway, round, round)/round, slowestPace)
}

// Favoured is a pace for a sender that has a Favour.
func Favoured(pace, favour float64) float64 { return max(pace*(1+favour), min(pace, slowestPace)) }

// round is the amount of one such write from each of a gateway's senders.
func (g *Gate) round(gateway uint32, amount float32) float64 {
	return float64(amount) * float64(max(len(g.senders[gateway]), 1))
}

// advisedRate is the rate at which a gateway is told to wait out an amount. Great weights can bring the fair
// rate to nearly nothing, and only an answer can tell the others that they have finished. So those try again
// after checkAfter, unless so many are waiting that their attempts, of a round each, would be more than commits.
func (g *Gate) advisedRate(gateway uint32, amount, round float64) float64 {
	fair := g.figures.FairRate
	if amount <= fair*checkAfter {
		return fair
	}
	// The credit's rate is next to nothing where no gateway within its share writes.
	b, rate := g.bucket(gateway), max(g.credit.Rate, g.figures.Window/max(g.turnaround, timerNoise)/float64(max(g.ingresses, 1)), 1)
	work := round / float64(cmp.Or(b.perByte, 1)) / rate
	// A gateway has one place of bounded length in the queue, or a flooder would lengthen everybody's wait.
	joins, spacing := b.dueAt == 0 || int32(g.step-b.dueAt) >= 0, time.Duration(0)
	if joins {
		spacing = Duration(min(work, checkAfter))
	}
	turn := g.forShare.lengthen(g.clockAt, spacing, Duration(longestHint)).Seconds()
	wait := min(max(checkAfter, work, turn), amount/fair)
	if joins {
		b.dueAt = g.step + uint32(min(wait, longestHint)/2/useStep.Seconds()) // jitter brings some back early
	}
	return amount / wait
}

// SetIngresses takes how many the cluster has.
func (g *Gate) SetIngresses(count int) { g.ingresses = count }

// Senders has, by gateway and source, the outboxes that divide a pace, each with its part over an even one.
type Senders = map[uint32]map[uint32]float64

// Favour is how much faster than Pace one of a gateway's senders may go, as a part of that. It may be negative.
func (g *Gate) Favour(gateway, source uint32) float64 {
	return cmp.Or(g.senders[gateway][source], 1) - 1
}

// SetSenders keeps the map, which must not change afterwards. Nil is none.
func (g *Gate) SetSenders(senders *Senders) {
	if g.senders = nil; senders != nil {
		g.senders = *senders
	}
}

// hintForShare lasts until a gateway's bucket is half empty, and until its use has faded to near
// the cut. It adds about one step of the pace, so that gateways do not return together.
func (g *Gate) hintForShare(gateway uint32, amount float32) time.Duration {
	wait, spread := 0.0, g.turnaround
	if rate, b := g.figures.FairRate, g.bucket(gateway); g.Limiting() {
		// After a burst or a stall, a low rate is gone again in a moment.
		trusted := foresight * g.limitedFor
		if g.isMuchOfTheLoad(b, g.usualRate*useMemory) { // such gateways are few, so an early return costs little
			rate = max(rate, dippedRate*g.usualRate)
		}
		excess, step := max(g.fill(b)-g.depth(b)/2, 0), float64(amount)+g.usualWrite(b)
		rate = max(rate, g.advisedRate(gateway, excess+step, g.round(gateway, amount)))
		drain := min(excess/rate, trusted)
		// The cut is low only while a queue is mended. A longer pause would idle the disks, or pass for a lull.
		fade := min(useMemory*math.Ln2*((rankOf(float64(b.use))-g.credit.Cut)/ranksToDouble-1), g.turnaround, lullAfter)
		if g.dominates(b) {
			fade = 0
		}
		wait, spread = max(drain, fade), spread/4+min(step/rate, trusted)
	}
	return Duration(min(wait+g.random.Float64()*spread, longestHint))
}

// hintForCredit gives each gateway its own time to return, since after a burst or a stall there are
// many. New writes keep coming too, so returns are spaced to take only a part of the ingress's rate.
func (g *Gate) hintForCredit(gateway uint32, amount float32) time.Duration {
	spacing := min(float64(amount)/max(returnRate*g.credit.Rate, 1), g.turnaround)
	turn := g.forCredit.join(g.clockAt, gateway, Duration(spacing))
	if turn == longestQueue { // those that a full queue turns away must not return together
		return time.Duration(g.random.Int64N(int64(turn)))
	}
	return turn
}

// hintForService is for a validator that can take no writes. A brief outage gets short hints, so that
// little is lost after an election. So does one that few gateways wait for. But as it lasts and
// they gather, they are told to stay away longer, or their attempts would be a flood of their own.
func (g *Gate) hintForService(gateway uint32) time.Duration {
	if g.outageBegan.IsZero() {
		g.outageBegan = g.clockAt
	}
	turn := g.forService.join(g.clockAt, gateway, outageSpacing)
	return max(usualHint(api.NoLeader), min(turn, g.clockAt.Sub(g.outageBegan)/2))
}

// OnService ends an outage.
func (g *Gate) OnService() { g.outageBegan, g.forService = time.Time{}, returns{} }

// jitter spreads a wait over half to one and a half times its length.
func (g *Gate) jitter(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) * (0.5 + g.random.Float64()))
}

// returns is a queue of gateways that were told to come back, kept only as its length.
type returns struct {
	joinedAt    time.Time
	length      time.Duration // at that time
	lastGateway uint32
	added       time.Duration // since a fork
}

// join returns the wait for a gateway's turn. The writes of one request share a turn.
func (r *returns) join(now time.Time, gateway uint32, spacing time.Duration) time.Duration {
	if now.Equal(r.joinedAt) && gateway == r.lastGateway {
		return r.length
	}
	r.lastGateway = gateway
	return r.lengthen(now, spacing, longestQueue)
}

// lengthen adds a turn, and returns the wait for it.
func (r *returns) lengthen(now time.Time, spacing, longest time.Duration) time.Duration {
	r.joinedAt, r.length = now, min(max(r.length-now.Sub(r.joinedAt), 0)+spacing, longest)
	r.added += spacing
	return r.length
}
