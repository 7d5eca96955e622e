package wire

import (
	"errors"

	"github.com/weirlog/weir/api"
)

// Standing is what a validator tells a restore or a forced recovery, which must
// not begin beside a cluster that works. It is sent as it is, big-endian.
type Standing struct {
	LogID api.LogID
	Epoch uint64
	// Working is set if a majority has confirmed its leader since it was asked.
	Working bool
}

// ErrNoStanding reports a validator that runs, or may, but gave no Standing.
var ErrNoStanding = errors.New("it would not say whether its cluster works")
