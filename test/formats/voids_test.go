//go:build extras

package formats

import (
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// The sample "voids" is a data folder at level 4. Every seventh record is a void, and of the first only sealed IDs are left.
const voidsSample = "voids"

func entryOrVoidAt(position int) *client.Entry {
	e := entryAt(position)
	if e.Void = position%7 == 0; e.Void {
		e.Payload = nil
	}
	return e
}

func writeVoids(t *testing.T, set string) {
	c, admin := startWithShop(t)
	writer := connect(t, c, 0)
	g := gatewayOf(t, writer, keyAt(1))
	for position := 1; position <= records; position++ {
		must(t, g.Write(t.Context(), entryOrVoidAt(position)))
	}
	admin(api.Command{Trim: &api.Through{Position: trimmed}})
	saveTrimmedFolder(t, c, filepath.Join(set, voidsSample))
}

func TestSampleVoidsStillHoldTheirIDs(t *testing.T) {
	for _, set := range setsWith(t, voidsSample) {
		c := start(t)
		loadFolder(t, c, set, voidsSample)
		admit(t, c.DataDir(0), c.Token())
		weir(t, "verify", c.DataDir(0))
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
		must(t, c.Restart(0))
		must(t, c.WaitReady(t.Context(), 0))
		g := gatewayOf(t, connect(t, c, 0), keyAt(1))
		for position := 1; position <= records; position++ {
			held := entryOrVoidAt(position)
			rival := &client.Entry{ID: held.ID, Void: !held.Void}
			err := g.Write(t.Context(), rival)
			if r := rival.Result; !client.HasReason(err, api.Conflict) || r.Position != uint64(position) || r.Void != held.Void {
				t.Fatalf("%s: the rival of position %d got %+v", set, position, r)
			}
		}
	}
}
