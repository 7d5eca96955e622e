package grpctransport

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
)

func (t *transport) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	if err := t.connect(ctx); err != nil {
		return api.CheckInResult{}, 0, err
	}
	var trailer metadata.MD
	answer := new(weirpb.CheckInResponse)
	err := t.fetch(naming(ctx, client.LogOf(ctx)), weirpb.Weir_CheckIn_FullMethodName, weirpb.FromCheckIn(&request), answer, grpc.Trailer(&trailer))
	return answer.API(), epochOf(trailer), weirpb.APIError(err)
}

func epochOf(trailer metadata.MD) (epoch uint64) {
	if stated := trailer.Get(api.HeaderEpoch); len(stated) == 1 {
		epoch, _ = strconv.ParseUint(stated[0], 10, 64)
	}
	return epoch
}
