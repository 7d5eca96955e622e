package cluster

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// KeepingRights completes the arguments of a weir command. After one that begins an epoch, the
// cluster's Token and every key then still work, and every member stays. Any other command stays as it is.
func (c *Cluster) KeepingRights(args ...string) []string {
	if len(args) == 0 || args[0] != "restore" && args[0] != "recover" && args[0] != "vouch" || slices.Contains(args, "--drill") {
		return args
	}
	return append(slices.Clip(args), "--confirm-keys", "--confirm-members", fmt.Sprintf("--token-sha256=%x", sha256.Sum256([]byte(c.Token()))))
}
