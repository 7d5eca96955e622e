//go:build extras

package formats

import (
	"crypto/sha256"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// The sample "legs" is a data folder of transfers with two legs each. Of the first, only sealed IDs are left, whose digests count the legs.
const legsSample = "legs"

func transferAt(position int) *client.Entry {
	e := entryAt(position)
	noise := sha256.Sum256(e.Payload)
	e.ID, e.Legs = api.ID(noise[:]), [][]byte{entryAt(position + 1).Payload}
	e.ID[6], e.ID[8] = 0x80, 0x80 // a UUIDv8 has no time, so no horizon ever takes it
	return e
}

func writeLegs(t *testing.T, set string) {
	c, admin := startWithShop(t)
	admin(api.Command{SetBundles: &api.SetBundles{Name: "shop", Allowed: true}})
	g := gatewayOf(t, connect(t, c, 0), keyAt(1))
	for position := 1; position <= records; position += 2 {
		must(t, g.Write(t.Context(), transferAt(position)))
	}
	admin(api.Command{Trim: &api.Through{Position: bundlesTrimmed}})
	saveTrimmedFolder(t, c, filepath.Join(set, legsSample))
}

func TestSampleLegsAreStillToldFromTheirFirstAlone(t *testing.T) {
	for _, set := range setsWith(t, legsSample) {
		c := start(t)
		loadFolder(t, c, set, legsSample)
		weir(t, "verify", c.DataDir(0))
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
		must(t, c.Restart(0))
		writer := connect(t, c, 0)
		awaitStatus(t, writer, func(status api.Status) bool { return status.Ready })
		g := gatewayOf(t, writer, keyAt(1))
		for position := 1; position <= records; position += 22 {
			repeat, first := transferAt(position), transferAt(position)
			if must(t, g.Write(t.Context(), repeat)); !repeat.Result.Duplicate || repeat.Result.Position != uint64(position) {
				t.Fatalf("%s: the repeat of position %d got %+v", set, position, repeat.Result)
			}
			if first.Legs = nil; !client.HasReason(g.Write(t.Context(), first), api.Conflict) {
				t.Fatalf("%s: the leg at position %d by itself got %+v", set, position, first.Result)
			}
		}
	}
}
