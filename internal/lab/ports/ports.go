// Package ports reserves loopback TCP ports for child processes.
//
// A reservation must outlast a child that is killed and restarted, and must
// hold against other labs on the machine. Binding the UDP port of the same
// number does both, and ends with this process. On Linux the TCP port is held
// too, so that an outgoing connection cannot take it while no child listens.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Host is the address that the ports belong to.
const Host = "127.0.0.1"

// The range lies below the ports that hosts usually give to outgoing connections,
// and above 10080, the highest that browsers refuse to connect to.
const (
	lowest   = 11000
	highest  = 16383
	attempts = 1000
	// Ports that no reservation will cover are picked below that range.
	lowestLoose = 10400
	// Unpicked is the first of the ports below those, which nothing here picks. A test can name them.
	Unpicked = 10100
)

// Set is a group of reservations. The zero value is empty and ready to use.
type Set struct {
	mu    sync.Mutex
	locks []io.Closer
}

// Address is port on Host.
func Address(port int) string { return net.JoinHostPort(Host, strconv.Itoa(port)) }

// Reserve takes the given port, or any free one if that is zero.
func (s *Set) Reserve(port int) (int, error) {
	if port != 0 {
		return port, s.take(port, 1)
	}
	return s.ReserveRow(1)
}

// ReserveRow takes count consecutive free ports, and returns the first.
func (s *Set) ReserveRow(count int) (first int, err error) { return s.takeAny(count, lowest, highest) }

// FindRow returns the first of count consecutive ports that are free now, for a server that
// starts later. No Set picks them meanwhile, so that server cannot take a reserved port.
func FindRow(count int) (first int, err error) {
	var s Set
	defer s.Release()
	return s.takeAny(count, lowestLoose, lowest-1)
}

func (s *Set) takeAny(count, lowest, highest int) (first int, err error) {
	for range attempts {
		first = lowest + rand.IntN(highest-lowest+2-count)
		if err = s.take(first, count); err == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("found no free port from %d to %d: %w", lowest, highest, err)
}

// take reserves all of a row of ports, or none.
func (s *Set) take(first, count int) error {
	var locks []io.Closer
	for port := first; port < first+count; port++ {
		for _, acquire := range []func(int) (io.Closer, error){lockUDP, hold} {
			lock, err := acquire(port)
			if err != nil {
				closeAll(locks)
				return unavailable(port, err)
			}
			locks = append(locks, lock)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.locks = append(s.locks, locks...)
	return nil
}

func lockUDP(port int) (io.Closer, error) { return net.ListenPacket("udp4", Address(port)) }

func unavailable(port int, err error) error {
	if opErr, ok := errors.AsType[*net.OpError](err); ok {
		err = opErr.Err
	}
	return fmt.Errorf("cannot use port %d: %w", port, err)
}

func closeAll(locks []io.Closer) {
	for _, lock := range locks {
		lock.Close()
	}
}

// Release ends every reservation.
func (s *Set) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	closeAll(s.locks)
	s.locks = nil
}
