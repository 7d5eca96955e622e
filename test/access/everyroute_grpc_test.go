//go:build extras

package access

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

// reply is what came over gRPC. A tail's is cut at the end of the log.
type reply struct {
	reason api.Reason
	bytes  []byte
	// page has all the pages merged.
	page weirpb.Page
}

// tryMethods goes by weir.proto. A method that it has no attempt for must refuse a pass.
func (m *market) tryMethods(t *testing.T, d door) {
	conn, err := grpc.NewClient(d.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	wantNoOtherService(t, conn)

	forged := weirpb.FromWrites(0, []api.Write{m.writeAs(rival)}).GetWrites()
	lookupAs := func(gateway string) proto.Message {
		return &weirpb.OwnLookupRequest{Gateway: gateway, Id: m.theirs.ID[:], Signature: m.lookupAs(gateway).Signature}
	}
	attempts := map[protoreflect.Name]map[proto.Message]api.Reason{
		"Info":         {&weirpb.InfoRequest{}: ""},
		"Write":        {&weirpb.WriteRequest{Writes: forged}: api.BadSignature},
		"WriteStream":  {&weirpb.WriteRequest{Writes: forged}: api.BadSignature},
		"WriteInParts": {&weirpb.StreamedWriteRequest{Writes: forged}: api.BadSignature},
		"WriteOrdered": {&weirpb.OrderedWriteRequest{Writes: forged}: api.BadSignature},
		"LookupOwn":    {lookupAs(rival): api.BadSignature, lookupAs(shop): api.NotFound},
		"CheckIn":      {weirpb.FromCheckIn(m.checkInAs(rival)): api.BadSignature},
		"Lookup":       {&weirpb.LookupRequest{Gateway: rival, Id: m.theirs.ID[:]}: api.Unauthorized},
		"Claim":        {&weirpb.ClaimRequest{Consumer: consumer, Worker: shop}: api.Unauthorized},
	}
	methods := weirpb.File_weir_proto.Services().ByName("Weir").Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		if method.Output().Name() == "Page" {
			m.tryPages(t, conn, method)
			continue
		} else if attempts[method.Name()] == nil {
			attempts[method.Name()] = map[proto.Message]api.Reason{newMessage(t, method.Input()): api.Unauthorized}
		}
		for request, want := range attempts[method.Name()] {
			if r := m.call(t, conn, method, m.pass, request); r.reason != want || m.showsRival(r.bytes) {
				t.Errorf("%s gave %q and %q for %v, want %q", method.Name(), r.reason, r.bytes, request, want)
			}
		}
	}
}

func wantNoOtherService(t *testing.T, conn *grpc.ClientConn) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := reflection.NewServerReflectionClient(conn).ServerReflectionInfo(ctx, grpc.WaitForReady(true))
	check(t, err)
	check(t, stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
	listed, err := stream.Recv()
	check(t, err)
	services := listed.GetListServicesResponse().GetService()
	known := []string{"weir.v1.Weir", "grpc.health.v1.Health", "grpc.reflection.v1.ServerReflection", "grpc.reflection.v1alpha.ServerReflection"}
	if len(services) == 0 || slices.ContainsFunc(services, func(s *reflection.ServiceResponse) bool { return !slices.Contains(known, s.GetName()) }) {
		t.Errorf("the port serves %v, and this test knows only %v", services, known)
	}
}

