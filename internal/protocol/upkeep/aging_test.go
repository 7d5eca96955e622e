package upkeep

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// footprint is what a validator's age could make grow. Each figure is in bytes, but for upkeep.
type footprint struct {
	folder, upkeep, startUp, replacement float64
}

// measure takes the mean over some retentions' worth of writes, since files come and go in lumps.
func (r *rig) measure(retention time.Duration) (f footprint) {
	const samples = 32
	for range samples {
		f.upkeep += r.run(retention/8).busy.Seconds() / samples
		f.folder += float64(r.Used()) / samples

		r.inStep, r.cost = true, cost{} // so that the reads are counted
		index, err := ids.Open(r, r.reader.Source(), ids.Options{Span: span})
		r.must(err)
		r.inStep = false
		f.startUp += (r.cost.busy.Seconds()*r.bytesPerSecond + float64(r.situation.Applied.Position-index.Covered())*payloadBytes) / samples

		joiner, err := ids.Open(memdisk.New(), nil, ids.Options{Span: span})
		r.must(err)
		joiner.SetPlan(ids.Plan{Horizon: r.situation.Horizon})
		for base := r.log.Base().Position; joiner.Sealed() < base; {
			reply, err := r.index.Serve(joiner.Want(base))
			r.must(err)
			r.must(joiner.Accept(reply))
			f.replacement += float64(len(reply)) / samples
		}
		f.replacement += float64(r.log.Bytes()) / samples
	}
	return f
}

func TestNothingGrowsThroughAHundredRetentions(t *testing.T) {
	t.Parallel()
	const retained, retention = 4 << 20, 3 * time.Second
	r := newRig(t, fastDisk, retained)
	r.forgetIDs()
	r.options.ReplayBytes, r.writesPerTick, r.level = segmentBytes, 200, record.Level2
	r.situation.Behind = true // which stops the scrub, whose reads would hide the rest
	r.run(2 * retention)
	young := r.measure(retention)
	r.run(94 * retention)
	old := r.measure(retention)
	t.Logf("after the second retention %+.3g, and after the hundredth %+.3g", young, old)
	if old.folder > 1.1*young.folder || old.upkeep > 1.1*young.upkeep || old.startUp > 1.1*young.startUp || old.replacement > 1.1*young.replacement {
		t.Error("some of that has grown by over a tenth")
	}
	if trimmed, kept := r.situation.Horizon, r.situation.Applied.Position-r.situation.Horizon; trimmed < 100*kept*4/5 { // a file more may be kept
		t.Errorf("only %d records were trimmed, and %d are kept", trimmed, kept)
	}
	r.checkIDs()
}
