package server

import (
	"fmt"
	"log/slog"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
)

const leastOpenFiles = 256

func fitDescriptors(cfg *config.Validator, log *slog.Logger) (limits.Descriptors, error) {
	room, err := limits.ShareDescriptors()
	switch {
	case err != nil:
	case room.OpenFiles < leastOpenFiles:
		err = fmt.Errorf("the process may open only %d files, and a validator needs %d; raise `ulimit -n`", room.OpenFiles, leastOpenFiles)
	case room.Clients < cfg.Limits.Connections:
		log.Warn("the limit on open files leaves room for fewer clients than limits.connections", "open_files", room.OpenFiles, "connections", room.Clients)
	}
	return room, err
}
