//go:build extras && linux

package floods

import (
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
)

// sameBytes lets all callers send one encoded request, and drops the answers.
type sameBytes struct{}

func (sameBytes) Name() string                         { return "proto" }
func (sameBytes) Unmarshal(mem.BufferSlice, any) error { return nil }
func (sameBytes) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (s *site) grpcFloods() (floods []flood) {
	const shared = callers / 1000 // connections, each nearly at its limit on calls
	weir, health := "/"+weirpb.Weir_ServiceDesc.ServiceName+"/", "/"+grpc_health_v1.Health_ServiceDesc.ServiceName+"/"
	large, many := weirpb.FromWrites(1, s.writes(15, api.MaxPayloadBytes)), weirpb.FromWrites(1, s.writes(api.MaxRequestWrites, 1))
	small, own, filter := weirpb.FromWrites(1, s.writes(1, 24<<10)), s.ownLookup(api.OwnLookup{ID: s.large}), &weirpb.Filter{Gateway: gateway}
	lookup := &weirpb.LookupRequest{Gateway: gateway, Id: s.large[:]}
	describe := &grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: weirpb.Weir_ServiceDesc.ServiceName},
	}
	for _, r := range []struct {
		name, method string
		request      proto.Message
		connections  int
	}{
		{"Info", weir + "Info", &weirpb.InfoRequest{}, shared},
		{"Info,large", weir + "Info", large, shared},
		{"Info,apart", weir + "Info", &weirpb.InfoRequest{}, callers},
		{"Write,large", weir + "Write", large, shared},
		{"Write,large,apart", weir + "Write", large, callers},
		{"Write,many,few", weir + "Write", many, shared},
		{"Write,many", weir + "Write", many, shared},
		{"Write,free,apart", weir + "Write", small, callers},
		{"WriteStream,large", weir + "WriteStream", large, shared},
		{"WriteStream,many", weir + "WriteStream", many, shared},
		{"WriteStream,free,apart", weir + "WriteStream", small, callers},
		{"WriteOrdered", weir + "WriteOrdered", &weirpb.OrderedWriteRequest{Writes: many.GetWrites()[:200], Sequence: s.large[:], Offset: 1}, shared},
		{"Read", weir + "Read", &weirpb.ReadRequest{From: 1}, shared},
		{"ReadFiltered", weir + "ReadFiltered", &weirpb.FilteredReadRequest{Filter: filter}, shared},
		{"Tail", weir + "Tail", &weirpb.TailRequest{From: 1}, shared},
		{"TailFiltered", weir + "TailFiltered", &weirpb.FilteredTailRequest{Filter: filter}, shared},
		{"Lookup", weir + "Lookup", lookup, shared},
		{"Lookup,apart", weir + "Lookup", lookup, callers},
		{"LookupOwn", weir + "LookupOwn", &weirpb.OwnLookupRequest{Gateway: gateway, Id: own.ID[:], Signature: own.Signature}, shared},
		{"CheckIn", weir + "CheckIn", weirpb.FromCheckIn(s.checkIn()), shared},
		{"Check", health + "Check", &grpc_health_v1.HealthCheckRequest{}, shared},
		{"List", health + "List", &grpc_health_v1.HealthListRequest{}, shared},
		{"Watch", health + "Watch", &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("a", 4000)}, shared},
		{"Reflection", grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, describe, shared},
		{"Reflection,alpha", "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", describe, shared},
	} {
		request, _ := proto.Marshal(r.request) // of generated messages
		floods = append(floods, flood{"grpc," + r.name, func(ctx context.Context, s *site) func(int) string {
			conns := make([]*grpc.ClientConn, r.connections)
			for i := range conns {
				// It fails only for a bad address or option.
				conns[i], _ = grpc.NewClient("passthrough:///"+s.GRPCAddrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithStaticStreamWindowSize(64<<10), grpc.WithReadBufferSize(4<<10), grpc.WithWriteBufferSize(4<<10))
				context.AfterFunc(ctx, func() { conns[i].Close() })
			}
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.Token())
			return func(caller int) string {
				return status.Code(call(ctx, conns[caller%len(conns)], caller, r.method, request)).String()
			}
		}})
	}
	return floods
}

func call(ctx context.Context, conn *grpc.ClientConn, caller int, method string, request []byte) error {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method,
		grpc.ForceCodecV2(sameBytes{}), grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes))
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(request), stream.CloseSend() // RecvMsg reports their failures
	dawdleIfOdd(ctx, caller)
	for err == nil {
		err = stream.RecvMsg(nil)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
