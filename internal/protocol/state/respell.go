package state

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// Respell gives a guarded command the text that release 0.2.0 stores for it, where a repeat may come through either
// release: a repeat is known by its text, and that release leaves out a limit of zero. It reports whether it did.
//
// From level 3 on that text would keep the limit. So it goes without its token's hash, and can then only get an earlier answer.
func Respell(stored *wire.Command, c *api.Command, cluster *wire.Cluster) (bool, error) {
	if c.SetRetention == nil {
		return false, nil
	}
	change := *c.SetRetention
	for _, limit := range []**int64{&change.MaxBytes, &change.MaxSeconds} {
		if valueOr(*limit, 0) == 0 {
			*limit = nil
		}
	}
	old, err := Encode(&api.Command{SetRetention: &change})
	if err != nil || bytes.Equal(old.Json, stored.Json) {
		return false, err
	}
	ranAs := func(text []byte) bool {
		digest := sha256.Sum256(text)
		return slices.ContainsFunc(cluster.GetPastCommands(), func(p *wire.PastCommand) bool {
			return stored.Guard.Ticket != nil && p.Ticket.Compare(stored.Guard.Ticket) == 0 && bytes.Equal(p.Digest, digest[:digestBytes])
		})
	}
	if ranAs(stored.Json) || cluster.Level() >= record.Level3 && !ranAs(old.Json) {
		return false, nil
	}
	stored.Json, stored.Guard.TokenSha256 = old.Json, nil
	return true, nil
}
