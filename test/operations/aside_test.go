//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestARecoveryNamesTheFilesThatWereSetAside(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(1000)
	s.must(s.Stop(s.context(), 0))
	data := s.DataDir(0)
	away := s.files(data, "log-segment-*")[1]
	s.must(os.Rename(away, away+".away"))
	s.must(s.Restart(0))
	s.await(0, "it has given up its vote", func(status api.Status) bool { return strings.Contains(status.Waiting, "only 0 of 1") })
	s.must(s.Stop(s.context(), 0))
	s.must(os.Rename(away+".away", away))

	output, _ := s.run("recover", "--config", s.ConfigPath(0))
	named := regexp.MustCompile(`(log-aside-\w+) was (log-segment-\w+), and holds`).FindAllStringSubmatch(output, -1)
	if len(named) != len(s.files(data, "log-aside-*")) || !strings.Contains(output, " to 1000\n") {
		t.Fatal(output)
	}
	for _, names := range named {
		s.must(os.Rename(filepath.Join(data, names[1]), filepath.Join(data, names[2])))
	}
	s.weir("recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage")
	s.must(s.Restart(0))
	s.await(0, "it has every record", func(status api.Status) bool { return status.Ready && status.LastPosition == 1000 })
}
