//go:build extras

package cli_test

import (
	"os"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestALaterRunOfAWriteDoesNotGoBackToAnOldCluster(t *testing.T) {
	u, ctx := newOperator(t, cluster.Options{Validators: 1}), t.Context()
	kept := u.cluster.ProfilePath() + ".epoch"
	u.must(u.cluster.Stop(ctx, 0))
	saved, err := u.cluster.CopyDisk(0)
	u.must(err)
	u.ok(u.cluster.KeepingRights("recover", "--config", u.cluster.ConfigPath(0), "--yes")...)
	u.must(u.cluster.Restart(0), u.cluster.WaitReady(ctx))

	u.must(os.Mkdir(kept, 0o700))
	u.fails(cli.ExitUsage, "--epoch", "write", "with nowhere to keep the epoch")
	u.ok("write", "--epoch", "1", "by hand")
	u.must(os.Remove(kept))
	u.ok("write", "in the new epoch")

	u.must(u.cluster.RestoreDisk(saved, false), u.cluster.Restart(0))
	u.eventually("never go back", "write", "--wait", "0", "in the old one")
	u.eventually("never go back", "write", "--wait", "0", "--epoch", "1", "by a script that is out of date")
}
