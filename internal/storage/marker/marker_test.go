package marker

import (
	"os"
	"testing"

	"github.com/weirlog/weir/internal/config"
)

func TestOnlyAFolderThatHasForgottenNothingMatches(t *testing.T) {
	var m Marker
	m.Set(7, 100)
	for name, c := range map[string]struct{ run, previous, counter, want uint64 }{
		"as it was left":                     {7, 5, 100, 7},
		"killed between a sync and its mark": {7, 5, 101, 7},
		"killed before a new run is set":     {9, 7, 101, 7},
		"from earlier in the run":            {7, 5, 99, 0},
		"from an earlier run":                {5, 3, 100, 0},
		"from a release with no marker":      {0, 0, 100, 0},
	} {
		if got := m.Match(c.run, c.previous, c.counter); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
	if new(Marker).Match(7, 0, 100) != 0 {
		t.Error("a blank marker matches")
	}
}

func TestAMarkerOutlivesItsProcessAndServesOneAtATime(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	matches := func(cfg *config.Validator) bool {
		f, err := Open(cfg)
		must(err)
		defer f.Close()
		if _, err := Open(cfg); err == nil {
			t.Error("it was opened twice")
		}
		return f.Match(7, 0, 100) != 0
	}
	cfg, other := &config.Validator{Name: "v1", Data: t.TempDir()}, &config.Validator{Name: "v1", Data: t.TempDir()}
	must(Set(cfg, 7, 100))
	if !matches(cfg) || matches(other) {
		t.Error("it does not match its own folder alone")
	}
	if must(Remove(cfg)); matches(cfg) {
		t.Error("it has outlived a reboot")
	}
	must(Remove(cfg))
	must(Remove(other))
}

func TestAFolderThatIsNotInMemoryIsRefused(t *testing.T) {
	if _, err := Open(&config.Validator{Name: "v1", RuntimeDir: "/usr"}); err == nil || os.IsPermission(err) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderThatOthersMayChangeIsNotUsed(t *testing.T) {
	folder := t.TempDir()
	if err := os.Chmod(folder, 0o777); err != nil || makePrivate(folder) == nil {
		t.Errorf("it was taken for private, after %v", err)
	}
}
