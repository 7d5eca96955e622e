package cli

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/layout"
)

// ConfigFile is the flag that names a validator's configuration.
type ConfigFile struct{ Path string }

// Flags declares the flag.
func (c *ConfigFile) Flags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Path, "config", layout.ConfigFile, "the validator's configuration `file`")
}

// Load reads and checks the file.
func (c *ConfigFile) Load() (*config.Validator, error) {
	cfg, err := config.Load(c.Path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) {
		return nil, Usagef("%w; --config must name a validator's %s, which `weir init` writes", err, layout.ConfigFile)
	}
	return cfg, Usage(err)
}
