//go:build extras

package formats

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// A sample of wrong dates is a backup with so many records from before, during and after a spell of them.
const perSpell = 20

func TestWriteSamplesOfWrongDates(t *testing.T) {
	if *write == "" {
		t.Skip("it needs -write")
	}
	c := start(t)
	must(t, c.AddGateways(t.Context(), []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}))
	writer, validator := connect(t, c, 0), endpoint.Endpoint{URL: c.URL(0), Token: c.Token(), Transport: &http.Transport{DisableKeepAlives: true}}
	for i, ahead := range []time.Duration{0, 100 * 365 * 24 * time.Hour, 0} {
		_, err := validator.Call(t.Context(), api.PathLab, api.Faults{ClockOffsetSeconds: ahead.Seconds()}, new(api.CommandResult))
		must(t, err)
		if i > 0 {
			time.Sleep(62 * time.Second) // until the jump is believed
		}
		commitBatches(t, writer, i*perSpell+1, (i+1)*perSpell)
	}
	backup, sample := t.TempDir(), filepath.Join("testdata", *write, "wrong-dates")
	weir(t, "backup", backup, "--profile", c.ProfilePath())
	must(t, os.RemoveAll(sample))
	must(t, os.CopyFS(sample, os.DirFS(backup)))
}

// Release 0.2.0 went on repeating the wrong date, and later ones go back.
func TestAReadOfTheTrueDayFindsRecordsWithWrongDates(t *testing.T) {
	for _, set := range setsWith(t, "wrong-dates") {
		backup := copyOf(t, set, "wrong-dates")
		read := func(args ...string) (lines []string) {
			// The exit code may say that the range is not complete.
			output, _ := exec.CommandContext(t.Context(), clustertest.Binary(t), append([]string{"read", "--json", "--backup", backup}, args...)...).Output()
			return strings.Split(strings.TrimSpace(string(output)), "\n")
		}
		all := read()
		var first, middle api.Record
		must(t, json.Unmarshal([]byte(all[0]), &first))
		must(t, json.Unmarshal([]byte(all[perSpell]), &middle))
		if middle.Time.Sub(first.Time.Time) < time.Hour {
			t.Fatalf("%s holds no wrong date: %v, %v", set, first.Time, middle.Time)
		}
		if found := read("--since", api.FormatTime(first.Time.Time), "--until", api.FormatTime(first.Time.Add(time.Hour))); len(found) != 3*perSpell {
			t.Errorf("%s: a read of that hour finds %d of %d records", set, len(found), len(all))
		}
	}
}
