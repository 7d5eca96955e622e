package wan

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/ports"
)

const (
	// turn is how long one connection has a capped line before the next, so that a heartbeat does not wait for a whole batch.
	turn = time.Millisecond
	// burstTurns makes up for sleeps that end late.
	burstTurns    = 8
	packetBytes   = 1500
	mostTurnBytes = 256 << 10
)

// Cap is one line from each region to each other, which all their connections share. It stands at
// the validators' peer ports, so every connection between them passes through this process.
type Cap struct {
	network   *Network
	lines     [][]*rate.Limiter // from one region to another; nil within one
	turnBytes int
	ports     ports.Set
	open      context.Context
	stop      context.CancelFunc
	workers   sync.WaitGroup
}

// NewCap returns lines of one rate. The caller must Close it.
func NewCap(network *Network, regions int, bytesPerSecond float64) *Cap {
	c := &Cap{network: network, turnBytes: int(min(max(bytesPerSecond*turn.Seconds(), packetBytes), mostTurnBytes))}
	c.open, c.stop = context.WithCancel(context.Background())
	burst := int(min(max(bytesPerSecond*turn.Seconds(), packetBytes)*burstTurns, 1<<30))
	for from := range regions {
		c.lines = append(c.lines, make([]*rate.Limiter, regions))
		for to := range regions {
			if to != from {
				c.lines[from][to] = rate.NewLimiter(rate.Limit(bytesPerSecond), burst)
			}
		}
	}
	return c
}

// Front takes over the peer port of a validator in a region, and returns the address on which that must listen instead.
func (c *Cap) Front(region, peerPort int) (string, error) {
	if _, err := socketsTo(peerPort); err != nil {
		return "", err
	}
	behind, err := c.ports.Reserve(0)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", ports.Address(peerPort))
	if err != nil {
		return "", err
	}
	context.AfterFunc(c.open, func() { listener.Close() })
	c.workers.Go(func() {
		for {
			if caller, err := listener.Accept(); err == nil {
				c.workers.Go(func() { c.passOn(caller.(*net.TCPConn), region, behind) })
			} else if !pause.For(c.open, 10*time.Millisecond) { // out of descriptors, most likely
				return
			}
		}
	})
	return ports.Address(behind), nil
}

func (c *Cap) passOn(caller *net.TCPConn, to, port int) {
	defer caller.Close()
	from, err := c.network.regionOf(caller.RemoteAddr().(*net.TCPAddr).Port, caller.LocalAddr().(*net.TCPAddr).Port)
	if err != nil {
		return
	}
	conn, err := new(net.Dialer).DialContext(c.open, "tcp", ports.Address(port))
	if err != nil {
		return
	}
	called := conn.(*net.TCPConn)
	ctx, cancel := context.WithCancel(c.open)
	defer cancel()
	context.AfterFunc(ctx, func() {
		caller.Close()
		called.Close()
	})
	c.workers.Go(func() {
		defer cancel()
		c.carry(ctx, called, caller, c.lines[to][from])
	})
	c.carry(ctx, caller, called, c.lines[from][to])
}

// carry returns when either connection ends. It leaves the sockets' buffers alone: Linux drops what
// passes one that was shrunk, and the connection then stalls for seconds.
func (c *Cap) carry(ctx context.Context, from, to *net.TCPConn, line *rate.Limiter) {
	if line == nil {
		_, _ = io.Copy(to, from) // an error only ends it
		return
	}
	for buffer := make([]byte, c.turnBytes); ; {
		n, err := from.Read(buffer)
		if err != nil || line.WaitN(ctx, n) != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

// Close ends every connection.
func (c *Cap) Close() {
	c.stop()
	c.workers.Wait()
	c.ports.Release()
}
