package ingress

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// places is consecutive writes of a request.
type places struct{ at, count int32 }

func (p places) end() int32 { return p.at + p.count }

// candidate is the writes under one signature, which nothing has yet ruled out: a single write, or a bundle.
// Every step takes it whole. It has all that the steps need, so they never wait for a write's own memory.
type candidate struct {
	places
	gateway uint32
	size    int32 // as records
	// keyVersion is the log's number for its key, which the write may name otherwise.
	keyVersion uint32
	// charge is its size over its gateway's weight.
	weight, charge float32
	offer          flow.Offer
	// These are set once it has proved genuine. Its records are the scratch's rows from rowsAt until rowsEnd.
	attempt         attemptKey
	rowsAt, rowsEnd int32
	index           indexAnswer
	novelty         novelty
	holdsShare      bool
}

func (c *candidate) amount() record.Amount {
	return record.Amount{Writes: int64(c.count), Bytes: int64(c.size)}
}

// ruledOut is writes whose results are filled in, and have yet to be concluded. They may hold an attempt.
type ruledOut struct {
	places
	attempt attemptKey
}

// scratch is the working memory of one request.
type scratch struct {
	Request
	buffers
	place    *place
	gateways *state.Registry
	// oneEpoch is set if all its writes name the same, and behindRefusal if an earlier request has ended its sequence.
	oneEpoch, behindRefusal bool
	// screened is the candidates that were worth a signature check.
	screened record.Amount
	// genuine counts the writes that passed it.
	genuine  int64
	accepted int
	// room is what its next write meets, but for the bytes held. spare was the credit that was left before the check.
	room  flow.Room
	spare int64
	// Its attempts were added in the generation heldIn, or later. waiting is to await their answers.
	heldIn  uint16
	waiting *request
	// rows is from rowBuffers, or nil.
	rows *[]byte
}

// buffers is what a scratch keeps for the next request.
type buffers struct {
	// names has the gateway of each run of its candidates, and numbers theirs.
	names      []string
	numbers    []uint32
	candidates []candidate
	ruledOut   []ruledOut
	// unheld have been ruled out while they held shares.
	unheld  []candidate
	refused []refusal
	samples []sample
	failed  failures
}

func (s *scratch) reset() {
	if clear(s.names); s.rows != nil {
		rowBuffers.Put(s.rows)
	}
	*s = scratch{buffers: s.buffers}
	s.unheld, s.refused, s.samples = s.unheld[:0], s.refused[:0], s.samples[:0]
}

func (s *scratch) writes(p places) []api.Write { return s.Writes[p.at:p.end()] }

// amount is that of all the candidates.
func (s *scratch) amount() (all record.Amount) {
	for i := range s.candidates {
		all = all.Plus(s.candidates[i].amount())
	}
	return all
}

// keep leaves the candidates that pass a test, which must rule out the rest.
func (s *scratch) keep(passes func(*candidate) bool) {
	kept := 0
	for i := range s.candidates {
		if c := &s.candidates[i]; passes(c) {
			if kept != i {
				s.candidates[kept] = *c
			}
			kept++
		}
	}
	s.candidates = s.candidates[:kept]
}

// ruleOut gives a result to each of a candidate's writes. Only the first has its message, to keep the answer small.
func (s *scratch) ruleOut(c *candidate, result *api.Result) {
	s.Results[c.at] = *result
	for at := c.at + 1; at < c.end(); at++ {
		s.Results[at] = *result
		s.Results[at].Message = ""
	}
	if s.ruledOut = append(s.ruledOut, ruledOut{c.places, c.attempt}); c.holdsShare {
		s.unheld = append(s.unheld, *c)
	}
}

// ruleOutFrom gives the same result to every candidate but the first so many.
func (s *scratch) ruleOutFrom(kept int, result api.Result) {
	for i := kept; i < len(s.candidates); i++ {
		s.ruleOut(&s.candidates[i], &result)
	}
	s.candidates = s.candidates[:kept]
}

// concludeRuledOut makes final the results of those that have been ruled out since its last call. It needs no step.
func (in *Ingress) concludeRuledOut(s *scratch) {
	if len(s.ruledOut) == 0 {
		return
	}
	s.failed = s.failed[:0]
	for _, r := range s.ruledOut {
		if s.failed.add(s.Results[r.at].Reason, uint64(r.count)); r.attempt != 0 {
			in.attempts.takeBack(s, r.attempt)
		}
	}
	in.tally.fail(s.failed...)
	in.attempts.keepInDoubt(s)
	s.ruledOut = s.ruledOut[:0]
}

// appendSettled follows the last step. It lists the writes that were not accepted.
func (s *scratch) appendSettled(settled []int32) []int32 {
	var at int32
	for i := range s.candidates {
		for c := &s.candidates[i]; at < c.at; at++ {
			settled = append(settled, at)
		}
		at += s.candidates[i].count
	}
	for ; int(at) < len(s.Writes); at++ {
		settled = append(settled, at)
	}
	return settled
}
