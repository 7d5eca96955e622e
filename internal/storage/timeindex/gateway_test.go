package timeindex

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func invert(t *testing.T, x *Index, first, through uint64) {
	t.Helper()
	for v := (Inversion{From: 1}); v.Due(x, through); {
		must(t, v.Step(x, first, 100<<10))
	}
}

// search fails unless the stretches hold each of the gateway's records, and returns how many positions they have.
func search(t *testing.T, x *Index, gateways []uint32, from uint64, gateway uint32) (positions uint64) {
	t.Helper()
	for last := uint64(len(gateways)); from <= last; {
		s, listed := x.NextOf(from, last, &api.Filter{Gateway: "shop"}, gateway)
		if s.From < from || s.Through < from || s.Through > last || slices.Contains(gateways[from-1:s.From-1], gateway) {
			t.Fatalf("gateway %d from %d of %d goes on at %+v", gateway, from, last, s)
		}
		if start := (s.From - 1) / x.block * x.block; listed && !slices.Contains(gateways[start:x.blockEnd(s.From)], gateway) {
			t.Fatalf("gateway %d is not in the first block of %+v", gateway, s)
		}
		from, positions = s.Through+1, positions+s.Through+1-s.From
	}
	return positions
}

func TestASearchByGatewayVisitsOnlyItsBlocks(t *testing.T) {
	const block, part, last = 301, 301 * 301, 2*301*301 + 5000
	for _, count := range []uint32{3, 1000, 1_000_000} {
		folder, log, random := memdisk.New(), randomWriters(last, count), rand.New(rand.NewPCG(7, uint64(count)))
		var gateways []uint32
		for _, h := range log.Heads {
			gateways = append(gateways, h.Gateway)
		}
		check := func(x *Index, from uint64, indexed bool) {
			t.Helper()
			for range 5 {
				gateway, from, blocks := gateways[random.IntN(last)], from+random.Uint64N(2)*random.Uint64N(part), uint64(0)
				for own := range slices.Chunk(gateways, block) {
					if slices.Contains(own, gateway) {
						blocks++
					}
				}
				if positions := search(t, x, gateways, from, gateway); indexed && positions > (blocks+1)*block {
					t.Fatalf("of %d gateways, one in %d blocks needs %d positions", count, blocks, positions)
				}
			}
		}
		fill := func(x *Index) *Index {
			for next := uint64(1); next+block <= last+1; {
				var err error
				next, err = x.Fill(next, last, math.MaxInt)
				must(t, err)
			}
			return x
		}
		check(New(folder, log, block), 1, false)
		check(fill(New(folder, log, block)), 1, true) // whose lists are still in memory

		x := fill(New(folder, log, block))
		if check(x, 1, count == 3); !x.Missed() {
			t.Error("it has not missed the files")
		}
		const first = part / 2
		invert(t, x, first, last)
		check(x, first+block, true)
		check(x, 1, false) // as when a peer has given back the start
		invert(t, x, 1, last)

		x = fill(New(folder, log, block))
		log.read = 0
		if check(x, 1, true); x.Missed() || log.read > 2 {
			t.Errorf("with its files, it read %d records", log.read)
		}

		f, err := folder.Open(inverseName(1))
		must(t, err)
		size, _ := f.Size()
		for range 20 {
			at, was := random.Int64N(min(size, 1<<random.IntN(20))), []byte{0}
			_, _ = f.ReadAt(was, at)
			_, err = f.WriteAt([]byte{was[0] ^ 1<<random.IntN(8)}, at)
			must(t, err)
			search(t, New(folder, log, block), gateways, part+1, gateways[part+random.IntN(part)])
			_, _ = f.WriteAt(was, at)
		}
		must(t, f.Truncate(inverseBytes+20))
		if check(x, 1, false); !x.Missed() {
			t.Error("it has not missed a damaged file")
		}
		invert(t, x, 1, last)
		check(x, 1, true)

		// A restore gives the positions to other gateways.
		for i := range gateways {
			gateways[i]++
			log.Heads[i].Gateway++
		}
		check(New(folder, log, block), 1, false)

		must(t, x.Prune(2*part+1))
		if names, _ := folder.List(); len(names) > 0 {
			t.Errorf("a trim has left %v", names)
		}
	}
}
