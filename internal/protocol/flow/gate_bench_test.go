package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

const benchBatch = 500

// benchGate times some work on batches of writes, at a gate that sees a million a second.
func benchGate(b *testing.B, work func(g *Gate, gateways []uint32, charges []Charge)) {
	for _, c := range []struct {
		name          string
		gateways, run int
	}{{"35,000 gateways", 35_000, 1}, {"a million gateways", 1_000_000, 1}, {"runs of 100", 1000, 100}} {
		b.Run(c.name, func(b *testing.B) {
			g, now := limitingGate()
			gateways, charges := make([]uint32, 4000*benchBatch), make([]Charge, 4000*benchBatch)
			for i := range gateways {
				if gateways[i] = rand.Uint32N(uint32(c.gateways)); i%c.run > 0 {
					gateways[i] = gateways[i-1]
				}
				charges[i] = Charge{Gateway: gateways[i], Amount: TypicalWrite, Weight: 1}
			}
			g.ChargeAll(charges)
			for at := 0; b.Loop(); at = (at + benchBatch) % len(gateways) {
				now = now.Add(benchBatch * time.Microsecond)
				g.Advance(now)
				work(g, gateways[at:at+benchBatch], charges[at:at+benchBatch])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchBatch), "ns/write")
		})
	}
}

func BenchmarkCharge(b *testing.B) {
	benchGate(b, func(g *Gate, _ []uint32, charges []Charge) { g.ChargeAll(charges) })
}

func BenchmarkJudgeAndRefuse(b *testing.B) {
	benchGate(b, func(g *Gate, gateways []uint32, _ []Charge) {
		for _, gateway := range gateways {
			g.Prefetch(gateway)
		}
		for _, gateway := range gateways {
			g.Judge(gateway, 0, TypicalWrite, &Room{Held: 2 * mib, Batch: true})
			g.Refuse(api.OverShare, gateway, TypicalWrite)
		}
	})
}
