package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/outbox/internal/firststore"
)

// ErrExists means that Create has found an outbox, or a part of one, in the folder.
var ErrExists = errors.New("there is an outbox here already")

// Create makes an empty outbox in dir, and dir too if it is missing. It needs no cluster.
func Create(dir string) error { return create(Config{Dir: dir}) }

func create(cfg Config) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	f, err := openFolder(&cfg)
	if err == nil {
		err = cmp.Or(f.create(&cfg), f.close())
	}
	if err != nil {
		return fmt.Errorf("outbox %s: %w", cfg.Dir, err)
	}
	return nil
}

func (f *folder) create(cfg *Config) error {
	names, used, err := f.survey(cfg.Dir)
	if err != nil {
		return err
	}
	if used || slices.ContainsFunc(names, showsAStore) {
		return fmt.Errorf("%w. To start empty, and so forget every transfer and reference, first move away the folder %s and the file %s", ErrExists, storeName, usedName)
	}
	if err := removeFiles(f, storeFile.MatchString); err != nil {
		return err
	}
	s, err := openStore(f, cfg, true, func([]string) {})
	if err != nil {
		return err
	}
	return cmp.Or(f.complete(s, cfg.Dir, false, false), s.close())
}

// showsAStore passes over the files of the first checkpoint, which a creation that was cut
// short leaves. They take no transfer before the stamp is there.
func showsAStore(name string) bool {
	first := strings.HasPrefix(name, journalName(1)) || strings.HasPrefix(name, catalogName(1))
	return name == stampName || firststore.Owns(name) || storeFile.MatchString(name) && !first
}
