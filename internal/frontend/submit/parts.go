package submit

import (
	"slices"

	"github.com/weirlog/weir/api"
)

// HasFirstPart reports, once Submit has returned, whether some results are known already while others are not.
func (b *Batch) HasFirstPart() bool { return len(b.settled) > 0 && len(b.settled) < len(b.Results) }

// AppendFirstPart encodes the results that were known when Submit returned. It need not wait for done.
func (b *Batch) AppendFirstPart(dst []byte, encode func([]byte, *api.Run) []byte) []byte {
	rejected := b.rejected
	for _, at := range b.settled {
		if len(rejected) > 0 && rejected[0].index == int(at) { // finish may be writing that result just now
			failure := Failure(rejected[0].cause)
			dst, rejected = b.runs.add(dst, int(at), &failure, encode), rejected[1:]
		} else {
			dst = b.runs.add(dst, int(at), &b.Results[at], encode)
		}
	}
	return b.runs.end(dst, encode)
}

// AppendMiddlePart is for OnMiddlePart.
func (b *Batch) AppendMiddlePart(dst []byte, known []int32, encode func([]byte, *api.Run) []byte) []byte {
	for _, at := range known {
		dst = b.middleRuns.add(dst, int(at), &b.Results[at], encode)
	}
	b.told = append(b.told, known...)
	return b.middleRuns.end(dst, encode)
}

// AppendLastPart encodes the results that are in no earlier part. It is called once.
func (b *Batch) AppendLastPart(dst []byte, encode func([]byte, *api.Run) []byte) []byte {
	if b.HasFirstPart() {
		b.told = append(b.told, b.settled...)
	}
	told := b.told
	slices.Sort(told)
	for at := range b.Results {
		if len(told) > 0 && int(told[0]) == at {
			told = told[1:]
		} else {
			dst = b.runs.add(dst, at, &b.Results[at], encode)
		}
	}
	return b.runs.end(dst, encode)
}

// runs joins the results of the part that is being encoded.
type runs struct{ open api.Run }

func (r *runs) add(dst []byte, at int, result *api.Result, encode func([]byte, *api.Run) []byte) []byte {
	if !r.open.Extend(at, result) {
		dst = r.end(dst, encode)
		r.open = api.Run{First: uint32(at), Count: 1, Result: *result}
	}
	return dst
}

func (r *runs) end(dst []byte, encode func([]byte, *api.Run) []byte) []byte {
	if r.open.Count > 0 {
		dst = encode(dst, &r.open)
		r.open.Count = 0
	}
	return dst
}
