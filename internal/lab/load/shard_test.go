package load

import "testing"

// It makes a twentieth of the whole load, and so a third of this machine's.
func TestAPartSpreadsItsHeaviestGatewayOverItsShards(t *testing.T) {
	s := population(t, `
gateways: [{count: 35000, zipf: 0.9}]
phases: [{for: 10s, rate: 90000}]`).scenario
	g := &Generator{options: Options{Population: NewPopulation(s, Part{Of: 8}, synthetic)}}
	var heavy []string
	for _, next := range newShard(g, 0, 3).arrivals[0] {
		if next.value.heavy {
			heavy = append(heavy, next.value.name())
		}
	}
	if len(heavy) != 1 {
		t.Errorf("the spread gateways are %v, want the first alone", heavy)
	}
}
