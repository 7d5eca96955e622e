package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// Read is Client.Read for the gateway's own records, and needs no token. The key must not be retired,
// and opens what the gateway's earlier keys wrote as well. This machine's clock must be right to 25 minutes.
func (g *Gateway) Read(ctx context.Context, query Query) (api.Page, error) {
	return g.client.Read(g.showingPass(ctx), g.own(query))
}

// Follow is to Client.Follow as Read is to Client.Read. It ends with api.RetiredKey once the key is retired.
func (g *Gateway) Follow(ctx context.Context, query Query) iter.Seq2[api.Page, error] {
	return g.client.Follow(g.showingPass(ctx), g.own(query))
}

// Verify is Client.Verify for one of the gateway's own records, and needs no token.
func (g *Gateway) Verify(ctx context.Context, record api.Record, publicKey []byte) error {
	return g.client.verify(ctx, g.Read, record, g.key.Scheme, publicKey)
}

func (g *Gateway) own(query Query) Query {
	query.Filter.Gateway = cmp.Or(query.Filter.Gateway, g.key.Gateway)
	return query
}

// showingPass signs a pass for each request. One of half the longest life bears a wrong clock equally
// on either side, and the lives vary so that tails which began together do not end together.
func (g *Gateway) showingPass(ctx context.Context) context.Context {
	const spread = 10 * time.Minute
	return endpoint.WithBearer(ctx, func() string {
		return g.key.pass(g.signer, g.client.log, time.Now().Add((api.PassLife-spread)/2+rand.N(spread)))
	})
}

func passRanOut(err error) bool {
	answer, ok := errors.AsType[*api.Error](err)
	return ok && answer.Reason == api.TimedOut && answer.Field == api.FieldPass
}

// Pass returns a bearer with which a program that lacks the key can page and tail the gateway's
// records. It is good for the api.PassLife before it expires.
func (k Key) Pass(log api.LogID, expires time.Time) string { return k.pass(k.signer(), log, expires) }

func (k Key) pass(signer api.Signer, log api.LogID, expires time.Time) string {
	pass := api.Pass{Gateway: k.Gateway, KeyVersion: k.Version, Expires: expires.Unix()}
	signature := signer.Sign(pass.Signed(log))
	pass.Signature = signature[:]
	return pass.Bearer()
}

// BearerOf returns what a Transport shows for a page or a tail, given its own token.
func BearerOf(ctx context.Context, token string) string { return endpoint.BearerOf(ctx, token) }
