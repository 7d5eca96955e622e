//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestAnArchiveProblemThatWasJustCuredFailsNoCommand(t *testing.T) {
	s := start(t, cluster.Options{})
	for _, command := range []string{"set", "status"} {
		vault := filepath.Join(t.TempDir(), "vault")
		set := []string{"archive", "set", "file://" + vault, "--no-encryption", "--replace"}
		s.fails(set...)
		if s.must(os.Mkdir(vault, 0o700)); command == "set" {
			s.weir(set...)
		}
		s.awaitArchived()
	}
}
