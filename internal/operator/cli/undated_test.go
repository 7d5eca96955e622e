package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestEveryRangeOfIDsFailsPastDeletedRecordsThatMayBelongToIt(t *testing.T) {
	read := func(context.Context, client.Query) (api.Page, error) {
		return api.Page{Next: 1, UndatedUnknown: true}, nil
	}
	day := time.Unix(1_800_000_000, 0)
	for filter, fails := range map[api.Filter]bool{{CreatedSince: day}: true, {CreatedSince: day, Until: day}: true, {Until: day}: false} {
		if err := Search(t.Context(), read, client.Query{Filter: filter}, 1, io.Discard, nil); errors.As(err, new(undatedError)) != fails {
			t.Errorf("%+v gave %v", filter, err)
		}
	}
}
