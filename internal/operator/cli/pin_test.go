package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/layout"
)

func TestFoundingNamesTheLogInBothProfiles(t *testing.T) {
	dir, log := t.TempDir(), api.LogID{1}
	paths := []string{filepath.Join(dir, layout.ProfileFile), filepath.Join(dir, layout.MerchantProfileFile)}
	for _, path := range paths { // the first round has no merchants' profile
		if err := os.WriteFile(path, []byte("endpoints: [http://127.0.0.1:1]"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := (&Connection{profile: paths[0]}).Pin(log); err != nil {
			t.Fatal(err)
		}
		if profile, err := config.LoadProfile(path); err != nil || profile.Log() != log {
			t.Errorf("%s is %+v, %v", path, profile, err)
		}
	}
}
