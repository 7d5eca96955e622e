package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestUnexpandedAndMistypedPlacesAreRefused(t *testing.T) {
	for path, ok := range map[string]bool{"$HOME/weir": false, "/var/${NAME}": false, "%APPDATA%/weir": false, "./$HOME": true, "/var/lib/weir": true} {
		if err := CheckFolder(path); (err == nil) != ok {
			t.Errorf("the folder %s gave %v", path, err)
		}
	}
	for address, ok := range map[string]bool{
		"10.0.0,2:7403": false, "${PEER}:7403": false, "10.0.0.256:7403": false, "10.0.2:7403": false,
		"10.0.0.2:7403": true, "[fe80::1%eth0]:7403": true, "weir-0.weir.svc.:7403": true, "4f3a9c21b7d0:7403": true,
	} {
		if err := CheckDialAddress(address); (err == nil) != ok {
			t.Errorf("the address %s gave %v", address, err)
		}
	}
}

func TestAPastedNameIsRefusedUnlessItsFolderExists(t *testing.T) {
	base := t.TempDir()
	for name, ok := range map[string]bool{
		"\u201cdata": false, "data\u201d": false, "'data'": false, "data ": false, "da\u00a0ta": false, "data\u200b": false, "{{ name }}": false, "<no value>": false,
		"my data": true, "Ann\u2019s disk": true, "donn\u00e9es": true,
	} {
		path := filepath.Join(name, "weir")
		if err := checkFolderIn(base, path); (err == nil) != ok {
			t.Errorf("the new folder %+q gave %v", path, err)
		}
		if err := os.Mkdir(filepath.Join(base, name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := checkFolderIn(base, path); err != nil {
			t.Errorf("%+q exists, and gave %v", name, err)
		}
	}
}
