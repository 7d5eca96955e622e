package layout

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/config"
)

// Without a container engine, this holds the image's file to the instructions, and to
// the configuration that those produce.
func TestTheContainerKeepsItsDataInAVolume(t *testing.T) {
	image, steps := string(must(os.ReadFile("../../../deploy/Containerfile"))), string(must(os.ReadFile("../../../deploy/README.md")))
	find := func(text, pattern string) string {
		t.Helper()
		found := regexp.MustCompile(pattern).FindStringSubmatch(text)
		if found == nil {
			t.Fatalf("nothing matches %s", pattern)
		}
		return found[1]
	}
	plan, dir := threeHosts(), t.TempDir()
	plan.Data = find(steps, `weir init --data (\S+)`)
	must(Create(dir, plan))
	data := must(config.Load(filepath.Join(dir, "v1", "weir.yaml"))).Data

	// WORKDIR makes the volume's folder, which must belong to the user by then.
	volume := find(image, `(?ms)^USER .*^WORKDIR (\S+)$.*^VOLUME `)
	if declared := find(image, `(?m)^VOLUME (\S+)$`); declared != volume || !strings.HasPrefix(data, volume+"/") {
		t.Errorf("the data is in %s, the volume is %s, and the image makes %s", data, declared, volume)
	}
	user, settings := find(image, `(?m)^USER (\d+):`), find(image, `"--config", "(\S+)/weir.yaml"`)
	hostData := find(steps, `-v (\S+):`+volume+`\s`)
	find(steps, `-v (\S+):`+settings+`:ro\s`)
	find(steps, `install -d .*-o `+user+` .*(`+hostData+`)\n`)
}
