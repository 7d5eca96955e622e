package grpctransport

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

func (t *transport) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	if err := t.connect(ctx); err != nil {
		return api.CheckInResult{}, 0, err
	}
	var trailer metadata.MD
	answer := new(weirpb.CheckInResponse)
	err := t.fetch(naming(ctx, client.LogOf(ctx)), weirpb.Weir_CheckIn_FullMethodName, weirpb.FromCheckIn(&request), answer, grpc.Trailer(&trailer))
	if status.Code(err) == codes.Unimplemented {
		return api.CheckInResult{}, 0, api.Errorf(api.Malformed, "this validator has no method CheckIn") // as over HTTP
	}
	return answer.API(), epochOf(trailer), weirpb.APIError(err)
}

func epochOf(trailer metadata.MD) (epoch uint64) {
	if stated := trailer.Get(api.HeaderEpoch); len(stated) == 1 {
		epoch, _ = strconv.ParseUint(stated[0], 10, 64)
	}
	return epoch
}

// PackedCheckIn is a check-in for a validator of release 0.4.0.
func (t *transport) PackedCheckIn(ctx context.Context, r api.OwnLookup) (api.Record, uint64, error) {
	const laterFrom = 5
	request := &weirpb.OwnLookupRequest{Gateway: r.Gateway, Id: r.ID[:], Signature: r.Signature, KeyVersion: r.KeyVersion}
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, laterFrom, protowire.VarintType), endpoint.PackedLaterFrom))
	return t.lookUp(naming(ctx, client.LogOf(ctx)), weirpb.Weir_LookupOwn_FullMethodName, request)
}
