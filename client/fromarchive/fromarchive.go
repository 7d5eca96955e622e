// Package fromarchive lets a consumer's worker read from the log's archive what the cluster has trimmed.
// It is a package of its own so that other clients link no storage library.
package fromarchive

import (
	"context"
	"iter"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// At returns a client.Worker's Archive, for a location as `weir archive set` takes it. An encrypted archive needs an identity.
func At(location string, identities ...age.Identity) func(context.Context, client.Query) iter.Seq2[api.Page, error] {
	return func(ctx context.Context, query client.Query) iter.Seq2[api.Page, error] {
		var newest *archive.Archive
		b, err := bucket.Open(location)
		if err == nil {
			newest, err = archive.Open(ctx, b, identities, "")
		}
		if err != nil {
			return func(yield func(api.Page, error) bool) { yield(api.Page{}, err) }
		}
		return newest.Pages(ctx, query.Cursor, query.Filter.Shard)
	}
}
