//go:build extras

package operations

import (
	"os"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestDamageThatAStartFindsIsCounted(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]struct {
		pattern string
		offset  func(size int64) int64
	}{
		"the checkpoint":       {"state-checkpoint", func(size int64) int64 { return size / 2 }},
		"a derived run's page": {firstRun, func(int64) int64 { return 20 }},
		"a derived run's end":  {firstRun, func(size int64) int64 { return size - 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster.Options{})
			s.write(600)
			s.awaitFile(firstRun)
			s.must(s.Stop(s.context(), 0))
			for _, path := range s.files(s.DataDir(0), harm.pattern) {
				info, err := os.Stat(path)
				s.must(err)
				s.must(flipBit(path, harm.offset(info.Size())))
			}
			s.must(s.Restart(0))
			s.await(0, "the count of a repair", func(status api.Status) bool { return status.Storage.Repairs > 0 && status.Storage.Damaged == 0 })
			s.checkRetries(s.last())
		})
	}
}
