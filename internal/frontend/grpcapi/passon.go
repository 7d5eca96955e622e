package grpcapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
)

// Validators is where an edge passes on the calls that are no writes.
type Validators interface {
	// Call runs call with a validator's connection, and with another's if that fails before it has called heard.
	Call(ctx context.Context, call func(ctx context.Context, to *grpc.ClientConn, heard func()) error) error
}

// publicMethods are those that a validator answers with no token.
var publicMethods = []string{weirpb.Weir_Info_FullMethodName, weirpb.Weir_LookupOwn_FullMethodName, weirpb.Weir_CheckIn_FullMethodName}

// reading is handler for a method that an edge passes on.
func (s *Server) reading(method func(*call) error) grpc.StreamHandler {
	if s.validators != nil {
		method = (*call).passOn
	}
	return s.handler(method)
}

// passOn has a validator answer the call, and judge its token.
func (c *call) passOn() error {
	var request rawMessage
	lease := c.Budget.Bytes.Lease()
	defer lease.Release()
	if err := c.receiveQuery(&request, &lease); err != nil {
		return err
	}
	quota := &c.Budget.Questions
	method, _ := grpc.MethodFromServerStream(c.stream)
	if strings.Contains(method, "/Tail") || strings.Contains(method, "/Read") {
		quota = c.Budget.ForReads(bearer.ShowsPass(c.authorization()))
	}
	if !quota.Take(1) {
		return limits.ErrPassOnLimit
	}
	defer quota.Give(1)
	return c.watch(limits.SendTimeout, func() error {
		ctx, cancel := c.context()
		defer cancel()
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", c.authorization(), api.HeaderLog, cmp.Or(string(c.log), c.target.Info().LogID.String()))
		err := c.validators.Call(ctx, func(ctx context.Context, to *grpc.ClientConn, heard func()) error {
			answers, err := to.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, grpc.ForceCodecV2(newCodec()))
			if err != nil {
				return err
			}
			_ = answers.SendMsg(mem.BufferSlice{mem.SliceBuffer(*request.bytes)}) // receiving tells why it failed
			return c.copyAnswers(answers, func() {
				if heard(); !slices.Contains(publicMethods, method) {
					c.link.standing.Prove()
				}
			})
		})
		if err != nil && c.running.Err() != nil {
			return feed.ErrStopping
		}
		return err
	})
}

func (c *call) copyAnswers(answers grpc.ClientStream, heard func()) error {
	for {
		var answer rawMessage
		if err := answers.RecvMsg(&answer); err != nil {
			if c.stream.SetTrailer(metadata.MD{"weir-epoch": answers.Trailer().Get(api.HeaderEpoch)}); errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}
		heard()
		if err := c.send(answer.bytes); err != nil {
			return err
		}
	}
}
