package grpctransport

import (
	"context"
	"errors"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

func TestOnlyDialPlainSpeaksPlainText(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	plainServer := grpc.NewServer()
	go func() { _ = plainServer.Serve(listener) }()
	defer plainServer.Stop()

	reaches := func(transports []client.Transport, err error) bool {
		if err != nil {
			t.Fatal(err)
		}
		defer transports[0].Close()
		_, err = transports[0].Info(t.Context())
		return !errors.Is(err, client.ErrUnreachable)
	}
	addresses := []string{listener.Addr().String()}
	if reaches(Dial(addresses, nil, "secret")) {
		t.Error("Dial with no TLS configuration connected in plain text")
	}
	if !reaches(DialPlain(addresses, "secret")) {
		t.Error("DialPlain did not connect")
	}
}

// caller answers with the address from which it was called.
type caller struct{ weirpb.UnimplementedWeirServer }

func callersAddress(ctx context.Context) error {
	from, _ := peer.FromContext(ctx)
	return errors.New(from.Addr.String())
}

func (caller) WriteInParts(parts weirpb.Weir_WriteInPartsServer) error {
	return callersAddress(parts.Context())
}

func (caller) TailFiltered(_ *weirpb.FilteredTailRequest, pages weirpb.Weir_TailFilteredServer) error {
	return callersAddress(pages.Context())
}

// On a thin line, the answers would wait behind a tail that is catching up.
func TestWritesShareNoConnectionWithATail(t *testing.T) {
	transport := serve(t, caller{})
	_, _, write := transport.WriteOrdered(t.Context(), api.Order{}, nil)
	tail := transport.Tail(t.Context(), client.Query{}, nil)
	address := regexp.MustCompile(`127\.0\.0\.1:\d+$`)
	if a, b := address.FindString(write.Error()), address.FindString(tail.Error()); a == "" || b == "" || a == b {
		t.Errorf("the write got %q, and the tail %q", write, tail)
	}
}

// stalling answers questions at length, and sends pages only to a tail that names its start.
type stalling struct{ weirpb.UnimplementedWeirServer }

func (stalling) Info(context.Context, *weirpb.InfoRequest) (*weirpb.InfoResponse, error) {
	return weirpb.FromInfo(api.Info{Version: strings.Repeat("x", endpoint.ProgressBytes)}), nil
}

func (stalling) TailFiltered(request *weirpb.FilteredTailRequest, pages weirpb.Weir_TailFilteredServer) error {
	for request.GetFrom() != 0 {
		if err := pages.Send(&weirpb.Page{Next: request.GetFrom()}); err != nil {
			return err
		}
	}
	<-pages.Context().Done()
	return nil
}

func TestOtherAnswersAreNoProgressForATail(t *testing.T) {
	transport := serve(t, stalling{})
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _ = transport.Info(ctx)
		}
	}()
	go func() { _ = transport.Tail(ctx, client.Query{From: 9}, func(api.Page, uint64) error { return nil }) }()
	var renewed atomic.Bool
	if err := transport.Tail(endpoint.WithProgress(ctx, func() { renewed.Store(true) }), client.Query{}, nil); renewed.Load() {
		t.Errorf("a tail that got nothing was given more time, and ended with %v", err)
	}
}

func serve(t *testing.T, validator weirpb.WeirServer) client.Transport {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	weirpb.RegisterWeirServer(server, validator)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	transports, err := DialPlain([]string{listener.Addr().String()}, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { transports[0].Close() })
	return transports[0]
}
