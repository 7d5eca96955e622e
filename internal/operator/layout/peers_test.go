package layout

import (
	"os"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/config"
)

func TestAnAddedValidatorIsListedInEveryConfiguration(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	members, err := ParseMembers([]string{"v1=10.0.0.1", "v2=10.0.0.2"}, nil)
	check(err)
	f, err := Create(t.TempDir(), Plan{Members: members[:1]})
	check(err)
	before, err := os.ReadFile(f.ConfigPath("v1"))
	check(err)
	before = append(before, "# ours\nruntime_dir: /run/ours # on tmpfs\n"...)
	check(os.WriteFile(f.ConfigPath("v1"), before, 0o600))

	check(f.Add(members[1]))
	check(f.Add(members[1]))
	var cfg config.Validator
	check(config.DecodeYAML(f.ConfigPath("v1"), &cfg))
	after, err := os.ReadFile(f.ConfigPath("v1"))
	check(err)
	if cfg.Peers["v2"] != "10.0.0.2:7403" || strings.Replace(string(after), "  v2: 10.0.0.2:7403\n", "", 1) != string(before) {
		t.Errorf("it was\n%s\nand is\n%s", before, after)
	}
}
