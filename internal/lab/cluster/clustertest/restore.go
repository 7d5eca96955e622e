package clustertest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
)

// Weir runs a command that must succeed, with the cluster's profile.
func Weir(t testing.TB, c *cluster.Cluster, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), Binary(t), c.KeepingRights(args...)...)
	cmd.Env = append(os.Environ(), "WEIR_PROFILE="+c.ProfilePath(), "WEIR_TOKEN=")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("weir %v: %v\n%s", args, err, output)
	}
}

// Restore destroys the cluster's data, brings it back from a backup with the same token, and returns the new epoch.
func Restore(t testing.TB, c *cluster.Cluster, backup string) (epoch uint64) {
	t.Helper()
	all := make([]int, c.Size())
	for i := range all {
		all[i] = i
	}
	must(t, c.Wipe(all...))
	Weir(t, c, "restore", backup, "--config", c.ConfigPath(0))
	must(t, c.Restart(all...))
	must(t, c.WaitReady(t.Context(), all...))
	status, err := c.Status(t.Context(), 0)
	must(t, err)
	return status.Epoch
}
