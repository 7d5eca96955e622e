package submit

import "github.com/weirlog/weir/api"

// HasFirstPart reports, once Submit has returned, whether some results are known already while others are not.
func (b *Batch) HasFirstPart() bool { return len(b.settled) > 0 && len(b.settled) < len(b.Results) }

// AppendFirstPart encodes the results that were known when Submit returned. It need not wait for done.
func (b *Batch) AppendFirstPart(dst []byte, encode func([]byte, *api.Run) []byte) []byte {
	rejected := b.rejected
	for _, at := range b.settled {
		if len(rejected) > 0 && rejected[0].index == int(at) { // finish may be writing that result just now
			failure := Failure(rejected[0].cause)
			dst, rejected = b.add(dst, int(at), &failure, encode), rejected[1:]
		} else {
			dst = b.add(dst, int(at), &b.Results[at], encode)
		}
	}
	return b.endRun(dst, encode)
}

// AppendLastPart encodes the results that are in no first part.
func (b *Batch) AppendLastPart(dst []byte, encode func([]byte, *api.Run) []byte) []byte {
	var told []int32
	if b.HasFirstPart() {
		told = b.settled
	}
	for at := range b.Results {
		if len(told) > 0 && int(told[0]) == at {
			told = told[1:]
		} else {
			dst = b.add(dst, at, &b.Results[at], encode)
		}
	}
	return b.endRun(dst, encode)
}

func (b *Batch) add(dst []byte, at int, result *api.Result, encode func([]byte, *api.Run) []byte) []byte {
	if !b.run.Extend(at, result) {
		dst = b.endRun(dst, encode)
		b.run = api.Run{First: uint32(at), Count: 1, Result: *result}
	}
	return dst
}

func (b *Batch) endRun(dst []byte, encode func([]byte, *api.Run) []byte) []byte {
	if b.run.Count > 0 {
		dst = encode(dst, &b.run)
		b.run.Count = 0
	}
	return dst
}
