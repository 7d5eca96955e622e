//go:build extras

package operations

import (
	"os/exec"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestNoEpochBringsBackARemovedValidator(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restore", "recover", "vouch"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s, backup := start(t, cluster.Options{Validators: 4}), t.TempDir()
			s.write(batchWrites)
			s.checkLog(0, 1, 2, 3)
			s.backUp(backup)
			s.must(s.Stop(s.context(), 0, 1, 2))
			var rollBacks []func()
			for i := range 3 {
				rollBacks = append(rollBacks, clustertest.Snapshot(t, s.DataDir(i)))
			}
			s.must(s.Restart(0, 1, 2))
			s.must(s.RemoveValidator(s.context(), 3))
			s.awaitVoters(0, 1, 2)
			s.must(s.Wipe(3))
			s.must(s.Kill(0, 1, 2))
			for _, rollBack := range rollBacks {
				rollBack()
			}

			var command []string
			switch how {
			case "restore":
				command = []string{"restore", backup}
				s.must(s.Wipe(0, 1, 2))
			case "recover":
				command = []string{"recover", "--yes"}
				s.must(s.Wipe(1, 2))
			case "vouch":
				command = []string{"vouch", "--without", "v4", "--yes"}
				s.must(s.Reboot(0, 1, 2)) // or the markers would show that the folders have gone back
				s.must(s.Restart(0, 1, 2))
				s.expectUnproved(0, "v4")
			}
			begin := func(flags ...string) error {
				args := append(s.KeepingRights(command...), "--config", s.ConfigPath(0), "--confirm-members=false")
				output, err := exec.CommandContext(s.context(), clustertest.Binary(t), append(args, flags...)...).CombinedOutput()
				t.Logf("%v: %s", flags, output)
				return err
			}
			for _, flags := range [][]string{nil, {"--members", "v2,v3"}, {"--members", "v1,v2,v33"}, {"--members", "v1,v2,v3", "--confirm-members"}} {
				if begin(flags...) == nil {
					t.Fatalf("it began an epoch with %v", flags)
				}
			}
			s.must(begin("--members", "v1,v2,v3"))
			if s.must(s.Restart(3)); how != "vouch" {
				s.must(s.Restart(0, 1, 2))
			}
			s.awaitVoters(0, 1, 2)
			s.write(batchWrites, 0)
			s.checkLog(0, 1, 2)
			if told := s.await(3, "word of its removal", func(status api.Status) bool { return len(status.Validators) == 3 }); told.LastPosition != 0 {
				t.Errorf("the removed validator holds %d records", told.LastPosition)
			}
		})
	}
}
