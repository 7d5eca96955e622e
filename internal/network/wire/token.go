package wire

import "encoding/binary"

// Mark tells a token from the log's others in fewer bytes than its hash. It is never zero.
func (t *Token) Mark() uint64 {
	var start [8]byte
	copy(start[:], t.Sha256)
	return binary.LittleEndian.Uint64(start[:]) | 1
}
