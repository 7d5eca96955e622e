package server

import (
	"fmt"
	"log/slog"
	"math"
	"syscall"

	"github.com/weirlog/weir/internal/config"
)

const (
	// ownDescriptors is kept for the data folder and the links to peers: 32 closed
	// segments, a file for each worker, and four connections for each of 32 members.
	ownDescriptors = 256
	// mostVisitors is the most of each kind of connection that is held only for a moment.
	mostVisitors   = 256
	leastOpenFiles = 256
)

// descriptors is how the limit on open files is shared out, so that no number of
// connections can keep the validator from opening a file.
type descriptors struct {
	clients int
	// visitors is the room for clients that are being told that there is none, and
	// as much again for handshakes on the peer port.
	visitors int
}

// fitDescriptors works from the soft limit, which Go has raised to the hard one.
func fitDescriptors(cfg *config.Validator, log *slog.Logger) (descriptors, error) {
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return descriptors{}, err
	}
	limit := int(min(openFiles.Cur, math.MaxInt32))
	if limit < leastOpenFiles {
		return descriptors{}, fmt.Errorf("the process may open only %d files, and a validator needs %d; raise `ulimit -n`", limit, leastOpenFiles)
	}
	room := descriptors{visitors: min(limit/16, mostVisitors)}
	room.clients = limit - min(limit/2, ownDescriptors) - 2*room.visitors
	if room.clients < cfg.Limits.Connections {
		log.Warn("the limit on open files leaves room for fewer clients than limits.connections", "open_files", limit, "connections", room.clients)
	}
	return room, nil
}
