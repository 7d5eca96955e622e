//go:build extras

package formats

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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

// termAndTag finds the one part of a printed record that depends on the filter.
var termAndTag = regexp.MustCompile(`("cursor":"\d+\.)\d+`)

// Release 0.2.0 went on repeating the wrong date, and later ones go back.
func TestARangeOverWrongDatesEqualsAFullRead(t *testing.T) {
	for _, set := range setsWith(t, "wrong-dates") {
		backup := copyOf(t, set, "wrong-dates")
		read := func(args ...string) (lines []string) {
			output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), append([]string{"read", "--json", "--backup", backup}, args...)...).Output()
			must(t, err)
			return strings.Split(strings.TrimSpace(termAndTag.ReplaceAllString(string(output), "${1}0")), "\n")
		}
		all := read()
		var first, middle api.Record
		must(t, json.Unmarshal([]byte(all[0]), &first))
		must(t, json.Unmarshal([]byte(all[perSpell]), &middle))
		if middle.Time.Sub(first.Time.Time) < time.Hour {
			t.Fatalf("%s holds no wrong date: %v, %v", set, first.Time, middle.Time)
		}
		for _, since := range []time.Time{first.Time.Time, middle.Time.Time} {
			until := since.Add(time.Hour)
			want := slices.DeleteFunc(slices.Clone(all), func(line string) bool {
				var r api.Record
				must(t, json.Unmarshal([]byte(line), &r))
				return r.Time.Before(since) || !r.Time.Before(until)
			})
			if found := read("--since", api.FormatTime(since), "--until", api.FormatTime(until), "--undated", "skip"); !slices.Equal(found, want) {
				t.Errorf("%s: a read of the hour from %v finds %d records, want %d", set, since, len(found), len(want))
			}
		}
	}
}
