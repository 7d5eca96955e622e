package upkeep

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	putOffRetention = 8 * segmentBytes
	peakRate        = 100 << 20
	roomForARush    = peakRate * int64(longestRush/time.Second)
)

// newFastRush is a rig in a rush, which upkeep takes for one at the peak's rate.
func newFastRush(t *testing.T, free int64) *rig {
	t.Parallel()
	r := newRig(t, peakRate, putOffRetention)
	r.options.ReplayBytes, r.leastPutOff = 16*segmentBytes, 2*segmentBytes
	r.writesPerTick, r.situation.Rush, r.indexing.rate = rushLoad, true, logRate{steadyBytes: peakRate, measuredAt: r.now}
	r.space = space{free: free, measured: true, measuredAt: r.now}
	return r
}

func (r *rig) wantTrimmedLog(when string) {
	r.t.Helper()
	if r.log.Bytes() > putOffRetention+8*segmentBytes {
		r.t.Fatalf("%s, the log has %d bytes", when, r.log.Bytes())
	}
	r.checkIDs()
}

func TestAFastRushWithRoomWritesNoIDAgainUntilThereIsSpareTime(t *testing.T) {
	r := newFastRush(t, roomForARush)
	c := r.run(5 * time.Second)
	if records := int(r.situation.Applied.Position); c.logRead > 0 || c.indexWritten > records || r.situation.TrimPoint.Index == 0 {
		t.Fatalf("for %d records, upkeep cost %+v, and the trim is at %v", records, c, r.situation.TrimPoint)
	}
	r.checkIDs()

	// A new process knows no rate, and has yet to measure the disk.
	options, index, saved, measured := r.options, r.index, r.checkpoints.saved, r.space
	r.Upkeep, r.step = New(options), nil
	r.Install(saved, index)
	r.leastPutOff = 2 * segmentBytes
	r.run(time.Second / 2)
	if r.space = measured; r.run(time.Second).logRead > 0 {
		t.Fatal("a restart in the rush read the log back")
	}

	r.writesPerTick, r.situation.Rush = normalLoad/5, false
	if c := r.run(5 * time.Second); c.logRead == 0 || c.busy > 5*time.Second/2 {
		t.Fatalf("in 5 s after the rush, upkeep cost %+v", c)
	}
	r.run(20 * time.Second)
	r.wantTrimmedLog("long after the rush")
}

func TestAFastRushWithLessRoomSealsFromMemory(t *testing.T) {
	r := newFastRush(t, roomForARush/2)
	if c := r.run(5 * time.Second); c.logRead > 0 {
		t.Errorf("upkeep cost %+v", c)
	}
	r.wantTrimmedLog("in the rush")
}

func TestSealingIsPutOffNoLongerOnceTheRoomHasGone(t *testing.T) {
	r := newFastRush(t, roomForARush)
	r.run(3 * time.Second)
	r.space.free = 1 << 30
	r.run(12 * time.Second)
	r.wantTrimmedLog("in the rush")
}

// A peer with less room has deleted those files, so only sealed IDs can mend its index.
func TestIDsThatAreAskedForAreNotPutOff(t *testing.T) {
	r := newFastRush(t, roomForARush)
	r.run(3 * time.Second)
	peer, err := ids.Open(memdisk.New(), nil, ids.Options{Span: span})
	r.must(err)
	base := r.situation.TrimPoint.Position / 2
	for began := r.now; peer.Sealed() < base; r.run(time.Second / 4) {
		if reply, err := r.index.Serve(peer.Want(base)); err == nil {
			r.must(peer.Accept(reply))
		} else if r.now.Sub(began) > 5*time.Second {
			t.Fatal(err)
		}
	}
	if r.run(time.Second); r.index.Sealed() > base+span {
		t.Errorf("a request through position %d had IDs sealed through %d", base, r.index.Sealed())
	}
}

// An archive begins at the trim point. Until it has the earlier IDs it cannot be restored, and holds back every trim.
func TestTheIDsThatANewArchiveNeedsAreNotPutOff(t *testing.T) {
	r := newFastRush(t, roomForARush)
	r.run(3 * time.Second)
	cluster, start := r.options.State.Cluster(), r.situation.TrimPoint.Position
	cluster.Archive = &wire.Archive{Progress: &wire.ArchiveProgress{Epoch: cluster.Epoch, After: start}}
	if r.run(5 * time.Second); r.index.Sealed() < start {
		t.Errorf("the archive starts after position %d, and IDs are sealed through %d", start, r.index.Sealed())
	}
}
