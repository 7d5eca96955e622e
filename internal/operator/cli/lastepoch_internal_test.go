package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestASampleOfTheKeptEpochsStillOpens(t *testing.T) {
	t.Setenv("WEIR_STATE_DIR", "../../../test/formats/testdata/v7/writer-state")
	t.Setenv("WEIR_PROFILE", filepath.Join(t.TempDir(), "profile"))
	at := Connection{logID: api.LogID{1}.String()}
	if got, err := at.LastEpoch(); got != 1_700_006_099_845_330 || err != nil {
		t.Errorf("the last epoch is %d, %v", got, err)
	}
}

func TestNoRunUndoesTheEpochThatAnotherHasKept(t *testing.T) {
	const old, restored = api.LeastDatedEpoch + 1, api.LeastDatedEpoch + 2
	for name, profile := range map[string]string{"a profile": filepath.Join(t.TempDir(), "profile"), "none": ""} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			t.Setenv("WEIR_STATE_DIR", "state")
			t.Setenv("WEIR_PROFILE", profile)
			if profile != "" {
				if err := os.WriteFile(profile, []byte("endpoints: [\"http://127.0.0.1:1\"]\n"), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			at := func(log api.LogID) *Connection {
				return &Connection{logID: log.String(), endpoints: []string{"http://127.0.0.1:1"}}
			}
			for _, met := range []api.Info{{LogID: api.LogID{1}, Epoch: restored}, {LogID: api.LogID{1}, Epoch: old}, {LogID: api.LogID{2}, Epoch: old}} {
				if err := at(met.LogID).KeepEpoch(met); err != nil {
					t.Fatal(err)
				}
			}
			for log, want := range map[api.LogID]uint64{{1}: restored, {2}: old, {3}: 0} {
				if got, err := at(log).LastEpoch(); got != want || err != nil {
					t.Errorf("log %s has %d, %v; want %d", log, got, err, want)
				}
			}
		})
	}
}
