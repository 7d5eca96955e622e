// Package internal_test checks the shape of the tree.
package internal_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const prefix = "github.com/weirlog/weir/internal/"

// layers lists the folders of internal. Each may import only those after it.
var layers = []string{"lab", "edge", "server", "validator", "frontend", "operator", "archive", "protocol", "network", "storage", "signature", "config", "endpoint", "base"}

// outsideWorld is what the protocol must ask its host for, so that it can be simulated.
var outsideWorld = []string{"os", "net/http", "os/exec", "syscall", "crypto/rand"}

func layerOf(path string) (rank int, internal bool) {
	rest, internal := strings.CutPrefix(path, prefix)
	folder, _, _ := strings.Cut(rest, "/")
	return slices.Index(layers, folder), internal
}

func TestImportsPointOneWay(t *testing.T) {
	list, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	checked := 0
	for line := range strings.Lines(string(list)) {
		paths := strings.Fields(line)
		from, internal := layerOf(paths[0])
		if !internal {
			continue
		}
		if from < 0 {
			t.Errorf("%s is in no layer", paths[0])
			continue
		}
		for _, imported := range paths[1:] {
			checked++
			if to, internal := layerOf(imported); internal && to < from {
				t.Errorf("%s imports %s, which is above it", paths[0], imported)
			}
			if layers[from] == "protocol" && slices.Contains(outsideWorld, imported) {
				t.Errorf("%s imports %s, but must reach the world through its host", paths[0], imported)
			}
		}
	}
	if checked == 0 {
		t.Error("found no imports")
	}
}
