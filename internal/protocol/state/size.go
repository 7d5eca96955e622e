package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// maxCommandBytes holds any command whose names can exist, however much JSON escapes.
const maxCommandBytes = 64 << 10

// CheckSize refuses a new command that links could not carry, or whose answer they could not.
// Validate bounds a list of new gateways, but not the names to which other commands refer.
func CheckSize(c *api.Command, stored *wire.Command) error {
	if len(c.AddGateways) == 0 && len(stored.Json) > maxCommandBytes {
		return api.Errorf(api.TooLarge, "the command takes %d bytes, and the limit is %d; a name is %s", len(stored.Json), maxCommandBytes, api.NameRule)
	}
	return nil
}
