package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/weirlog/weir/internal/lab/check"
)

const (
	// packedBytes keeps a part's report under 200 KB, with base64 and the figures of its phases.
	packedBytes = 120_000
	// mostUnpacked bounds what a report that is read may expand to.
	mostUnpacked = 1 << 30
	mostChunks   = 512
	// gapPerStep is the gaps in acknowledgements that are left out, for each second in a row of a widened run.
	gapPerStep = 2 * time.Millisecond
)

// pack encodes a part's measurements for Merge, and gives up as little detail as makes them fit.
// A phase's counts, and its waits for acknowledgements and refusals, always stay exact.
func (r *Run) pack() ([]byte, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer encoder.Close()
	lean := *r
	lean.joinChunks(r.ChunkPositions)
	for max(len(lean.Chunks), len(lean.Sums)) > mostChunks && lean.ChunkPositions <= r.Cluster.LastPosition {
		lean.joinChunks(2 * lean.ChunkPositions)
	}
	for blurred := false; ; blurred = true {
		text, err := json.Marshal(&lean)
		if err != nil {
			return nil, err
		}
		packed := encoder.EncodeAll(text, nil)
		switch {
		case len(packed) <= packedBytes, blurred && lean.step() >= lean.end():
			return packed, nil
		case blurred:
			lean.widen()
		default:
			lean.ByPhase, lean.BySecond = lean.ByPhase.blurred(0, 2), lean.BySecond.blurred(3, 5)
			lean.Blurred = true
		}
	}
}

func unpack(packed []byte) (*Run, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostUnpacked))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	text, err := decoder.DecodeAll(packed, nil)
	if err != nil {
		return nil, err
	}
	run := new(Run)
	return run, json.Unmarshal(text, run)
}

func (r *Run) joinChunks(positions uint64) {
	r.ChunkPositions = max(r.ChunkPositions, positions, check.ChunkRecords)
	r.Chunks, r.Sums = check.JoinChunks(r.Chunks, r.ChunkPositions), check.JoinSums(r.Sums, r.ChunkPositions)
}

// blurred returns a copy with so many bits less precision in the waits for answers, and in the other histograms.
func (c *Cells) blurred(answerBits, otherBits int) (copied Cells) {
	for _, cell := range c.List {
		t := *cell
		t.Ack, t.Refusal = t.Ack.blurred(answerBits), t.Refusal.blurred(answerBits)
		for _, h := range []*Histogram{&t.Lag, &t.Settle, &t.Resend, &t.Demand, &t.FirstTryDemand, &t.DrainingDemand} {
			*h = h.blurred(otherBits)
		}
		copied.List = append(copied.List, &t)
	}
	return copied
}

// step is the length of a row.
func (r *Run) step() time.Duration { return time.Second << r.Widened }

// widen joins each two rows. It changes no memory that a copy of the Run shares.
func (r *Run) widen() {
	r.Widened++
	var cells Cells
	for _, cell := range r.BySecond.List {
		cells.At(Slot{Second: cell.Second / 2, Phase: cell.Phase, Group: cell.Group}).Merge(&cell.Tally)
	}
	r.BySecond = cells
	r.Outboxes, r.Reported, r.Costs = joinPairs(r.Outboxes, later), joinPairs(r.Reported, later), joinPairs(r.Costs, later)
	r.Samples = joinPairs(r.Samples, func(a, b Sample) Sample {
		b.Backlog, b.FollowerLag = max(a.Backlog, b.Backlog), max(a.FollowerLag, b.FollowerLag)
		b.VotersBehind = max(a.VotersBehind, b.VotersBehind)
		b.TailDelayMS = max(a.TailDelayMS, b.TailDelayMS)
		b.Growth.Add(a.Growth)
		return b
	})
	r.Activity = r.Activity.blurred(gapPerStep<<r.Widened, 1<<r.Widened)
}

func later[T any](_, b T) T { return b }

func joinPairs[T any](rows []T, join func(a, b T) T) (joined []T) {
	for pair := range slices.Chunk(rows, 2) {
		if joined = append(joined, pair[0]); len(pair) == 2 {
			joined[len(joined)-1] = join(pair[0], pair[1])
		}
	}
	return joined
}

// lostDetail says what pack has given up.
func (r *Run) lostDetail() (notes []string) {
	if r.Blurred {
		notes = append(notes, "to keep the parts' reports small, quantiles are rounded up further, but for each phase's of acknowledgements and refusals")
	}
	if r.Widened > 0 {
		notes = append(notes, fmt.Sprintf("each entry of seconds spans %v, and gaps of up to %v are left out", r.step(), gapPerStep<<r.Widened))
	}
	return notes
}
