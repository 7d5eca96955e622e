package marker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/config"
)

func TestAValidatorRemembersARestoreInAnotherDataFolder(t *testing.T) {
	old, restored := History{Log: 11, Epoch: 1}, History{Log: 11, Epoch: 7, Restores: 1}
	for name, c := range map[string]struct {
		otherVolume, reboot, otherAddress, otherLog, remembers bool
	}{
		"beside the old one":       {reboot: true, remembers: true},
		"on another volume":        {otherVolume: true, remembers: true},
		"of a site beside its own": {otherAddress: true},
		"of another log":           {otherLog: true},
	} {
		t.Run(name, func(t *testing.T) {
			here := config.Validator{Name: "v1", Data: filepath.Join(t.TempDir(), "data"), Peers: map[string]string{"v1": t.TempDir()}}
			there, served := here, restored
			if there.Data += "-restored"; c.otherVolume {
				there.Data = filepath.Join(t.TempDir(), "data")
			}
			if c.otherAddress {
				there.Peers = map[string]string{"v1": t.TempDir()}
			}
			if c.otherLog {
				served.Log = 13
			}
			// run returns what a start finds, and then serves.
			run := func(cfg config.Validator, before, serves History) History {
				var m Marker
				m.SetRun(1)
				m.SetPlace(Place{History: old})
				m.SetServed(before)
				files, err := OpenServed(cfg.Data, &m)
				if err = errors.Join(err, files.Share(&cfg, &m), files.Save(serves)); err != nil {
					t.Fatal(err)
				}
				if m.Blank() == (m.Served() == before) {
					t.Errorf("a marker that had served %+v, and now has %+v, is blank: %t", before, m.Served(), m.Blank())
				}
				inMemory := files.shared[0].path
				if t.Cleanup(func() { _ = os.Remove(inMemory) }); c.reboot {
					_ = os.Remove(inMemory) // which a log with no restore lacks
				}
				return m.Served()
			}
			run(there, History{}, served)
			want := old
			if c.remembers {
				want = restored
			}
			if found := run(here, old, old); found != want {
				t.Errorf("the old folder starts with %+v", found)
			}
			if found := run(here, old, old); found != old {
				t.Errorf("after it has served again, it starts with %+v", found)
			}
		})
	}
}

func TestTheMarkerOfANewRestoreOutlastsWhatAnotherFolderHasServed(t *testing.T) {
	cfg := config.Validator{Name: "v1", Data: filepath.Join(t.TempDir(), "data"), Peers: map[string]string{"v1": t.TempDir()}}
	for epoch := uint64(7); epoch < 10; epoch++ {
		var m Marker
		m.Set(1, 1)
		cfg.Data += "-restored"
		files, err := OpenServed(cfg.Data, &m)
		if err = errors.Join(err, files.Share(&cfg, &m), files.Save(History{Log: 11, Epoch: epoch, Restores: 1})); err != nil {
			t.Fatal(err)
		}
		if t.Cleanup(func() { _ = os.Remove(files.shared[0].path) }); m.Match(1, 0, 1) == 0 {
			t.Errorf("the folder of epoch %d is not proved", epoch)
		}
	}
}
