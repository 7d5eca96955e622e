package grpcapi

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/bearer"
)

func (c *call) claim() error {
	return answerLease(c, new(weirpb.ClaimRequest), func(ctx context.Context, claim api.Claim) ([]api.Lease, error) {
		claim.Token = bearer.Token(c.authorization())
		return c.svc.Claim(ctx, claim)
	})
}

func (c *call) save() error {
	return answerLease(c, new(weirpb.SaveRequest), func(ctx context.Context, save api.Save) ([]api.Lease, error) {
		save.Token = bearer.Token(c.authorization())
		return c.svc.Save(ctx, save)
	})
}

func answerLease[R any](c *call, message interface{ API() (R, error) }, run func(context.Context, R) ([]api.Lease, error)) error {
	if err := c.receiveRead(message); err != nil {
		return err
	}
	request, err := message.API()
	if err != nil {
		return err
	}
	ctx, cancel := c.context()
	defer cancel()
	leases, err := run(ctx, request)
	if err != nil {
		return err
	}
	return c.sendMessage(weirpb.FromLease(leases[0]))
}
