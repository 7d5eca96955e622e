package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/weirlog/weir/internal/network/wire"
)

const protocolVersion = 1

var protocolMagic = [4]byte{'w', 'e', 'i', 'r'}

// preamble starts each direction of a connection, in every version.
type preamble struct {
	Magic   [4]byte
	Version uint16
}

// hello follows the preamble, big-endian. The dialler sends one on each
// connection and gets one back.
type hello struct {
	Lane wire.Lane
	// Accepted is set in an answer that agrees.
	Accepted bool
	// Attempt is random, and ties the two connections of one dial together.
	Attempt uint64
	// Stamp holds just a run in two answers: on Bulk the listener's own, and in a
	// refusal the one that is linked under the dialler's name.
	Stamp stamp
}

// stamp orders the offers and acceptances that one process sent to one peer.
type stamp struct {
	Run    uint64
	Serial uint64
}

// before reports whether s is known to be the older.
func (s stamp) before(other stamp) bool { return s.Run == other.Run && s.Serial < other.Serial }

func randomID() uint64 { return rand.Uint64() | 1 }

func writeHello(w io.Writer, h hello) error {
	return binary.Write(w, binary.BigEndian, struct {
		preamble
		hello
	}{preamble{protocolMagic, protocolVersion}, h})
}

func readHello(r io.Reader) (hello, error) {
	var p preamble
	if err := binary.Read(r, binary.BigEndian, &p); err != nil {
		return hello{}, err
	}
	if p.Magic != protocolMagic {
		return hello{}, errors.New("the other end does not speak Weir's peer protocol")
	}
	if p.Version != protocolVersion {
		return hello{}, fmt.Errorf("the other end speaks peer protocol %d, and this one speaks %d", p.Version, protocolVersion)
	}
	var h hello
	if err := binary.Read(r, binary.BigEndian, &h); err != nil {
		return hello{}, err
	}
	if h.Lane >= wire.Lanes {
		return hello{}, fmt.Errorf("the other end named unknown lane %d", h.Lane)
	}
	return h, nil
}
