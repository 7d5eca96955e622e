package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func numbered(first, count int) (gateways []Gateway) {
	for n := first; n < first+count; n++ {
		gateways = append(gateways, Gateway{Name: fmt.Sprint("merchants-", n), Number: uint32(n), Weight: float64(n%7 + 1), keys: key(byte(n))})
	}
	return gateways
}

// checkRegistry also asks for names that may be registered later.
func checkRegistry(t *testing.T, r *Registry, want []Gateway) {
	var names []string
	for _, g := range numbered(1, len(want)+500) {
		names = append(names, g.Name)
	}
	numbers, weight := make([]uint32, len(names)), 0.0
	r.Numbers(names, numbers)
	for i, g := range append(slices.Clone(want), make([]Gateway, 500)...) {
		n, brief := uint32(i+1), Brief{float32(g.Weight), uint16(g.Versions()), uint16(g.Retired)}
		if numbers[i] != g.Number || r.Number(names[i]) != g.Number || r.Name(n) != g.Name || r.Brief(n) != brief || r.IDLimit(n) != g.IDLimit ||
			r.Key(n, g.Versions()+1) != nil || g.Number != 0 && (*r.Key(n, 1) != *g.Key(1) || *r.Key(n, g.Versions()) != *g.Key(g.Versions())) {
			t.Errorf("of %d gateways, %s has the number %d and is %+v, want %+v", len(want), names[i], numbers[i], r.gateway(n), g)
			return
		}
		weight += g.Weight
	}
	if r.Count() != len(want) || r.TotalWeight() != weight {
		t.Errorf("%d gateways weigh %g, want %d and %g", r.Count(), r.TotalWeight(), len(want), weight)
	}
}

func TestAViewOfTheGatewaysNeverChanges(t *testing.T) {
	var table Gateways
	var model []Gateway
	var readers sync.WaitGroup
	var checks []func()
	random := rand.New(rand.NewPCG(1, 2))
	for index := range uint64(24) {
		switch index % 4 {
		case 0:
			added := numbered(len(model)+1, 1+random.IntN(pageGateways))
			model = append(model, added...)
			table.put(index, added...)
		case 1:
			g := &model[random.IntN(len(model))]
			g.keys, g.Retired, g.Weight = slices.Concat(g.keys, key(byte(index))), g.Versions(), 0.5
			table.put(index, *g)
		case 2:
			var limits []*wire.IDLimit
			for range 2000 {
				g, limit := &model[random.IntN(len(model))], api.ID{0, byte(random.Int())}
				g.IDLimit[1] = max(g.IDLimit[1], limit[1])
				limits = append(limits, &wire.IDLimit{Gateway: g.Number, Limit: limit[:]})
			}
			table.raiseIDLimits(index, limits)
		case 3:
			pages := table.snapshot()
			for number, page := range pages {
				pages[number], _ = DecodePage(number, page.Encode())
			}
			table.restore(pages)
		}
		view, want := table.View(), slices.Clone(model)
		checks = append(checks, func() { checkRegistry(t, view, want) })
		readers.Go(checks[index])
	}
	readers.Wait()
	for _, check := range checks {
		check()
	}
}

func TestNamesWithOneHashAreToldApart(t *testing.T) {
	var table Gateways
	gateways := numbered(1, 2)
	table.put(1, gateways[0])
	table.View().names.add(gateways[1].Name, 1) // as if the first had that hash
	checkRegistry(t, table.View(), gateways[:1])
	table.put(2, gateways[1])
	checkRegistry(t, table.View(), gateways)
}

func BenchmarkAMillionGateways(b *testing.B) {
	const million = 1_000_000
	var table Gateways
	var slowest time.Duration
	for first := 1; first < million; first += api.MaxNewGateways {
		added := numbered(first, api.MaxNewGateways)
		began := time.Now()
		table.put(uint64(first), added...)
		slowest = max(slowest, time.Since(began))
	}
	b.Run("collect", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/million, "B/gateway")
		b.ReportMetric(slowest.Seconds()*1000, "ms/slowest-import")
	})
	names, numbers := make([]string, million), make([]uint32, 500)
	for i := range names {
		names[i] = fmt.Sprint("merchants-", 1+rand.IntN(million))
	}
	b.Run("find", func(b *testing.B) {
		for i := 0; i < b.N; i += len(numbers) {
			table.View().Numbers(names[i%million:][:len(numbers)], numbers)
		}
	})
}
