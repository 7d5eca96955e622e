package cli

import (
	"context"
	"iter"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Source is a client with a token, or a gateway that reads its own records.
type Source interface {
	Read(ctx context.Context, query client.Query) (api.Page, error)
	Follow(ctx context.Context, query client.Query) iter.Seq2[api.Page, error]
}

// NamesKey reports whether the flags ask for a key.
func (s *Signing) NamesKey() bool { return s.path != "" || s.version != 0 }

// AfterOwnEnd returns the query for what commits from now on. It asks for a page
// beyond the end, since one from the start would search the log, and fail at a trim.
func AfterOwnEnd(ctx context.Context, c *client.Client, own Source) (client.Query, error) {
	info, err := c.Info(ctx)
	if err != nil {
		return client.Query{}, err
	}
	page, err := own.Read(ctx, client.Query{From: math.MaxInt64, Epoch: info.Epoch})
	return client.Query{From: page.Last + 1, Epoch: page.Epoch}, err
}
