// Package ports reserves loopback TCP ports for child processes.
//
// A reservation must outlast a child that is killed and restarted, and must
// hold against other labs on the machine. Binding the UDP port of the same
// number does both, and ends with this process.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Host is the address that the ports belong to.
const Host = "127.0.0.1"

// The range lies below the ports that Linux and macOS give to outgoing connections.
const (
	lowest   = 20000
	highest  = 32767
	attempts = 1000
)

// Set is a group of reservations. The zero value is empty and ready to use.
type Set struct {
	mu    sync.Mutex
	locks []net.PacketConn
}

// Address is port on Host.
func Address(port int) string { return net.JoinHostPort(Host, strconv.Itoa(port)) }

// Reserve takes the given port, or any free one if that is zero.
func (s *Set) Reserve(port int) (int, error) {
	if port != 0 {
		return port, s.take(port)
	}
	var err error
	for range attempts {
		port = lowest + rand.IntN(highest-lowest+1)
		if err = s.take(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no free port from %d to %d: %w", lowest, highest, err)
}

func (s *Set) take(port int) error {
	lock, err := net.ListenPacket("udp4", Address(port))
	if err != nil {
		return unavailable(port, err)
	}
	if err := probe(port); err != nil {
		lock.Close()
		return unavailable(port, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.locks = append(s.locks, lock)
	return nil
}

func unavailable(port int, err error) error {
	if opErr, ok := errors.AsType[*net.OpError](err); ok {
		err = opErr.Err
	}
	return fmt.Errorf("cannot use port %d: %w", port, err)
}

func probe(port int) error {
	listener, err := net.Listen("tcp4", Address(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// Release ends every reservation.
func (s *Set) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, lock := range s.locks {
		lock.Close()
	}
	s.locks = nil
}
