package writepath

import (
	"flag"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

var seeds = flag.Uint64("seeds", 200, "how many seeds to run")

func TestNoOrderOfStagesCommitsTwiceOrAnswersWrongly(t *testing.T) {
	reached := map[string]int{}
	for seed := range *seeds {
		w := newWorld(t, seed, reached)
		w.settle()
		for range 6 {
			w.runUnevenly(1000, w.sendUnordered, w.sendUnordered, w.sendOrdered)
		}
		w.settle()
		w.checkLog()
	}
	t.Log(reached)
	for _, answer := range []string{"committed", "duplicate", "conflict", "voided", "retired_key", "out_of_order", "leader_lost", "no_leader"} {
		if reached[answer] == 0 {
			t.Errorf("no write was answered %s", answer)
		}
	}
}

// runUnevenly gives each stage a speed, at which some stand still and others race ahead.
func (w *world) runUnevenly(steps int, sends ...func()) {
	var urn []func()
	for _, stage := range w.stages() {
		urn = append(urn, slices.Repeat([]func(){stage}, pick(w.random, 0, 2, 10, 10, 10, 40, 40))...)
	}
	urn = append(urn, slices.Repeat(sends, pick(w.random, 2, 8))...)
	for range steps {
		switch w.random.IntN(1500) {
		case 0:
			w.rotateKey()
		case 1:
			w.breakLink()
		default:
			pick(w.random, urn...)()
		}
	}
}

// settle runs every stage in turn, until all is answered and no credit is in use.
func (w *world) settle() {
	stages := w.stages()
	for range 10_000 {
		for _, stage := range stages {
			stage()
		}
		settled := w.sequencer.Drained() && w.applied == uint64(len(w.entries))
		for _, in := range w.ingresses {
			settled = settled && in.Ready() && in.Status().Backlog == 0
		}
		if settled && !slices.ContainsFunc(w.requests, func(r *request) bool { return !r.answered }) {
			return
		}
	}
	w.failf("the backlog does not drain")
}

// checkAnswer holds an answer to what had committed when it was given.
func (w *world) checkAnswer(r *request) {
	if r.answered {
		w.failf("a request was answered twice")
	}
	r.answered = true
	for i, result := range r.results {
		write := &r.writes[i]
		switch {
		case result.Duplicate:
			w.reached["duplicate"]++
		case result.Void:
			w.reached["voided"]++
		case result.Outcome == api.Committed:
			w.reached["committed"]++
		case result.Outcome == "":
			w.failf("%v has no answer", write.ID)
		default:
			w.reached[string(result.Reason)]++
		}
		if result.Reason == api.RetiredKey && write.KeyVersion > w.state.Gateways.ByName(write.Gateway).Retired {
			w.failf("the key of %v is not retired", write.ID)
		}
		if result.Outcome != api.Committed && result.Reason != api.Conflict {
			continue
		}
		position := w.at[w.keyOf(write)]
		if position == 0 || position != result.Position || w.log[position-1].index > w.committed {
			w.failf("%v was answered %+v, but is uncommitted or at position %d", write.ID, result, position)
		}
		holder := w.log[position-1]
		same := holder.Void == write.Void && slices.Equal(holder.Payload, write.Payload)
		if same != (result.Outcome == api.Committed) || result.Void != (holder.Void && !same) {
			w.failf("%v was answered %+v, and the log holds %q for it", write.ID, result, holder.Payload)
		}
	}
}

// checkLog holds the final log to the requests: each record came from an attempt that
// was not turned away, only one attempt was told that it is new, and orders were kept.
func (w *world) checkLog() {
	possible, answeredNew := make([]bool, len(w.log)+1), make([]bool, len(w.log)+1)
	for _, r := range w.requests {
		line := slices.Concat(r.earlier, r.writes)
		for i, result := range r.results {
			position := w.at[w.keyOf(&r.writes[i])]
			if position == 0 {
				continue
			}
			if nth := len(r.earlier) + i; r.order != nil && nth > 0 {
				if before := w.at[w.keyOf(&line[nth-1])]; before == 0 || before > position {
					w.failf("position %d was to follow a write that is at %d", position, before)
				}
			}
			isNew := result.Outcome == api.Committed && !result.Duplicate
			if isNew && answeredNew[position] {
				w.failf("two attempts were told that they made position %d", position)
			}
			answeredNew[position] = answeredNew[position] || isNew
			holder := w.log[position-1]
			sent := slices.Equal(holder.Signature, r.writes[i].Signature) && slices.Equal(holder.Payload, r.writes[i].Payload)
			possible[position] = possible[position] || sent && (isNew || result.Outcome == api.Unknown)
		}
	}
	if i := slices.Index(possible[1:], false); i >= 0 {
		w.failf("position %d holds a write that was never sent, or was always turned away", i+1)
	}
}
