package report

import (
	"math"

	"github.com/weirlog/weir/api"
)

// Slot is one group's part of one second of one phase, in one region. After the
// last phase, Phase is the number of phases.
type Slot struct {
	Second int `json:"second"`
	Phase  int `json:"phase"`
	Group  int `json:"group"`
	Region int `json:"region,omitempty"`
}

// Tally is what gateways counted in a Slot. A write's own counts belong to when
// it arrived, an attempt's to when it was due, and Goodput and Settle to when
// the acknowledgement came.
type Tally struct {
	Offered  int64 `json:"offered,omitempty"`
	FirstTry int64 `json:"first_try,omitempty"`
	// Demand and FirstTryDemand count the honest ones among those writes, by
	// their gateway's demand, which is scaled by DemandUnit.
	Demand         Histogram `json:"demand,omitzero"`
	FirstTryDemand Histogram `json:"first_try_demand,omitzero"`
	// DrainingDemand takes the place of both for gateways that still hold writes
	// from a busier phase, and so are not light.
	DrainingDemand Histogram `json:"draining_demand,omitzero"`

	Attempts int64 `json:"attempts,omitempty"`
	Refused  int64 `json:"refused,omitempty"`
	Unknown  int64 `json:"unknown,omitempty"`
	Invalid  int64 `json:"invalid,omitempty"`
	// Late counts the attempts that the generator was too slow to send on time.
	Late            int64                `json:"late,omitempty"`
	Returns         int64                `json:"returns,omitempty"`
	ReturnsAccepted int64                `json:"returns_accepted,omitempty"`
	Reasons         map[api.Reason]int64 `json:"reasons,omitempty"`
	Ack             Histogram            `json:"ack,omitzero"`
	Refusal         Histogram            `json:"refusal,omitzero"`
	Lag             Histogram            `json:"lag,omitzero"`

	Goodput int64     `json:"goodput,omitempty"`
	Settle  Histogram `json:"settle,omitzero"`
	// Resend is the waits of acknowledged writes that were sent again, refusals included.
	Resend Histogram `json:"resend,omitzero"`
	// Verdict is the waits of writes with a deadline, from their arrival to their commit or their expiry.
	Verdict Histogram `json:"verdict,omitzero"`
	Expired int64     `json:"expired,omitempty"`
}

// DemandUnit turns bytes a second into whole numbers fine enough for the
// lightest gateways.
const DemandUnit = 16

// AddReason counts attempts that failed for a reason.
func (t *Tally) AddReason(reason api.Reason, count int64) {
	if t.Reasons == nil {
		t.Reasons = map[api.Reason]int64{}
	}
	t.Reasons[reason] += count
}

// Merge adds other's counts.
func (t *Tally) Merge(other *Tally) {
	t.Offered += other.Offered
	t.FirstTry += other.FirstTry
	t.Attempts += other.Attempts
	t.Refused += other.Refused
	t.Unknown += other.Unknown
	t.Invalid += other.Invalid
	t.Late += other.Late
	t.Returns += other.Returns
	t.ReturnsAccepted += other.ReturnsAccepted
	t.Goodput += other.Goodput
	t.Expired += other.Expired
	for reason, count := range other.Reasons {
		t.AddReason(reason, count)
	}
	t.Demand.Merge(&other.Demand)
	t.FirstTryDemand.Merge(&other.FirstTryDemand)
	t.DrainingDemand.Merge(&other.DrainingDemand)
	t.Ack.Merge(&other.Ack)
	t.Refusal.Merge(&other.Refusal)
	t.Lag.Merge(&other.Lag)
	t.Settle.Merge(&other.Settle)
	t.Resend.Merge(&other.Resend)
	t.Verdict.Merge(&other.Verdict)
}

