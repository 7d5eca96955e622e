package flow

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// Fill puts an ingress's credit and the figures into its grant.
func (c *Controller) Fill(grant *wire.Grant, usage *Usage) {
	credit, f := c.Credit(usage), c.Figures()
	grant.CreditBytes, grant.ShareBytes = int64(credit.Open), int64(credit.Rate*f.Turnaround.Seconds())
	grant.ShortBytes, grant.BeyondBytes, grant.CutUse = int64(credit.Short), int64(credit.Most-credit.Open), float32(useAt(credit.Cut))
	grant.LightBytes = int64(credit.Light - credit.Most)
	grant.WindowBytes, grant.TurnaroundMicros, grant.FixedMicros = int64(f.Window), f.Turnaround.Microseconds(), f.Fixed.Microseconds()
	grant.FairRate, grant.WriteBytes, grant.Lull = f.FairRate, float32(f.WriteBytes), f.Lull
	grant.Weight, grant.Packed, grant.Quota, grant.SafeBytes = float32(f.Weight), float32(f.Packed), float32(f.Quota), float32(f.Safe)
	used, limit := c.Headroom()
	grant.CapacityUsed, grant.Limit = float32(used), string(limit)
	grant.CommitRate, grant.CommitDelayMicros, grant.Slack = float32(math.Round(c.writeRate)), c.Delay().Microseconds(), c.capacity.slack > 0
}

// CreditOf returns the credit that a grant gives.
func CreditOf(grant *wire.Grant) Credit {
	return Credit{
		Short: float64(grant.ShortBytes), Open: float64(grant.CreditBytes), Most: float64(grant.CreditBytes + grant.BeyondBytes),
		Light: float64(grant.CreditBytes + grant.BeyondBytes + grant.LightBytes),
		Cut:   rankOf(float64(grant.CutUse)), Rate: float64(grant.ShareBytes) / max(FiguresOf(grant).Turnaround, time.Millisecond).Seconds(),
	}
}

// FiguresOf returns the figures in a grant, which may be nil.
func FiguresOf(grant *wire.Grant) Figures {
	return Figures{
		Window: float64(grant.GetWindowBytes()), Turnaround: time.Duration(grant.GetTurnaroundMicros()) * time.Microsecond,
		Fixed:    time.Duration(grant.GetFixedMicros()) * time.Microsecond,
		FairRate: grant.GetFairRate(), WriteBytes: float64(grant.GetWriteBytes()), Lull: grant.GetLull(),
		Weight: float64(grant.GetWeight()), Packed: float64(grant.GetPacked()), Quota: float64(grant.GetQuota()),
		Safe: float64(grant.GetSafeBytes()),
	}
}
