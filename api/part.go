package api

import "errors"

// TypeParts, in the Accept header of a request to PathWrites, asks for an answer in parts, with one Part to a line.
const TypeParts = "application/x-ndjson"

// Part is some of a request's results. A first part has those that were known at once, and comes only if
// other writes of the request were accepted. The last part has the rest.
type Part struct {
	Runs []Run `json:"runs"`
	Last bool  `json:"last,omitempty"`
}

// Run is the result of Count consecutive writes, of which First is counted from zero.
// If they have committed, their positions rise by one from the result's.
type Run struct {
	First  uint32 `json:"first"`
	Count  uint32 `json:"count"`
	Result Result `json:"result"`
}

// Extend adds the result of a write, if that continues the run.
func (r *Run) Extend(at int, result *Result) bool {
	first, position := &r.Result, r.Result.Position
	if first.Outcome == Committed {
		position += uint64(r.Count)
	}
	if r.Count == 0 || uint32(at) != r.First+r.Count || result.Position != position || result.RetryAfterMS != first.RetryAfterMS {
		return false
	}
	same := *result
	if same.Position = first.Position; same != *first {
		return false
	}
	r.Count++
	return true
}

var errBadPart = errors.New("the answer does not have exactly one result for each write")

// Fill puts the part's results in their places, which must be zero. After the last part, every place must be filled.
func (p *Part) Fill(results []Result) error {
	for i := range p.Runs {
		run := &p.Runs[i]
		if uint64(run.First)+uint64(run.Count) > uint64(len(results)) {
			return errBadPart
		}
		result := run.Result
		for at := run.First; at < run.First+run.Count; at++ {
			if results[at].Outcome != "" {
				return errBadPart
			}
			if results[at] = result; result.Outcome == Committed {
				result.Position++
			}
		}
	}
	for i := 0; p.Last && i < len(results); i++ {
		if results[i].Outcome == "" {
			return errBadPart
		}
	}
	return nil
}