// Figures is the gateways' view of a stretch of time. Counts are per second.
// A figure with nothing to measure is nil.
type Figures struct {
	Offered  float64 `json:"offered"`
	Attempts float64 `json:"attempts"`
	Refused  float64 `json:"refused"`
	Unknown  float64 `json:"unknown"`
	Invalid  float64 `json:"invalid"`
	Goodput  float64 `json:"goodput"`
	Resends  float64 `json:"resends"`
	Expired  float64 `json:"expired"`

	AckP50       *float64 `json:"ack_p50_ms"`
	AckP99       *float64 `json:"ack_p99_ms"`
	AckP999      *float64 `json:"ack_p999_ms"`
	RefusalP50   *float64 `json:"refusal_p50_ms"`
	RefusalP99   *float64 `json:"refusal_p99_ms"`
	SettleP99    *float64 `json:"settle_p99_ms"`
	ResendP99    *float64 `json:"resend_p99_ms"`
	VerdictP99   *float64 `json:"verdict_p99_ms"`
	VerdictP999  *float64 `json:"verdict_p999_ms"`
	GeneratorP99 *float64 `json:"generator_lag_p99_ms"`

	FirstTry         *float64 `json:"first_try"`
	LightFirstTry    *float64 `json:"light_first_try"`
	AcceptedOnReturn *float64 `json:"accepted_on_return"`

	Reasons map[api.Reason]float64 `json:"reasons,omitempty"`
	Groups  map[string]Figures     `json:"groups,omitempty"`
}

func round(value, steps float64) float64 { return math.Round(value*steps) / steps }

func fraction(part, whole float64) *float64 {
	if whole == 0 {
		return nil
	}
	return new(round(part/whole, 1e6))
}

func (t *Tally) figures(seconds, fairShare float64) Figures {
	rate := func(count int64) float64 { return round(float64(count)/seconds, 1000) }
	f := Figures{
		Offered: rate(t.Offered), Attempts: rate(t.Attempts), Refused: rate(t.Refused),
		Unknown: rate(t.Unknown), Invalid: rate(t.Invalid), Goodput: rate(t.Goodput),
		AckP50: t.Ack.Millis(0.5), AckP99: t.Ack.Millis(0.99), AckP999: t.Ack.Millis(0.999),
		RefusalP50: t.Refusal.Millis(0.5), RefusalP99: t.Refusal.Millis(0.99),
		SettleP99: t.Settle.Millis(0.99), GeneratorP99: t.Lag.Millis(0.99),
		Resends: rate(int64(t.Resend.below(math.Inf(1)))), ResendP99: t.Resend.Millis(0.99),
		Expired: rate(t.Expired), VerdictP99: t.Verdict.Millis(0.99), VerdictP999: t.Verdict.Millis(0.999),
		FirstTry:         fraction(float64(t.FirstTry), float64(t.Offered)),
		LightFirstTry:    t.lightFirstTry(fairShare),
		AcceptedOnReturn: fraction(float64(t.ReturnsAccepted), float64(t.Returns)),
		Reasons:          map[api.Reason]float64{},
	}
	for reason, count := range t.Reasons {
		f.Reasons[reason] = rate(count)
	}
	return f
}

// Summarize turns each group's tally for a stretch of time into figures.
func Summarize(groups []Group, tallies []Tally, seconds float64) Figures {
	share := fairShare(groups, tallies)
	all := sum(tallies)
	byGroup := map[string]Figures{}
	for i := range tallies {
		byGroup[groups[i].Name] = tallies[i].figures(seconds, share)
	}
	f := all.figures(seconds, share)
	f.Groups = byGroup
	return f
}

// sum adds up tallies.
func sum(tallies []Tally) (all Tally) {
	for i := range tallies {
		all.Merge(&tallies[i])
	}
	return all
}

// fairShare finds the max-min fair share: the cap on each gateway's demand at
// which the bytes offered shrink to the bytes acknowledged. It is infinite if
// they need not shrink. A gateway that is draining its outbox takes a whole share.
func fairShare(groups []Group, tallies []Tally) float64 {
	var acknowledged float64
	for i := range tallies {
		acknowledged += float64(tallies[i].Goodput) * groups[i].RecordBytes
	}
	served := func(share float64) (bytes float64) {
		for i := range tallies {
			for demand, writes := range tallies[i].Demand.buckets() {
				bytes += writes * groups[i].RecordBytes * min(1, share/demand)
			}
			for demand, writes := range tallies[i].DrainingDemand.buckets() {
				bytes += writes * groups[i].RecordBytes * share / demand
			}
		}
		return bytes
	}
	if served(math.Inf(1)) <= acknowledged {
		return math.Inf(1)
	}
	low, high := 1.0, float64(math.MaxInt64)
	for high > low*1.001 {
		if middle := math.Sqrt(low * high); served(middle) < acknowledged {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