// tryPages asks for stored batches in each way that the method's request allows, since those hold anybody's records.
func (m *market) tryPages(t *testing.T, conn *grpc.ClientConn, method protoreflect.MethodDescriptor) {
	fields := method.Input().Fields()
	ask := func(bearer, search string, from uint64, form map[protoreflect.Name]any) *reply {
		request := newMessage(t, method.Input())
		values := map[protoreflect.Name]any{"from": from, "filter": filterOf(t, search).ProtoReflect()}
		maps.Copy(values, form)
		for name, value := range values {
			if field := fields.ByName(name); field != nil && (name != "filter" || search != "") {
				request.ProtoReflect().Set(field, protoreflect.ValueOf(value))
			}
		}
		return m.call(t, conn, method, bearer, request)
	}
	forms := []map[protoreflect.Name]any{nil}
	if level := packedtail.Level; fields.ByName("packed_level") != nil {
		forms = append(forms, []map[protoreflect.Name]any{
			{"packed_level": level}, {"packed_level": level, "packed_picks": true},
			{"packed_level": level, "ids_only": true}, {"packed_level": level, "stripes": uint32(2), "stripe": uint32(1)},
		}...)
		if len(ask(m.Token(), "", 1, forms[1]).page.GetPacked()) == 0 {
			t.Errorf("%s gives even an admin no stored batch", method.Name())
		}
	}
	for search, want := range searches {
		if search != "" && fields.ByName("filter") == nil {
			continue
		}
		for _, form := range forms {
			own := 0
			for from := uint64(1); from <= m.last; {
				r := ask(m.pass, search, from, form)
				records := r.page.GetRecords()
				if r.reason != want || m.showsRival(r.bytes) || len(r.page.GetPacked()) > 0 || r.page.GetUndated() > 0 ||
					slices.ContainsFunc(records, func(r *weirpb.Record) bool { return r.GetGateway() != shop }) {
					t.Fatalf("%s of %q with %v gave %q and %.300q, want %q", method.Name(), search, form, r.reason, r.bytes, want)
				}
				own, from = own+len(records), cmp.Or(r.page.GetNext(), m.last+1)
			}
			if want == "" && own != eachWrites {
				t.Errorf("%s of %q with %v gave %d of the shop's %d records", method.Name(), search, form, own, eachWrites)
			}
		}
	}
	if r := ask(m.relabelled, "", 1, nil); r.reason != api.BadSignature || m.showsRival(r.bytes) {
		t.Errorf("%s under the rival's name gave %q and %.300q", method.Name(), r.reason, r.bytes)
	}
	if r := ask(m.Token(), "", m.theirs.Position, nil); !m.showsRival(r.bytes) {
		t.Errorf("even an admin finds no trace of the rival in %s: %q", method.Name(), r.reason)
	}
}

// filterOf relies on the filter's fields having the names of the parameters.
func filterOf(t *testing.T, search string) proto.Message {
	parameters, err := url.ParseQuery(search)
	check(t, err)
	filter := new(weirpb.Filter).ProtoReflect()
	for name := range parameters {
		filter.Set(filter.Descriptor().Fields().ByName(protoreflect.Name(name)), protoreflect.ValueOf(parameters.Get(name)))
	}
	return filter.Interface()
}

func newMessage(t *testing.T, kind protoreflect.MessageDescriptor) proto.Message {
	found, err := protoregistry.GlobalTypes.FindMessageByName(kind.FullName())
	check(t, err)
	return found.New().Interface()
}

func (m *market) call(t *testing.T, conn *grpc.ClientConn, method protoreflect.MethodDescriptor, bearer string, request proto.Message) (r *reply) {
	t.Helper()
	persist(t, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+bearer))
		defer cancel()
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
		if err != nil {
			return err
		}
		_, _ = stream.SendMsg(request), stream.CloseSend() // receiving tells why they failed
		r = new(reply)
		for more := true; more; {
			message := newMessage(t, method.Output())
			if err := stream.RecvMsg(message); err != nil {
				if r.reason = api.ReasonOf(weirpb.APIError(err)); r.reason == "" {
					return err
				}
				break
			}
			more = r.take(t, message) && method.IsStreamingServer() && r.page.GetNext() <= m.last
		}
		if isPassing(r.reason) {
			return fmt.Errorf("%s gave %s", method.Name(), r.reason)
		}
		return nil
	})
	return r
}

func (r *reply) take(t *testing.T, message proto.Message) (isPage bool) {
	var err error
	r.bytes, err = proto.MarshalOptions{}.MarshalAppend(r.bytes, message)
	check(t, err)
	switch message := message.(type) {
	case *weirpb.WriteResponse:
		r.reason = api.Reason(message.GetResults()[0].GetReason())
	case *weirpb.WritePart:
		r.reason = api.Reason(message.GetRuns()[0].GetResult().GetReason())
	case *weirpb.Page:
		undated := r.page.GetUndated() + message.GetUndated()
		proto.Merge(&r.page, message)
		r.page.Undated = &undated
		return true
	}
	return false
}
