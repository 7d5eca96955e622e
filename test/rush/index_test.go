package rush

import (
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

func (newIndex) FindSigned(*record.Record) (ids.Match, error) { return ids.Match{}, nil }
