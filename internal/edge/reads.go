package edge

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/endpoint/nearest"
	"github.com/weirlog/weir/internal/frontend/bearer"
)

const (
	// readWait is how long a validator may take to begin its answer. Commands take the longest.
	readWait = 30 * time.Second
	// askOthersWithin leaves a client, which waits 10 s, the time to hear from the last validator that is asked.
	askOthersWithin = 2 * time.Second
	mostAsked       = 3
)

var errNoAnswer = hint.Errorf(api.TimedOut, hint.Election, "no validator has answered this edge")

// reader is the way to one validator for all but writes, which must not wait behind its answers.
type reader struct {
	endpoint.Endpoint
	// These are nil if its port is unknown. A connection carries only so many calls, so gateways' own reads have their own.
	grpc, ownGRPC *grpc.ClientConn
}

func (r reader) Close() error {
	if r.grpc != nil {
		r.grpc.Close()
		r.ownGRPC.Close()
	}
	return r.Endpoint.Close()
}

func (r reader) probe(ctx context.Context, log api.LogID) error {
	body, _, err := r.Open(ctx, api.PathReady, nil)
	if api.ReasonOf(err) != "" {
		var info api.Info
		if _, err := r.Call(ctx, api.PathInfo, nil, &info); err == nil && info.LogID != log {
			return nearest.ErrStranger
		}
		return nearest.ErrUnfit
	} else if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, body)
	return errors.Join(err, body.Close())
}

// reads passes requests on as they are. One that names no log means the edge's.
type reads struct {
	validators, replicas *nearest.Set[reader]
	log                  string
}

// RoundTrip asks another validator if one cannot answer, unless the request may change something.
func (r reads) RoundTrip(request *http.Request) (*http.Response, error) {
	var response *http.Response
	if request.Header.Get(api.HeaderLog) == "" {
		request.Header.Set(api.HeaderLog, r.log)
	}
	began, asked := time.Now(), 0
	repeatable := request.Method == http.MethodGet || request.URL.Path == api.PathOwnLookup || request.URL.Path == api.PathCheckIn
	for turn, replica := range r.round(request.Context(), bearer.ShowsPass(request.Header.Get("Authorization"))) {
		if next, err := ask(turn, request); err == nil { //nolint:bodyclose // the caller closes the last
			if replica && next.StatusCode == http.StatusServiceUnavailable {
				turn.Leave(nil) // until a probe finds it fit
			}
			if response != nil {
				response.Body.Close()
			}
			response, asked = next, asked+1
		} else if request.Context().Err() == nil {
			if turn.Leave(err); neverConnected(err) && time.Since(began) < askOthersWithin {
				continue
			}
		}
		if response != nil && response.StatusCode != http.StatusServiceUnavailable || !repeatable || asked == mostAsked || time.Since(began) >= askOthersWithin {
			break
		}
	}
	if response == nil {
		return nil, errNoAnswer
	}
	return response, nil
}

func neverConnected(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

func ask(turn nearest.Turn[reader], original *http.Request) (response *http.Response, err error) {
	ctx, end := turn.Begin(original.Context())
	request := original.Clone(ctx)
	if request.URL, err = url.Parse(turn.Endpoint.URL + strings.TrimSuffix(original.URL.RequestURI(), "?")); err == nil {
		request.Body, err = original.GetBody()
	}
	if err == nil {
		response, err = turn.Endpoint.Transport.RoundTrip(request)
	}
	if err != nil {
		end(false)
		return nil, err
	}
	response.Body = heardBody{response.Body, turn.Heard, end}
	return response, nil
}

// heardBody tells the set that a validator is not silent.
type heardBody struct {
	io.ReadCloser
	heard func()
	end   func(answered bool)
}

func (b heardBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.heard()
	}
	return n, err
}

func (b heardBody) Close() error {
	defer b.end(true)
	return b.ReadCloser.Close()
}

// Call is grpcapi.Validators'.
func (r reads) Call(ctx context.Context, call func(ctx context.Context, to *grpc.ClientConn, heard func()) error) error {
	began := time.Now()
	sent, _ := metadata.FromOutgoingContext(ctx)
	own := bearer.ShowsPass(strings.Join(sent.Get("authorization"), ""))
	for turn, replica := range r.round(ctx, own) {
		conn := turn.Endpoint.grpc
		if conn == nil {
			continue
		} else if own {
			conn = turn.Endpoint.ownGRPC
		}
		attempt, end := turn.Begin(ctx)
		heard := false
		err := call(attempt, conn, func() { heard = true; turn.Heard() })
		lost := err != nil && ctx.Err() == nil && (attempt.Err() != nil || status.Code(err) == codes.Unavailable && len(status.Convert(err).Details()) == 0)
		if end(!lost); !lost && (!replica || heard || status.Code(err) != codes.Unavailable) {
			return err
		}
		if turn.Leave(err); heard || time.Since(began) >= askOthersWithin {
			break
		}
	}
	return errNoAnswer
}
