//go:build extras

package formats

import (
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// The sample "horizon" is a data folder with tombstones, some of which wait for their trims.

// resend sends the write for a position. All but every tenth have a UUIDv7.
func resend(t *testing.T, c *client.Client, position int) api.Result {
	t.Helper()
	g := gatewayOf(t, c, keyAt(1))
	e := entryAt(position)
	if position%10 != 0 {
		binary.BigEndian.PutUint64(e.ID[:], uint64(1_700_000_000_000+position)<<16|7<<12)
		e.ID[8] = 0x80
	}
	if err := g.Write(t.Context(), e); e.Result.Reason != api.TooOld {
		must(t, err)
	}
	return e.Result
}

func awaitTooOld(t *testing.T, c *client.Client, position int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); resend(t, c, position).Reason != api.TooOld; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the ID at position %d is not forgotten", position)
		}
	}
}

func writeHorizon(t *testing.T, set string) {
	c, admin := startWithShop(t)
	admin(api.Command{SetRetention: api.Retention{MaxBytes: 128 << 10, RememberIDSeconds: new(int64(0))}.Change()})
	writer := connect(t, c, 0)
	for position := 1; position <= records; position++ {
		resend(t, writer, position)
	}
	admin(api.Command{Trim: &api.Through{Position: trimmed}})
	awaitTooOld(t, writer, trimmed-1)
	saveTrimmedFolder(t, c, filepath.Join(set, "horizon"))
}

// saveTrimmedFolder waits for the log's first file to go, and stops the validator.
func saveTrimmedFolder(t *testing.T, c *cluster.Cluster, to string) {
	awaitStatus(t, connect(t, c, 0), func(api.Status) bool {
		oldest, err := filepath.Glob(filepath.Join(c.DataDir(0), "log-segment-*01"))
		return err == nil && len(oldest) == 0
	})
	saveFolder(t, c, to)
}

func TestTombstonesStillOpen(t *testing.T) {
	for _, set := range setsWith(t, "horizon") {
		c := start(t)
		loadFolder(t, c, set, "horizon")
		admit(t, c.DataDir(0), c.Token())
		weir(t, "verify", c.DataDir(0))
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
		must(t, c.Restart(0))
		writer := connect(t, c, 0)
		check := func(horizon int) {
			awaitTooOld(t, writer, horizon-1)
			for position := 1; position <= records; position++ {
				r, forgotten := resend(t, writer, position), position <= horizon && position%10 != 0
				if forgotten != (r.Reason == api.TooOld) || !forgotten && (!r.Duplicate || r.Position != uint64(position)) {
					t.Fatalf("with the horizon at %d, the write for position %d got %+v", horizon, position, r)
				}
			}
		}
		check(trimmed)
		weir(t, "upgrade", "finish", "--profile", c.ProfilePath())
		awaitStatus(t, writer, func(status api.Status) bool { return status.Format.UpgradeComplete })
		weir(t, "retention", "--remember-ids", "0", "--yes", "--profile", c.ProfilePath())
		weir(t, "trim", "--through", "400", "--yes", "--profile", c.ProfilePath())
		check(records)
		if r := resend(t, writer, records+1); r.Position != records+1 {
			t.Fatalf("a new write got %+v", r)
		}
	}
}
