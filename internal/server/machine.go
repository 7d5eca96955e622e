package server

import (
	"errors"
	"net"
	"time"

	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/marker"
)

// clockSettles is how long after its boot a machine's clock may still be waiting for its time service.
const clockSettles = 5 * time.Minute

// Machine is what a validator runs on. A simulation gives its own parts.
type Machine struct {
	OpenBucket bucket.Opener
	// Each of these is the host's if nil.
	Network transport.Network
	Folder  Folder
	Marker  *marker.Marker
	Uptime  func() time.Duration
}

// Folder is an open data folder that notices the loss of its files, as a disk.Watched does.
type Folder interface {
	disk.FS
	Lost() error
	Check() error
	Close() error
}

// openFolder also returns the folder unwatched, for the files whose loss does no harm.
func (m Machine) openFolder(path string) (disk.FS, Folder, error) {
	if m.Folder != nil {
		return m.Folder, m.Folder, nil
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		return nil, nil, err
	}
	watched, err := disk.Watch(dir, holdsData)
	if err != nil {
		return nil, nil, errors.Join(err, dir.Close())
	}
	return dir, watched, nil
}

func (m Machine) listen(address string) (net.Listener, error) {
	if m.Network != nil {
		return m.Network.Listen(address)
	}
	return net.Listen("tcp", address)
}

func (m Machine) uptime() time.Duration {
	if m.Uptime != nil {
		return m.Uptime()
	}
	return marker.Uptime()
}
