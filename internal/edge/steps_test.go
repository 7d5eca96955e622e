package edge

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/submit"
	"github.com/weirlog/weir/internal/network/writepb"
)

// sampling is an edge that sends the first write of each request ahead.
type sampling struct{ edge }

func (s sampling) Forward(batches ...*submit.Batch) { s.sendAlone(batches[0], 1) }

// inTwoSteps sends two writes, and has a validator answer each.
func inTwoSteps(t *testing.T, first api.Write, validator func(step int, w api.Write) (api.Result, uint64)) *submit.Batch {
	f, b, step := newForwarder(new(metrics.Edge), &limits.New(testLimits).Bytes), submit.New(2), 0
	*b.Add(), *b.Add(), b.From = first, newWrite("b"), new(limits.Conn)
	f.send = func(m *message) {
		var w api.Write
		if encoded, _ := writepb.NextWrite(*m.encoded); writepb.ParseWrite(encoded, &w) != nil {
			t.Fatal("a step has no write")
		}
		step++
		result, epoch := validator(step, w)
		f.answer(m, epoch, []api.Result{result})
	}
	if b.Submit(submit.ToEdge(sampling{edge{forwarder: f}}), &metrics.OfEdge(f.counts).Acks, func() {}); step != 2 {
		t.Fatalf("it took %d steps", step)
	}
	return b
}

func TestARequestInStepsStatesTheEpochOfItsPositions(t *testing.T) {
	for current := 1; current <= 2; current++ {
		b := inTwoSteps(t, newWrite("a"), func(step int, _ api.Write) (api.Result, uint64) {
			if step == current {
				return api.Result{Outcome: api.Committed, Position: 9}, 7
			}
			return api.Result{Outcome: api.Refused, Reason: api.CatchingUp}, api.FirstEpoch
		})
		if b.Epoch != 7 {
			t.Errorf("step %d committed in epoch 7, and the answer states %d", current, b.Epoch)
		}
	}
}

// The report is how a validator knows an outbox of release 0.4.0, and the level may rise between two steps.
func TestEachStepHasTheRequestsReport(t *testing.T) {
	first := newWrite("a")
	first.Outbox = api.OutboxReport{Given: true, Source: 5}
	inTwoSteps(t, first, func(step int, w api.Write) (api.Result, uint64) {
		if w.Outbox != first.Outbox {
			t.Errorf("step %d has the report %+v", step, w.Outbox)
		}
		return api.Result{Outcome: api.Committed, Position: uint64(step)}, api.FirstEpoch
	})
}
