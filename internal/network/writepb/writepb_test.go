package writepb

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
)

func FuzzARequestIsWhatGeneratedCodeReads(f *testing.F) {
	f.Add([]byte{}, uint32(0), false)
	f.Add(bytes.Repeat([]byte{7}, 20_000), ^uint32(0), true)
	f.Fuzz(func(t *testing.T, payload []byte, n uint32, flag bool) {
		head := Head{Tag: uint64(n) << 20, Order: api.Order{Sequence: api.ID{1}, Offset: n, Epoch: 3}, Ordered: true}
		w := api.Write{Gateway: strings.Repeat("g", api.MaxNameBytes), ID: api.ID{2}, Payload: payload, Signature: make([]byte, api.SignatureBytes), KeyVersion: n, Void: flag}
		if flag {
			w.Bundle = api.Bundle{Count: api.MaxBundleWrites, Seed: api.Seed{3}}
		}
		w.Outbox = api.OutboxReport{Given: true, Waiting: n, OldestMS: n, Source: n, TimeUS: int64(n) << 20, Spelling: api.StatedSpelling(n)}
		want := &weirpb.StreamedWriteRequest{
			Tag: head.Tag, Writes: weirpb.FromWrites(0, []api.Write{w}).GetWrites(), Sequence: head.Sequence[:], Offset: n, Epoch: 3, Ordered: true,
		}
		message, got := AppendWrite(AppendHead(nil, head), &w), new(weirpb.StreamedWriteRequest)
		if err := proto.Unmarshal(message, got); err != nil || !proto.Equal(got, want) || len(AppendWrite(nil, &w)) > len(payload)+MaxWriteBytes {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
		var parsed api.Write
		if encoded, _ := NextWrite(message); ParseWrite(encoded, &parsed) != nil || parsed.Bundle != w.Bundle {
			t.Fatalf("the bundle %+v came back as %+v", w.Bundle, parsed.Bundle)
		}
		if survey, err := SurveyRequest(message); err != nil || survey != (Survey{Head: head, Writes: 1}) {
			t.Fatalf("got %+v, %v", survey, err)
		}
	})
}

func FuzzAnAnswerIsWhatGeneratedCodeWrites(f *testing.F) {
	f.Add("", uint32(0), false)
	f.Add(strings.Repeat("café ", 40), uint32(70_001), true)
	f.Fuzz(func(t *testing.T, text string, n uint32, flag bool) {
		result := &weirpb.Result{
			Outcome: weirpb.Outcome(1 + n%4), Position: uint64(n) << 30, Duplicate: flag, Void: flag, Bundles: flag, Reason: "over_share",
			RetryAfterMs: int64(n), Pace: float64(n) / 3, Scope: "validator", Field: "id", Message: strings.ToValidUTF8(text, "?"),
		}
		part := &weirpb.WritePart{Tag: 9, Epoch: 2, Runs: []*weirpb.Run{{Count: 1, Result: result}, {First: 1, Count: 1, Result: result}}, Last: true}
		want := api.Part{Runs: []api.Run{{Count: 1, Result: result.API()}, {First: 1, Count: 1, Result: result.API()}}, Last: true}
		var got Answer
		for _, generated := range []proto.Message{part, &weirpb.WriteResponse{Tag: 9, Epoch: 2, Results: []*weirpb.Result{result, result}}} {
			message, _ := proto.Marshal(generated)
			if err := got.Parse(message); err != nil || got.Tag != 9 || got.Epoch != 2 || !reflect.DeepEqual(got.Part, want) {
				t.Fatalf("%v reads as %+v, %v", generated, got, err)
			}
			if got.Parse(message[:len(message)-5]) == nil {
				t.Fatal("a cut answer passes")
			}
		}
		back := new(weirpb.WritePart)
		err := proto.Unmarshal(AppendLast(AppendRun(AppendRun(AppendAnswerHead(nil, 9, 2), &want.Runs[0]), &want.Runs[1])), back)
		if err != nil || !proto.Equal(back, part) {
			t.Fatalf("got %v, %v; want %v", back, err, part)
		}
	})
}

func TestUnlikeResultsAndUnknownOutcomesReadAsGeneratedCodeReadsThem(t *testing.T) {
	refusal := &weirpb.Result{Outcome: weirpb.Outcome_OUTCOME_REFUSED, Reason: "over_share", RetryAfterMs: 30, Pace: 2.5, Scope: "validator"}
	response := &weirpb.WriteResponse{Results: []*weirpb.Result{
		{}, {Outcome: weirpb.Outcome_OUTCOME_COMMITTED, Position: 1 << 40, Duplicate: true}, refusal, refusal, {Outcome: 99},
		{Outcome: weirpb.Outcome_OUTCOME_INVALID, Reason: "malformed", Field: "id", Message: "is short"},
	}}
	var answer Answer
	got := make([]api.Result, len(response.Results))
	message, err := proto.Marshal(response)
	if err := errors.Join(err, answer.Parse(message), answer.Fill(got)); err != nil || !reflect.DeepEqual(got, response.APIResults()) {
		t.Errorf("got %+v, %v", got, err)
	}
}
