package grpcapi

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestEveryMethodIsServed(t *testing.T) {
	served := open(t, setup{}).grpc.GetServiceInfo()[weirpb.Weir_ServiceDesc.ServiceName].Methods
	declared := weirpb.File_weir_proto.Services().Get(0).Methods()
	if len(served) != declared.Len() {
		t.Errorf("%d methods are served, and %d declared", len(served), declared.Len())
	}
}

func TestInfoOverTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil) // only for its certificate
	certified.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certified.Certificate())

	d := open(t, setup{tls: &tls.Config{Certificates: certified.TLS.Certificates}})
	secured := d.client(grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: roots})))
	response, err := secured.Info(t.Context(), &weirpb.InfoRequest{})
	check(t, err)
	if info, err := response.API(); err != nil || !reflect.DeepEqual(info, d.fake.Info()) {
		t.Errorf("got %+v, %v", info, err)
	}
	if _, err := d.client().Info(t.Context(), &weirpb.InfoRequest{}); status.Code(err) != codes.Unavailable {
		t.Errorf("in plain text got %v", err)
	}
}

func TestUnaryWrite(t *testing.T) {
	d := open(t, setup{})
	client := d.client()
	request := weirpb.FromWrites(42, servicetest.Writes(3, 160))
	request.Writes[1].Id = []byte("short")
	response, err := client.Write(t.Context(), request)
	check(t, err)
	want := []api.Result{
		{Outcome: api.Committed, Position: 1},
		{Outcome: api.Invalid, Reason: api.Malformed, Field: "id", Message: "must be 16 bytes, not 5"},
		{Outcome: api.Committed, Position: 2},
	}
	if got := response.APIResults(); !reflect.DeepEqual(got, want) || response.GetTag() != 42 || response.GetEpoch() != servicetest.Epoch {
		t.Errorf("got %v", response)
	}

	_, err = client.Write(t.Context(), weirpb.FromWrites(0, servicetest.Writes(api.MaxRequestWrites+1, 1)))
	checkFailure(t, err, codes.InvalidArgument, api.TooLarge)
	_, err = client.Write(t.Context(), weirpb.FromWrites(0, servicetest.Writes(17, api.MaxPayloadBytes)))
	if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "4194304") {
		t.Errorf("an oversized message got %v", err)
	}
	if n := len(d.fake.Records()); n != 2 {
		t.Errorf("the log has %d records", n)
	}
}

func TestPagesCoverTheLog(t *testing.T) {
	d := open(t, setup{})
	d.fake.Commit(servicetest.Writes(1500, 160))
	d.fake.Commit(servicetest.Writes(20, api.MaxPayloadBytes))
	client, ctx := d.client(), d.withToken(servicetest.ReadToken)
	for limit, longest := range map[uint32]int{0: 1000, 7: 7, api.MaxPageRecords: 1519} {
		var got []api.Record
		for next, last := uint64(0), uint64(1); next <= last; {
			response, err := client.Read(ctx, &weirpb.ReadRequest{Epoch: servicetest.Epoch, From: next, Limit: limit})
			check(t, err)
			page, err := response.API()
			if n := len(page.Records); err != nil || n == 0 || n > longest || response.GetEpoch() != servicetest.Epoch {
				t.Fatalf("limit %d: a page has %d records: %v", limit, n, err)
			}
			got, next, last = append(got, page.Records...), page.Next, page.Last
		}
		if !reflect.DeepEqual(got, d.fake.Records()) {
			t.Errorf("limit %d: the pages differ from the log", limit)
		}
	}
	servicetest.Eventually(t, "sent pages are no longer charged", func() bool { return d.Budget.Transit.Used() == 0 })
}

func TestLookupAndReadErrors(t *testing.T) {
	d := open(t, setup{})
	d.fake.Commit(servicetest.Writes(10, 5))
	d.fake.Trim(4)
	client, ctx, want := d.client(), d.withToken(servicetest.ReadToken), d.fake.Records()[6]
	response, err := client.Lookup(ctx, &weirpb.LookupRequest{Gateway: want.Gateway, Id: want.ID[:]})
	check(t, err)
	if got, err := response.API(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}

	var trailer metadata.MD
	_, err = client.Lookup(ctx, &weirpb.LookupRequest{Gateway: "other", Id: want.ID[:]}, grpc.Trailer(&trailer))
	checkFailure(t, err, codes.NotFound, api.NotFound)
	if got := trailer.Get("weir-epoch"); len(got) != 1 || got[0] != fmt.Sprint(d.fake.Info().Epoch) {
		t.Errorf("the trailer gives the epoch as %q", got)
	}
	_, err = client.Lookup(ctx, &weirpb.LookupRequest{Gateway: "other"})
	checkFailure(t, err, codes.InvalidArgument, api.Malformed)
	_, err = client.Read(ctx, &weirpb.ReadRequest{Limit: api.MaxPageRecords + 1})
	checkFailure(t, err, codes.InvalidArgument, api.Malformed)
	_, err = client.Read(ctx, &weirpb.ReadRequest{Epoch: servicetest.Epoch, MinPosition: 11}, grpc.Trailer(&trailer))
	if got := trailer.Get("weir-epoch"); len(got) != 1 || got[0] != fmt.Sprint(servicetest.Epoch) {
		t.Errorf("a failed read gives the epoch as %q", got)
	}
	checkFailure(t, err, codes.Unavailable, api.CatchingUp)
	_, err = client.Read(ctx, &weirpb.ReadRequest{Epoch: servicetest.Epoch, From: 2})
	if cause := checkFailure(t, err, codes.OutOfRange, api.Trimmed); cause.FirstPosition != 5 {
		t.Errorf("got %+v", cause)
	}
}

