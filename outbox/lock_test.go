package outbox

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/outbox/internal/fakelog"
)

func TestOneProcessCannotOpenAFolderAgainThroughALink(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Key: fakelog.Key, Cluster: fakelog.New().Cluster(), Log: slog.New(slog.DiscardHandler)}
	if err := Create(cfg.Dir); err != nil {
		t.Fatal(err)
	}
	first, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(cfg.Dir, link); err != nil {
		t.Fatal(err)
	}
	cfg.Dir = link
	if second, err := Open(cfg); err == nil {
		t.Errorf("it opened twice, and closed with %v", second.Close())
	}
}
