package client

import (
	"github.com/weirlog/weir/api"
)

func withFilter(path string, filter api.Filter, pairs ...any) string {
	for name, value := range filter.Params() {
		pairs = append(pairs, name, value)
	}
	return withQuery(path, pairs...)
}
