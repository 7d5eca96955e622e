package server

import (
	"encoding/hex"
	"fmt"
	"log/slog"

	"filippo.io/age"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/marker"
)

// Check runs those checks of a start that make, lock and bind nothing, so it is safe beside a running validator.
func Check(cfg *config.Validator, log *slog.Logger) error {
	if _, err := prepare(cfg, log); err != nil {
		return err
	}
	dir, err := disk.PeekDir(cfg.Data)
	if dir != nil {
		err = folder.CheckServable(dir)
	}
	if err != nil {
		return fmt.Errorf("data: %w", err)
	}
	return marker.CheckFolder(cfg.RuntimeDir)
}

// prepared is what a start has before it touches anything. A new check of a start belongs in prepare, which Check runs too.
type prepared struct {
	foundingToken []byte
	identities    []age.Identity
	room          limits.Descriptors
}

func prepare(cfg *config.Validator, log *slog.Logger) (p prepared, err error) {
	if p.foundingToken, err = hex.DecodeString(cfg.FoundingTokenSHA256); err != nil {
		return p, err
	}
	if p.identities, err = archive.ReadIdentities(cfg.ArchiveIdentity); err != nil {
		return p, fmt.Errorf("archive_identity %w", err)
	}
	if cfg.TrustOwnDisk {
		log.Warn(TrustWarning)
	}
	p.room, err = fitDescriptors(cfg, log)
	return p, err
}
