package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestASearchByGatewayEqualsAFullRead(t *testing.T) {
	answered := 0
	for seed := range uint64(60) {
		random, s := rand.New(rand.NewPCG(seed, 11)), newScript(t)
		log := s.history(random, seed%2 == 0, true)
		if seed%3 > 0 {
			s.fillTimes(1)
			s.invert(1)
		}
		if seed%4 == 0 {
			s.restart(s.disk, testBlock)
		}
		for range 40 {
			q, from := drawQuery(random, log), s.First()+random.Uint64N(2)*random.Uint64N(uint64(len(log)))
			if random.IntN(2) == 0 {
				q = query{}
			}
			q.gateway = 1 + random.Uint32N(3)
			want, wantUndated := q.fullRead(log, from)
			got, undated, err := s.search(from, 1+random.IntN(100), q.filter())
			if err != nil || !slices.Equal(got, want) || undated != wantUndated {
				t.Fatalf("seed %d: %+v from %d gave %v, %d undated and %v; want %v and %d", seed, q, from, got, undated, err, want, wantUndated)
			}
			answered += min(len(got), 1)
		}
		if _, _, err := s.search(1, 1, query{gateway: 3}.filter()); s.First() > 1 && api.ReasonOf(err) != api.Trimmed {
			t.Fatalf("seed %d: a search across a trim gave %v", seed, err)
		}
	}
	if answered < 500 {
		t.Errorf("only %d searches found a record", answered)
	}
}
