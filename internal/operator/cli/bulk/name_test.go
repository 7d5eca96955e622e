package bulk

import (
	"bytes"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func mustName(t *testing.T, name, created string) Name {
	t.Helper()
	at, err := cli.ParseCreated(created)
	if err != nil {
		t.Fatal(err)
	}
	named, err := NameOf(name, at)
	if err != nil {
		t.Fatal(err)
	}
	return named
}

// A job that one release began may be finished by the next. The IDs were computed apart from this package.
func TestAJobsIDsNeverChange(t *testing.T) {
	for _, created := range []string{"2030-01-31T18:00:00Z", "2030-01-31 18:00:00", "2030-01-31T19:00:00.0009+01:00"} {
		name := mustName(t, "payroll", created)
		for before, want := range map[uint64]string{0: "01b97921-4100-7000-97f9-1da83bc2de51", 4097: "01b97921-4101-7001-97f9-1da83bc2de51"} {
			if got := name.ID(before).String(); got != want {
				t.Errorf("created %s, line %d has the ID %s, want %s", created, before+1, got, want)
			}
		}
	}
}

func TestIDsRiseAndNoTwoJobsShareOne(t *testing.T) {
	seen := map[api.ID]bool{}
	for _, name := range []Name{
		mustName(t, "payroll", "2030-01-31T18:00:00Z"), mustName(t, "payroll", "2030-01-31T18:00:00.001Z"),
		mustName(t, "refunds", "2030-01-31T18:00:00Z"), mustName(t, "019a3f5e-7c20-7000-8000-000000000001", ""),
	} {
		var last api.ID
		for before := range uint64(3 * linesPerMillisecond) {
			id := name.ID(before)
			if _, dated := api.IDTime(id); !dated || seen[id] || bytes.Compare(id[:8], last[:8]) <= 0 {
				t.Fatalf("%s: %s follows %s; seen before: %t", name.flags(), id, last, seen[id])
			}
			seen[id], last = true, id
		}
	}
}

func TestNamesThatCouldPassForOthersAreRefused(t *testing.T) {
	for _, name := range []string{"", "payroll\r", " payroll", "\ufeffpayroll", "pay\u00a0roll", "caf\xe9"} {
		if _, err := NameOf(name, time.Now()); err == nil {
			t.Errorf("%+q is taken", name)
		}
	}
	if _, err := NameOf("payroll", time.Time{}); err == nil {
		t.Error("a name is taken with no time")
	}
}
