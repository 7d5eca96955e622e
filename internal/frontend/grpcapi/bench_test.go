package grpcapi

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/network/writepb"
)

// payloadBytes makes a record of about 250 bytes.
const payloadBytes = 160

// raw keeps the client's own encoding out of the measurements.
var raw = grpc.WithDefaultCallOptions(grpc.ForceCodecV2(newCodec()))

func encodedRequest(b *testing.B, writes int) []byte {
	message, err := proto.Marshal(weirpb.FromWrites(1, servicetest.Writes(writes, payloadBytes)))
	check(b, err)
	return message
}

func reportRate(b *testing.B, each int, unit string) {
	b.ReportMetric(float64(b.N*each)/b.Elapsed().Seconds(), unit)
}

func BenchmarkStream(b *testing.B) {
	for _, c := range []struct{ writes, inFlight int }{{1, 512}, {1000, 8}} {
		b.Run(fmt.Sprint(c.writes), func(b *testing.B) {
			d := open(b, setup{})
			d.fake.Answer.Store(&api.Result{Outcome: api.Committed, Position: 123_456_789})
			stream, request := d.openStream(raw), mem.BufferSlice{mem.SliceBuffer(encodedRequest(b, c.writes))}
			for range c.inFlight {
				check(b, stream.SendMsg(request))
			}
			var response rawMessage
			b.ReportAllocs()
			for b.Loop() {
				if err := errors.Join(stream.RecvMsg(&response), stream.SendMsg(request)); err != nil {
					b.Fatal(err)
				}
				limits.PutBuffer(response.bytes)
			}
			reportRate(b, c.writes, "writes/s")
		})
	}
}

func BenchmarkParse1000(b *testing.B) {
	message := encodedRequest(b, 1000)
	b.Run("handwritten", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			survey, err := writepb.SurveyRequest(message)
			check(b, err)
			(&request{&message, survey}).parse(nil).Release()
		}
	})
	b.Run("generated", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			check(b, proto.Unmarshal(message, new(weirpb.WriteRequest)))
		}
	})
}

func BenchmarkReadPage(b *testing.B) {
	d := open(b, setup{})
	d.fake.Commit(servicetest.Writes(api.MaxPageRecords, payloadBytes))
	conn, ctx := d.dial(raw), d.withToken(servicetest.ReadToken)
	b.ReportAllocs()
	for b.Loop() {
		var page rawMessage
		check(b, conn.Invoke(ctx, weirpb.Weir_Read_FullMethodName, &weirpb.ReadRequest{Limit: api.MaxPageRecords}, &page))
		limits.PutBuffer(page.bytes)
	}
	reportRate(b, api.MaxPageRecords, "records/s")
}

// BenchmarkRefuse is all that the front end does to refuse a write in a batch, and the client's part of the sockets.
// With -cpu 1, that is CPU time.
func BenchmarkRefuse(b *testing.B) {
	for _, writes := range []int{100, 500} {
		b.Run(fmt.Sprint(writes), func(b *testing.B) {
			d := open(b, setup{})
			d.fake.Answer.Store(&api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 50, Pace: 1000})
			stream, err := d.client(raw).WriteInParts(b.Context())
			check(b, err)
			request, response := mem.BufferSlice{mem.SliceBuffer(encodedRequest(b, writes))}, new(rawMessage)
			b.ReportAllocs()
			for b.Loop() {
				if err := errors.Join(stream.SendMsg(request), stream.RecvMsg(response)); err != nil {
					b.Fatal(err)
				}
				limits.PutBuffer(response.bytes)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*writes), "ns/write")
		})
	}
}
