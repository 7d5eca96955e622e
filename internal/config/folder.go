package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

var unexpanded = regexp.MustCompile(`^~|\$[{(]?[A-Za-z_]\w*[})]?|^%\w+%`)

// pasted finds quotes and spaces around a name, characters that cannot be seen, and a template's blanks.
var pasted = regexp.MustCompile(`^[ "'\p{Pi}\p{Pf}\x{201e}]|[ "'\p{Pi}\p{Pf}]$|[\p{Cc}\p{Cf}]|[^\PZ ]|\{[{%].*[%}]\}|<.*>`)

// CheckFolder refuses a name that other tools would take for a place elsewhere. Made as
// it is written, it would be a folder on this machine that nobody would look for.
func CheckFolder(path string) error { return checkFolderIn("", path) }

// checkFolderIn takes a relative path to start from base.
func checkFolderIn(base, path string) error {
	switch first, _, _ := strings.Cut(path, "/"); {
	case path == "":
		return errors.New("the folder's name is empty")
	case strings.Contains(path, "://"), strings.HasPrefix(path, `\\`):
		return errors.New("that is an address, and this needs a folder of this machine; for a bucket, see `weir archive`") // it may hold a password
	case strings.Contains(first, ":"):
		return fmt.Errorf("%q looks like a remote place, and Weir works only on folders of this machine; for a folder of that name, put ./ before it", path)
	case first != "." && unexpanded.MatchString(path):
		return fmt.Errorf("no shell has expanded the %s in %q; write the path in full, or put ./ before it for a folder of that name", unexpanded.FindString(path), path)
	case filepath.IsAbs(path):
		return checkNewNames(filepath.Clean(path))
	}
	return checkNewNames(filepath.Join(base, path))
}

// checkNewNames passes a folder that exists, whatever its name, since it may hold data.
func checkNewNames(path string) error {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		if name := filepath.Base(path); pasted.MatchString(name) {
			return fmt.Errorf("the name %+q has %+q, as if from a word processor or an unfinished template; type the path again, or make that folder first", name, pasted.FindString(name))
		}
	}
	return nil
}
