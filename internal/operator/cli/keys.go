package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/atomicfile"
	"github.com/weirlog/weir/internal/operator/layout"
)

// Signing is the flags that say which key signs.
type Signing struct {
	path    string
	gateway string
	version uint32
}

// Flags declares the flags.
func (s *Signing) Flags(flags *pflag.FlagSet) {
	flags.StringVar(&s.path, "key", "", "the gateway's key `file` (default $WEIR_KEY, or "+layout.DevKeyFile+" beside the profile)")
	flags.StringVar(&s.gateway, "gateway", "", "the gateway's `name`, in place of the one in the key file")
	flags.Uint32Var(&s.version, "key-version", 0, "the key's `version`, in place of the one in the key file")
}

// Key loads the key.
func (s *Signing) Key(c *Connection) (client.Key, error) {
	named := cmp.Or(s.path, os.Getenv("WEIR_KEY"))
	path := cmp.Or(named, filepath.Join(filepath.Dir(c.profilePath()), layout.DevKeyFile))
	key, err := client.LoadKey(path)
	if errors.Is(err, fs.ErrNotExist) && named == "" {
		return key, Usagef("no key to sign with: give --key, or make one with `weir gateway keygen NAME`")
	} else if err != nil {
		return key, Usage(err)
	}
	key.Gateway, key.Version = cmp.Or(s.gateway, key.Gateway), cmp.Or(s.version, key.Version)
	if key.Gateway == "" {
		return key, Usagef("%s names no gateway; give --gateway", path)
	}
	if !api.ValidName(key.Gateway) {
		return key, Usagef("the gateway's name, %q, is not %s", key.Gateway, api.NameRule)
	}
	return key, nil
}

// OrderSigner returns a key file of the gateway that signs its order, or "". It looks where an
// earlier key is likely to be, given the path of a new one, so that a rotation does not end that unnoticed.
func OrderSigner(gateway, newPath string) string {
	folder := filepath.Dir(newPath)
	paths := []string{os.Getenv("WEIR_KEY")}
	entries, _ := os.ReadDir(folder) // saving the new key will say what is wrong
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, gateway) && strings.HasSuffix(name, ".key") {
			paths = append(paths, filepath.Join(folder, name))
		}
	}
	for _, path := range paths {
		if key, err := client.LoadKey(path); err == nil && key.SignsOrder && key.Gateway == gateway {
			return path
		}
	}
	return ""
}

// ReplaceKey rewrites a key file, leaving a whole key there at every moment.
func ReplaceKey(path string, key client.Key) error {
	draft := path + "." + rand.Text()
	if err := client.SaveKey(draft, key); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return atomicfile.SyncName(path)
}
