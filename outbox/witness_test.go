package outbox_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/outbox"
)

func TestAnOutboxDoesNotOpenWithoutTransfersThatItAccepted(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(path string, log []byte) error{
		"a bit flipped near the end of its log": func(path string, log []byte) error {
			log[bytes.Index(log, []byte("second"))] ^= 1
			return os.WriteFile(path, log, 0o600)
		},
		"its log cut short": func(path string, log []byte) error {
			return os.Truncate(path, int64(bytes.Index(log, []byte("third"))))
		},
		"its log deleted": func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			s.commit("first")
			s.log.SetDown(true)
			s.put("second", "third")
			must(t, s.Close())
			paths, err := filepath.Glob(filepath.Join(s.cfg.Dir, "store", "*.log"))
			must(t, err)
			log, err := os.ReadFile(paths[0])
			must(t, err)
			must(t, harm(paths[0], log))

			witness := filepath.Join(s.cfg.Dir, "store", "witness")
			for range 2 {
				if box, err := outbox.Open(s.cfg); err == nil {
					t.Fatalf("it opened with %+v, and closed with %v", box.Status(), box.Close())
				} else if !strings.Contains(err.Error(), witness) {
					t.Fatalf("it failed with %v", err)
				}
			}
			must(t, os.Remove(witness))
			s.open()
			s.put("fourth")
		})
	}
}

func TestAWitnessThatAPowerCutHasTornIsIgnored(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.commit("first")
	must(t, s.Close())
	must(t, os.WriteFile(filepath.Join(s.cfg.Dir, "store", "witness"), bytes.Repeat([]byte{7}, 12), 0o600))
	s.open()
	s.wantLog("first")
}
