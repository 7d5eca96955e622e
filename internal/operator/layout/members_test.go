package layout

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
)

func threeRegions(t *testing.T) *Folder {
	return must(Create(t.TempDir(), Plan{Members: must(ParseMembers([]string{"a/v1=10.0.0.1", "b/v2=10.0.0.2", "c/v3=10.0.0.3"}, nil))}))
}

func renewalSteps(f *Folder) string {
	var out strings.Builder
	f = must(Open(f.dir))
	f.PrintRenewalSteps(&out, must(f.Renew(nil, time.Hour)))
	return out.String()
}

func TestAMovedValidatorsKeysGoToItsPresentHost(t *testing.T) {
	f := threeRegions(t)
	moved := f.Config(f.Members()[2])
	moved.Peers["v3"] = "10.0.0.9:7403"
	check(t, f.WriteConfig(moved))
	if steps := renewalSteps(f); strings.Contains(steps, "10.0.0.3") || !strings.Contains(steps, "10.0.0.9:weir-v3") {
		t.Error(steps)
	}
	check(t, os.Remove(f.ConfigPath("v3")))
	f = must(Open(f.dir))
	check(t, f.Add(must(ParseMembers([]string{"v4=10.0.0.3"}, f.Members()))...))
	if peers := must(config.Load(f.ConfigPath("v4"))).Peers; peers["v3"] != "10.0.0.9:7403" || peers["v4"] != "10.0.0.3:7403" {
		t.Errorf("a newcomer's peers are %v", peers)
	}
}

func TestARemovedValidatorGetsNoKeysAndFreesItsNameAndPorts(t *testing.T) {
	f := threeRegions(t)
	_, err := ParseMembers([]string{"v4=10.0.0.3"}, f.Members())
	expectError(t, err, "run `weir init --remove v3` first, and otherwise name another port, as in v4=10.0.0.3:7411")
	check(t, f.Remove("v3"))
	if steps := renewalSteps(f); strings.Contains(steps, "v3") {
		t.Error(steps)
	}
	if peers := must(config.Load(f.ConfigPath("v1"))).Peers; len(peers) != 2 {
		t.Errorf("the peers are %v", peers)
	}
	key := filepath.Join(f.ValidatorDir("v3"), peerPair.key)
	leaked := must(os.ReadFile(key))
	check(t, f.Add(must(ParseMembers([]string{"v4=10.0.0.3", "v3=10.0.0.8"}, f.Members()))...))
	if peers := must(config.Load(f.ConfigPath("v3"))).Peers; peers["v3"] != "10.0.0.8:7403" || peers["v4"] != "10.0.0.3:7403" || bytes.Equal(leaked, must(os.ReadFile(key))) {
		t.Errorf("the name has returned with its old key, or with the peers %v", peers)
	}
	check(t, f.Remove("v2"))
	expectError(t, f.Readmit("v2", "10.0.0.7:7403"), "it has v2 at 10.0.0.2")
	check(t, f.Readmit("v2", "10.0.0.2:7403"))
	if steps := renewalSteps(f); !strings.Contains(steps, "10.0.0.2:weir-v2") || !strings.Contains(steps, "10.0.0.8:weir-v3") {
		t.Error(steps)
	}
}

func TestANameThatReturnsTrustsOnlyThePresentCA(t *testing.T) {
	for name, comeBack := range map[string]func(*Folder, Member) error{
		"init --add":    func(f *Folder, m Member) error { return f.Add(m) },
		"validator add": func(f *Folder, m Member) error { return f.Readmit(m.Name, m.Host+":7403") },
		"certs renew": func(f *Folder, m Member) error {
			_, err := f.Renew([]string{m.Name}, time.Hour)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := threeRegions(t)
			gone := f.Members()[2]
			dir := f.ValidatorDir(gone.Name)
			void := must(peerPair.load(dir))
			check(t, f.AddCA())
			check(t, f.Remove(gone.Name))
			must(f.Renew(nil, time.Hour))
			check(t, f.DropOldCA())
			check(t, comeBack(f, gone))
			if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, bundleFile))), must(os.ReadFile(filepath.Join(f.dir, bundleFile)))) {
				t.Error("it has kept its old bundle")
			}
			if now := must(peerPair.load(dir)); !now.Equal(void) && !now.NotBefore.After(void.NotBefore) {
				t.Errorf("its new certificate is dated %v, as the void one is", now.NotBefore)
			}
		})
	}
}
