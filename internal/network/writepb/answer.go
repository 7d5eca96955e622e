package writepb

import (
	"math"
	"strings"
	"unique"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	pf "github.com/weirlog/weir/internal/base/protofields"
)

// A WriteResponse has results, and a WritePart has runs.
const (
	answerTag, answerResults, answerEpoch, answerRuns, answerLast = 1, 2, 3, 4, 5

	runFirst, runCount, runResult = 1, 2, 3

	resultOutcome, resultPosition, resultDuplicate, resultReason          = 1, 2, 3, 4
	resultRetryAfter, resultPace, resultField, resultMessage, resultScope = 5, 6, 7, 8, 15

	resultBundles, resultSlow = 9, 10

	paceTag = resultPace<<3 | byte(protowire.Fixed64Type)
)

// AppendAnswerHead begins a WriteResponse or a WritePart.
func AppendAnswerHead(dst []byte, tag, epoch uint64) []byte {
	return pf.AppendVarint(pf.AppendVarint(dst, answerTag, tag), answerEpoch, epoch)
}

// AppendResult adds to a WriteResponse.
func AppendResult(dst []byte, r *api.Result) []byte {
	var scratch [96]byte
	result := encodeResult(scratch[:0], r)
	return append(pf.AppendLength(dst, answerResults, len(result)), result...)
}

// AppendRun adds to a WritePart.
func AppendRun(dst []byte, r *api.Run) []byte {
	var scratch [96]byte
	result := encodeResult(scratch[:0], &r.Result)
	dst = pf.AppendLength(dst, answerRuns, pf.SizeVarint(uint64(r.First))+pf.SizeVarint(uint64(r.Count))+pf.SizeBytes(len(result)))
	return pf.AppendBytes(pf.AppendVarint(pf.AppendVarint(dst, runFirst, uint64(r.First)), runCount, uint64(r.Count)), runResult, result)
}

// AppendLast makes a WritePart its request's last.
func AppendLast(dst []byte) []byte { return pf.AppendVarint(dst, answerLast, 1) }

func encodeResult(b []byte, r *api.Result) []byte {
	b = pf.AppendVarint(b, resultOutcome, uint64(weirpb.FromOutcome(r.Outcome)))
	b = pf.AppendVarint(b, resultPosition, r.Position)
	b = pf.AppendVarint(b, resultDuplicate, protowire.EncodeBool(r.Duplicate))
	b = pf.AppendBytes(b, resultReason, r.Reason)
	b = pf.AppendVarint(b, resultRetryAfter, uint64(r.RetryAfterMS))
	if r.Pace != 0 {
		b = protowire.AppendFixed64(append(b, paceTag), math.Float64bits(r.Pace))
	}
	if r.Field != "" || r.Message != "" { // one string that is not UTF-8 would make a client discard the whole answer
		b = pf.AppendBytes(pf.AppendBytes(b, resultField, strings.ToValidUTF8(r.Field, "?")), resultMessage, strings.ToValidUTF8(r.Message, "?"))
	}
	b = pf.AppendVarint(b, resultBundles, protowire.EncodeBool(r.Bundles))
	b = pf.AppendVarint(b, resultSlow, protowire.EncodeBool(r.Slow))
	return append(pf.AppendBytes(b, resultScope, r.Scope), Void(r.Void)...)
}

// Answer is a WritePart or a WriteResponse. The latter reads as a last part.
type Answer struct {
	Tag, Epoch uint64
	api.Part
	// texts holds the last of each, which most results repeat.
	texts struct{ reason, scope, field, message string }
}

// Parse reuses the room of the last answer, and keeps nothing of the message.
func (a *Answer) Parse(message []byte) error {
	a.Tag, a.Epoch, a.Runs, a.Last = 0, 0, a.Runs[:0], false
	f, whole := pf.Scanner{Rest: message}, true
	for whole && f.Next() {
		switch {
		case f.IsBytes(answerRuns):
			a.Runs = append(a.Runs, api.Run{Result: api.Result{Outcome: api.Unknown}})
			whole = a.parseRun(f.Bytes, &a.Runs[len(a.Runs)-1])
		case f.IsBytes(answerResults):
			a.Runs, a.Last = append(a.Runs, api.Run{First: uint32(len(a.Runs)), Count: 1, Result: api.Result{Outcome: api.Unknown}}), true
			whole = a.parseResult(f.Bytes, &a.Runs[len(a.Runs)-1].Result)
		case f.IsVarint(answerTag):
			a.Tag = f.Varint
		case f.IsVarint(answerEpoch):
			a.Epoch = f.Varint
		case f.IsVarint(answerLast):
			a.Last = f.Varint != 0
		}
	}
	if f.Broken || !whole {
		return ErrNotProtobuf
	}
	return nil
}

func (a *Answer) parseRun(message []byte, r *api.Run) (whole bool) {
	f := pf.Scanner{Rest: message}
	for f.Next() {
		switch {
		case f.IsVarint(runFirst):
			r.First = uint32(f.Varint)
		case f.IsVarint(runCount):
			r.Count = uint32(f.Varint)
		case f.IsBytes(runResult) && !a.parseResult(f.Bytes, &r.Result):
			return false
		}
	}
	return !f.Broken
}

func (a *Answer) parseResult(message []byte, r *api.Result) (whole bool) {
	f := pf.Scanner{Rest: message}
	for field := f.Rest; f.Next(); field = f.Rest {
		switch {
		case f.IsVarint(resultOutcome):
			r.Outcome = weirpb.Outcome(f.Varint).API()
		case f.IsVarint(resultPosition):
			r.Position = f.Varint
		case f.IsVarint(resultDuplicate):
			r.Duplicate = f.Varint != 0
		case f.IsVarint(resultRetryAfter):
			r.RetryAfterMS = int64(f.Varint)
		case field[0] == paceTag:
			pace, _ := protowire.ConsumeFixed64(field[1:])
			r.Pace = math.Float64frombits(pace)
		case f.IsBytes(resultReason):
			r.Reason = api.Reason(Reuse(&a.texts.reason, f.Bytes))
		case f.IsBytes(resultScope):
			r.Scope = api.Scope(Reuse(&a.texts.scope, f.Bytes))
		case f.IsBytes(resultField):
			r.Field = Reuse(&a.texts.field, f.Bytes)
		case f.IsBytes(resultMessage):
			r.Message = Reuse(&a.texts.message, f.Bytes)
		case f.IsVarint(fieldVoid):
			r.Void = f.Varint != 0
		case f.IsVarint(resultBundles):
			r.Bundles = f.Varint != 0
		case f.IsVarint(resultSlow):
			r.Slow = f.Varint != 0
		}
	}
	return !f.Broken
}

// Reuse returns a copy of a text, without making one if it is the same as the last.
func Reuse[T ~string | []byte](last *string, text T) string {
	if len(text) == 0 {
		return ""
	}
	if *last != string(text) {
		*last = unique.Make(string(text)).Value()
	}
	return *last
}
