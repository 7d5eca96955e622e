package upkeep

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestAVoterIndexesGatewaysOnlyOnceSearchedAndNeverInARush(t *testing.T) {
	for _, replica := range []bool{false, true} {
		r := newRig(t, referenceDisk, 0)
		r.reader.IndexTimes(r, 64)
		r.options.Times, r.writesPerTick, r.situation.HasLeader, r.situation.Replica = r.reader, 32, true, replica
		files := func(rush bool) (made, parts int) {
			r.situation.Rush = rush
			r.run(5 * time.Second)
			names, err := r.List()
			r.must(err)
			for _, name := range names {
				if strings.HasSuffix(name, ".gateways") {
					made++
				}
			}
			return made, int(r.situation.Applied.Position / (64 * 64))
		}
		want := func(when string, rush, all bool) {
			t.Helper()
			if made, parts := files(rush); all && made < parts-1 || !all && made > 0 || parts < 2 {
				t.Errorf("%s, %d of %d parts have a file, and replica is %v", when, made, parts, replica)
			}
		}
		want("with no search", false, replica)
		r.reader.TimeIndex().NextOf(1, r.situation.Applied.Position, &api.Filter{Gateway: "shop"}, 1)
		want("in a rush", true, replica)
		want("after it", false, true)
	}
}