func TestReadsNeedAToken(t *testing.T) {
	d := open(t, setup{})
	client := d.client()
	for _, ctx := range []context.Context{t.Context(), d.withToken("wrong")} {
		_, err := client.Read(ctx, &weirpb.ReadRequest{})
		checkFailure(t, err, codes.Unauthenticated, api.Unauthorized)
		_, err = client.Lookup(ctx, &weirpb.LookupRequest{})
		checkFailure(t, err, codes.Unauthenticated, api.Unauthorized)
		tail, err := client.Tail(ctx, &weirpb.TailRequest{})
		check(t, err)
		_, err = tail.Recv()
		checkFailure(t, err, codes.Unauthenticated, api.Unauthorized)
	}
}

func TestTailReplaysFollowsAndEndsWithACause(t *testing.T) {
	d := open(t, setup{})
	d.fake.Commit(servicetest.Writes(1000, 160))
	tail, err := d.client().Tail(d.withToken(servicetest.ReadToken), &weirpb.TailRequest{Epoch: servicetest.Epoch, From: 3})
	check(t, err)
	var got []api.Record
	for len(got) < 1020 {
		response, err := tail.Recv()
		check(t, err)
		page, err := response.API()
		check(t, err)
		if got = append(got, page.Records...); page.Next > page.Last && len(got) < 1020 {
			d.fake.Commit(servicetest.Writes(1, len(got)))
		}
	}
	if !reflect.DeepEqual(got, d.fake.Records()[2:]) {
		t.Error("the tail differs from the log")
	}
	check(t, d.Shutdown(t.Context()))
	for err == nil {
		_, err = tail.Recv()
	}
	checkFailure(t, err, codes.Unavailable, api.NoLeader)
}

func TestCallAndReaderLimits(t *testing.T) {
	d := open(t, setup{limits: config.Limits{Connections: 2, Readers: 1}})
	client, ctx := d.client(), d.withToken(servicetest.ReadToken)
	tail, err := client.Tail(ctx, &weirpb.TailRequest{})
	check(t, err)
	_, err = tail.Recv()
	check(t, err)
	_, err = client.Read(ctx, &weirpb.ReadRequest{})
	if cause := checkFailure(t, err, codes.ResourceExhausted, api.OverCapacity); !strings.Contains(cause.Message, "limits.readers") {
		t.Errorf("got %v", cause)
	}

	servicetest.Eventually(t, "only the tail is in progress", func() bool { return d.Budget.Calls.Used() == 1 })
	_, err = client.WriteStream(ctx)
	check(t, err)
	_, err = client.Info(ctx, &weirpb.InfoRequest{})
	if cause := checkFailure(t, err, codes.ResourceExhausted, api.OverCapacity); cause.RetryAfterMS == 0 {
		t.Errorf("got %v", cause)
	}
}

func TestHealth(t *testing.T) {
	d := open(t, setup{})
	client := healthpb.NewHealthClient(d.dial())
	watch, err := client.Watch(t.Context(), &healthpb.HealthCheckRequest{Service: "weir.v1.Weir"})
	check(t, err)
	for _, want := range []healthpb.HealthCheckResponse_ServingStatus{healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING} {
		if got, err := watch.Recv(); got.GetStatus() != want {
			t.Fatalf("got %v, %v, want %v", got, err, want)
		}
		d.fake.Failure.Store(api.Errorf(api.NoLeader, "none"))
	}
	if got, err := client.Check(t.Context(), &healthpb.HealthCheckRequest{}); got.GetStatus() != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("with no leader the server as a whole is %v, %v", got, err)
	}
	if _, err := client.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("another service got %v", err)
	}
}

func TestReflection(t *testing.T) {
	stream, err := reflectionpb.NewServerReflectionClient(open(t, setup{}).dial()).ServerReflectionInfo(t.Context())
	check(t, err)
	check(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "weir.v1.Weir"},
	}))
	if response, err := stream.Recv(); len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("got %v, %v", response, err)
	}
}
