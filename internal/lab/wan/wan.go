// Package wan counts and caps what a local cluster's validators send between regions. It works
// from outside, through Linux's table of sockets, so it serves validators of any release.
package wan

import (
	"errors"
	"sync"
)

// Validator is what the network must know of one.
type Validator struct {
	// PID is zero while it is down.
	PID    int
	Region int
	// PeerPort is the one that the others dial.
	PeerPort int
}

// socket is the dialling end of a TCP connection.
type socket struct {
	inode     uint32
	localPort int
	bytes     int64 // in both directions
}

// Network is safe for concurrent use.
type Network struct {
	validators func() []Validator

	mu sync.Mutex
	// regions holds the region of each socket's owner, or -1 if that is no validator, and counted its bytes at the last look.
	regions map[uint32]int
	counted map[uint32]int64
	crossed int64
}

// New takes a function that lists the validators as they are at the moment.
func New(validators func() []Validator) *Network {
	return &Network{validators: validators, regions: map[uint32]int{}, counted: map[uint32]int64{}}
}

// Crossed returns the bytes that have gone between regions so far. It misses what a connection
// carried after the last call, if that has closed since, so call it often.
func (n *Network) Crossed() (int64, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, to := range n.validators() {
		sockets, err := n.dialling(to.PeerPort)
		if err != nil {
			return 0, err
		}
		for _, s := range sockets {
			if from := n.regions[s.inode]; from >= 0 && from != to.Region {
				n.crossed += s.bytes - n.counted[s.inode]
				n.counted[s.inode] = s.bytes
			}
		}
	}
	return n.crossed, nil
}

// dialling lists the sockets that are connected to a port, and learns their regions. The caller holds the lock.
func (n *Network) dialling(port int) ([]socket, error) {
	sockets, err := socketsTo(port)
	searched := false
	for _, s := range sockets {
		if _, known := n.regions[s.inode]; known {
			continue
		}
		if n.regions[s.inode] = -1; !searched {
			for _, v := range n.validators() {
				for _, inode := range socketsOf(v.PID) {
					n.regions[inode] = v.Region
				}
			}
		}
		searched = true
	}
	return sockets, err
}

var errStranger = errors.New("no validator has made this connection")

// regionOf finds the region of the validator that has dialled one port from another.
func (n *Network) regionOf(fromPort, toPort int) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	sockets, err := n.dialling(toPort)
	for _, s := range sockets {
		if s.localPort == fromPort && n.regions[s.inode] >= 0 {
			return n.regions[s.inode], nil
		}
	}
	return 0, errors.Join(err, errStranger)
}
