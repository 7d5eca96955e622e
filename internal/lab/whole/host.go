package whole

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/weirlog/weir/internal/lab/memnet"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/marker"
)

// host is a machine that runs one program under a supervisor.
type host struct {
	*world
	name    string
	address netip.Addr
	// program returns once the process is told to stop, or has died.
	program func(*process)
	// stalledUntil is a time of the story before which no sync ends.
	stalledUntil atomic.Int64
	// full counts the faults that leave its disk no space.
	full atomic.Int64

	mu     sync.Mutex
	disk   *memdisk.Disk
	marker *marker.Marker
	// process is nil while any of the holds keeps it down.
	process *process
	holds   int
}

// newHost returns one that is down until its first bringUp.
func (w *world) newHost(name string, program func(*process)) *host {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := &host{
		world: w, name: name, address: netip.AddrFrom4([4]byte{10, 0, 0, byte(len(w.hosts) + 1)}), program: program,
		disk: memdisk.New(), marker: new(marker.Marker), holds: 1,
	}
	w.hosts = append(w.hosts, h)
	return h
}

// users returns the hosts that are no validators.
func (w *world) users() []*host {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return slices.Contains(w.cluster.machines, h) })
}

func (h *host) String() string { return h.name }

// process is one run of a program. Its goroutines outlive a kill, but can no longer reach anything.
type process struct {
	*memnet.Process
	host   *host
	disk   *memdisk.Disk
	marker *marker.Marker
	// ctx ends when it is told to stop, and life when it has died.
	ctx, life context.Context
	stop, die context.CancelFunc
	// changing is held for each call of the disk, so that none follows the process's death.
	changing sync.RWMutex
	returned chan struct{}
}

func (p *process) alive() bool { return p.life.Err() == nil }

// Prepare implements transport.Network.
func (p *process) Prepare(c net.Conn) (transport.Conn, error) {
	conn := c.(*memnet.Conn)
	conn.GiveUpAfter(transport.DeadAfter)
	return conn, nil
}

// ending is how a process is ended.
type ending string

const (
	stopped  ending = "is stopped"
	killed   ending = "is killed"
	rebooted ending = "loses power"
)

// takeDown ends the process, if there is one, and lets none start until a bringUp.
func (h *host) takeDown(d *dice, how ending) {
	h.tell("%s %s", h, how)
	h.mu.Lock()
	h.holds++
	p := h.process
	h.mu.Unlock()
	if p != nil && how == stopped {
		p.stop()
		<-p.returned
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if p = h.process; p != nil {
		p.changing.Lock()
		p.die()
		p.changing.Unlock()
		if h.process, h.marker = nil, copyOf(h.marker); how == rebooted {
			p.LosePower()
		} else {
			p.Kill()
		}
	}
	if h.disk.Restart(); how == rebooted {
		h.disk.PowerLossIn(logstore.DefaultSectorBytes, rand.New(d)) // a validator takes any finer tear for damage
		h.marker = new(marker.Marker)
	}
}

// restart is what the supervisor does after an exit.
func (p *process) restart() {
	p.host.takeDown(nil, killed)
	time.Sleep(time.Second)
	p.host.bringUp()
}

// copyOf takes a marker out of a dead process's hands. All its fields are atomic words.
func copyOf(m *marker.Marker) *marker.Marker {
	type words [unsafe.Sizeof(marker.Marker{}) / 8]atomic.Uint64
	copied := new(marker.Marker)
	from, to := (*words)(unsafe.Pointer(m)), (*words)(unsafe.Pointer(copied))
	for i := range from {
		to[i].Store(from[i].Load())
	}
	return copied
}

// bringUp undoes one takeDown.
func (h *host) bringUp() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holds--; h.holds > 0 {
		return
	}
	h.tell("%s starts", h)
	p := &process{Process: h.network.Start(h.address), host: h, disk: h.disk, marker: h.marker, returned: make(chan struct{})}
	p.life, p.die = context.WithCancel(context.Background())
	p.ctx, p.stop = context.WithCancel(p.life)
	h.process = p
	go func() {
		defer close(p.returned)
		h.program(p)
	}()
}

// swapDisk is for a host that is down. It returns the former disk.
func (h *host) swapDisk(next *memdisk.Disk) (former *memdisk.Disk) {
	h.mu.Lock()
	defer h.mu.Unlock()
	former, h.disk = h.disk, next
	return former
}

func (h *host) parts() (*memdisk.Disk, *marker.Marker) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.disk, h.marker
}
