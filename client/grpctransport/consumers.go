package grpctransport

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
)

func (t *transport) Claim(ctx context.Context, claim api.Claim) (api.Lease, error) {
	return t.lease(ctx, weirpb.Weir_Claim_FullMethodName, weirpb.FromClaim(claim))
}

func (t *transport) Save(ctx context.Context, save api.Save) (api.Lease, error) {
	return t.lease(ctx, weirpb.Weir_Save_FullMethodName, weirpb.FromSave(save))
}

func (t *transport) lease(ctx context.Context, method string, request any) (api.Lease, error) {
	if err := t.connect(ctx); err != nil {
		return api.Lease{}, err
	}
	answer := new(weirpb.Lease)
	if err := t.fetch(t.authorized(ctx), method, request, answer); err != nil {
		return api.Lease{}, weirpb.APIError(err)
	}
	return answer.API()
}
