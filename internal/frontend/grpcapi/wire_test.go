package grpcapi

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/network/writepb"
)

// FuzzParseRequest holds the handwritten parser to the generated one.
func FuzzParseRequest(f *testing.F) {
	writes := servicetest.Writes(3, 40)
	writes[1].KeyVersion, writes[2].Payload = 300, nil
	message, err := proto.Marshal(weirpb.FromWrites(1<<40, writes))
	check(f, err)
	f.Add(message)
	f.Add(message[:len(message)-1])
	f.Add(append([]byte{0x7d, 1, 2, 3, 4, 0x10, 5, 0x12, 0}, message...)) // unknown, mistyped and empty fields

	f.Fuzz(func(t *testing.T, message []byte) {
		var want weirpb.WriteRequest
		valid := proto.Unmarshal(message, &want) == nil
		survey, err := writepb.SurveyRequest(message)
		if err != nil && valid {
			t.Fatalf("a valid message failed: %v", err)
		} else if err != nil || survey.Writes > api.MaxRequestWrites {
			return
		}
		tag, epoch, batch := survey.Tag, survey.Epoch, (&request{&message, survey}).parse(nil)
		defer batch.Release()
		if !valid {
			return // one bad write spoils the message for the generated code only
		}
		if tag != want.GetTag() || epoch != want.GetEpoch() || len(batch.Writes) != len(want.GetWrites()) {
			t.Fatalf("got tag %d and %d writes for %v", tag, len(batch.Writes), &want)
		}
		for i, w := range want.GetWrites() {
			got := batch.Writes[i]
			if len(w.GetId()) != len(got.ID) {
				w = &weirpb.Write{Id: make([]byte, len(got.ID))} // rejected
			}
			if got.Gateway != w.GetGateway() || !bytes.Equal(got.ID[:], w.GetId()) || got.KeyVersion != w.GetKeyVersion() ||
				!bytes.Equal(got.Payload, w.GetPayload()) || !bytes.Equal(got.Signature, w.GetSignature()) {
				t.Fatalf("parsed %v as %+v", w, got)
			}
		}
	})
}

// FuzzEncode holds the handwritten encoders to the generated decoders.
func FuzzEncode(f *testing.F) {
	f.Add("", []byte{}, uint32(0), false)
	f.Add(strings.Repeat("caf\xe9 ", 40), bytes.Repeat([]byte{7}, 200), uint32(70_000), true)
	f.Fuzz(func(t *testing.T, text string, data []byte, n uint32, flag bool) {
		clean := strings.ToValidUTF8(text, "?")
		result := api.Result{
			Outcome: []api.Outcome{api.Committed, api.Refused, api.Unknown, api.Invalid}[n%4], Position: uint64(n) << 30, Duplicate: flag,
			Reason: api.Conflict, RetryAfterMS: int64(n), Pace: float64(n) / 3, Field: "f", Message: text,
		}
		var response weirpb.WriteResponse
		check(t, proto.Unmarshal(writepb.AppendResult(writepb.AppendResult(writepb.AppendAnswerHead(nil, uint64(n), 2), &result), &result), &response))
		result.Message = clean
		if got := response.APIResults(); !reflect.DeepEqual(got, []api.Result{result, result}) || response.GetTag() != uint64(n) || response.GetEpoch() != 2 {
			t.Fatalf("%+v came back as %v", result, &response)
		}

		record := api.Record{Position: uint64(n), Gateway: clean, KeyVersion: n / 2, Payload: data, Signature: data[len(data)/2:]}
		if copy(record.ID[:], data); len(data) > 0 {
			record.Bundle = api.BundlePlace{Index: api.MaxBundleWrites - 1, Bundle: api.Bundle{Count: api.MaxBundleWrites, Seed: api.Seed(record.ID)}}
		}
		var page weirpb.Page
		check(t, proto.Unmarshal(appendPageEnd(appendRecord(nil, &record), 1, 2, 3), &page))
		if want := (&weirpb.Page{Records: []*weirpb.Record{weirpb.FromRecord(&record)}, Next: 1, Last: 2, Epoch: 3}); !proto.Equal(&page, want) {
			t.Fatalf("%+v came back as %v", record, &page)
		}
	})
}
