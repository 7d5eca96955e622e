package config

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var unexpanded = regexp.MustCompile(`^~|\$[{(]?[A-Za-z_]\w*[})]?|^%\w+%`)

// CheckFolder refuses a name that other tools would take for a place elsewhere. Made as
// it is written, it would be a folder on this machine that nobody would look for.
func CheckFolder(path string) error {
	switch first, _, _ := strings.Cut(path, "/"); {
	case path == "":
		return errors.New("the folder's name is empty")
	case strings.Contains(path, "://"), strings.HasPrefix(path, `\\`):
		return errors.New("that is an address, and this needs a folder of this machine; for a bucket, see `weir archive`") // it may hold a password
	case strings.Contains(first, ":"):
		return fmt.Errorf("%q looks like a remote place, and Weir works only on folders of this machine; for a folder of that name, put ./ before it", path)
	case first != "." && unexpanded.MatchString(path):
		return fmt.Errorf("no shell has expanded the %s in %q; write the path in full, or put ./ before it for a folder of that name", unexpanded.FindString(path), path)
	}
	return nil
}
