package ingress

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

// request is one call of Submit. Once it has accepted writes, it belongs to the ingress's own goroutine.
type request struct {
	results       []api.Result
	unanswered    int
	deadline      time.Time
	done          func()
	onPart        func([]int32)
	known         []int32 // since the last onPart
	outboxReports []outboxes.Report
	favour        float64 // of the outbox that has sent it, if it is ordered
}

// answer is writes that a step has answered. If they have committed, it has left their results to be filled in after it.
type answer struct {
	request *request
	places
	committed bool
	gateway   uint32
	position  uint64 // of the first
	pace      float64
}

// answer does nothing if a timeout has answered the write already.
func (in *Ingress) answer(w *slot, result api.Result) {
	if r := w.request; r != nil {
		result.Pace = flow.Favoured(result.Pace, r.favour)
		w.request, r.results[w.at] = nil, result
		in.tally.count(&result)
		in.answers = append(in.answers, answer{request: r, places: places{w.at, 1}})
	}
}

func (in *Ingress) answerCommitted(w *slot, position uint64) {
	r := w.request
	if r == nil {
		return
	}
	w.request = nil
	in.tally.committed++
	if last := len(in.answers) - 1; w.nth > 0 && last >= 0 {
		if a := &in.answers[last]; a.request == r && a.committed && a.end() == w.at && a.position+uint64(a.count) == position {
			a.count++
			return
		}
	}
	in.answers = append(in.answers, answer{r, places{w.at, 1}, true, w.gateway, position, in.gate.Pace(w.gateway, w.usualCharge())})
}

// answering runs a step, and then tells the requests what it has answered.
func (in *Ingress) answering(step func()) {
	in.step(step)
	var advanced []*request
	gateways := in.State.Gateways.View()
	for i := range in.answers {
		a := &in.answers[i]
		r := a.request
		if a.committed {
			a.fillIn(gateways.AllowsBundles(a.gateway), in.waits.slow)
		}
		if r.unanswered -= int(a.count); r.unanswered == 0 {
			in.passOutboxReports(r)
			r.done()
		} else if r.onPart != nil {
			if len(r.known) == 0 {
				advanced = append(advanced, r)
			}
			for at := a.at; at < a.end(); at++ {
				r.known = append(r.known, at)
			}
		}
	}
	for _, r := range advanced {
		if r.unanswered > 0 {
			r.onPart(r.known)
		}
		r.known = r.known[:0]
	}
	clear(in.answers)
	in.answers = in.answers[:0]
	in.takeCharges(false)
}

// fillIn counts on results that are still empty.
func (a *answer) fillIn(allowsBundles, slow bool) {
	results, pace := a.request.results[a.at:a.end()], flow.Favoured(a.pace, a.request.favour)
	for i := range results {
		r := &results[i]
		r.Outcome, r.Position, r.Pace, r.Bundles, r.Slow = api.Committed, a.position+uint64(i), pace, allowsBundles, slow
	}
}
