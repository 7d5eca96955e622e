package flow

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// Fill puts an ingress's credit and the figures into its grant.
func (c *Controller) Fill(grant *wire.Grant, claim *Claim) {
	credit, f := c.Credit(claim), c.Figures()
	grant.CreditBytes, grant.ShareBytes = int64(credit.Graded), int64(credit.Rate*f.Horizon.Seconds())
	grant.GradedBytes, grant.LightBytes = int64(credit.Graded-credit.Open), int64(credit.Light-credit.Graded)
	grant.ShortBytes, grant.LightUse = int64(credit.Short), float32(credit.LightUse)
	grant.WindowBytes, grant.HorizonMicros, grant.FixedMicros = int64(f.Window), f.Horizon.Microseconds(), f.Fixed.Microseconds()
	grant.FairRate, grant.WriteBytes = f.FairRate, float32(f.WriteBytes)
	grant.CommitRate, grant.CommitDelayMicros, grant.Slack = float32(math.Round(c.writeRate)), c.Delay().Microseconds(), c.capacity.slack
}

// CreditOf returns the credit that a grant gives.
func CreditOf(grant *wire.Grant) Credit {
	graded := float64(grant.CreditBytes)
	return Credit{
		Short: float64(grant.ShortBytes), Open: graded - float64(grant.GradedBytes), Graded: graded, Light: graded + float64(grant.LightBytes),
		LightUse: float64(grant.LightUse), Rate: float64(grant.ShareBytes) / max(FiguresOf(grant).Horizon, time.Millisecond).Seconds(),
	}
}

// FiguresOf returns the figures in a grant, which may be nil.
func FiguresOf(grant *wire.Grant) Figures {
	return Figures{
		Window: float64(grant.GetWindowBytes()), Horizon: time.Duration(grant.GetHorizonMicros()) * time.Microsecond,
		Fixed:    time.Duration(grant.GetFixedMicros()) * time.Microsecond,
		FairRate: grant.GetFairRate(), WriteBytes: float64(grant.GetWriteBytes()),
	}
}
