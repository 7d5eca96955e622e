package limits

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestASweepSharesItsBatchesAmongReadersThatTrickleInAndStarvesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, batches, batch, apart, cached = 1000, 2000, 800, 40, 50
		const hit, miss = 10 * time.Microsecond, 300 * time.Microsecond
		s, began := &Sweep{free: 1}, time.Now()
		var all sync.WaitGroup
		var cache []uint64 // the least recently used first
		var unshared, longestWait time.Duration
		for i := range uint64(readers) {
			all.Go(func() {
				random := rand.New(rand.NewPCG(i, 0))
				time.Sleep(time.Duration(i) * 2 * time.Millisecond)
				for at := random.Uint64N(apart); at < batches; at += 1 + random.Uint64N(apart) {
					asked := time.Now()
					leave, took := s.Join(at*batch), miss
					if slices.Contains(cache, at) {
						took = hit
					}
					cache = append(slices.DeleteFunc(cache, func(other uint64) bool { return other == at }), at)
					cache = cache[max(len(cache)-cached, 0):]
					unshared, longestWait = unshared+miss, max(longestWait, time.Since(asked))
					time.Sleep(took)
					leave()
				}
			})
		}
		all.Wait()
		if took := time.Since(began); took > unshared/5 || longestWait > readers*miss*(fairPart+1) || s.free != 1 {
			t.Errorf("they took %v where they would %v apart, and one waited %v", took, unshared, longestWait)
		}
	})
}
