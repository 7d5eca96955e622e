package client

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/api"
)

func withFilter(path string, filter api.Filter, pairs ...any) string {
	for name, value := range filter.Params() {
		pairs = append(pairs, name, value)
	}
	return withQuery(path, pairs...)
}

// unlessOldRanges has a read go on to another validator during an upgrade.
func unlessOldRanges(err error) error {
	if cause, ok := errors.AsType[*api.Error](err); ok && cause.Reason == api.Malformed && slices.Contains(newFilterParams, cause.Field) {
		return api.ErrOldRanges // the client has checked the filter
	}
	return err
}

var newFilterParams = []string{"created_since", "created_until", "undated", "shard"}
