package wire

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

const localFormat = 1

// RaftID makes a Raft ID of a random number. Raft reserves zero and the highest IDs.
func RaftID(random uint64) uint64 { return random>>1 | 1 }

// Encode converts l for the log store.
func (l *Local) Encode() ([]byte, error) {
	l.Format = localFormat
	return proto.Marshal(l)
}

// DecodeLocal is the inverse of Encode. No data gives no identity.
func DecodeLocal(data []byte) (*Local, error) {
	local := &Local{}
	if err := proto.Unmarshal(data, local); err != nil {
		return nil, fmt.Errorf("reading the validator's identity: %w", err)
	}
	if local.Format > localFormat {
		return nil, fmt.Errorf("the data folder has format %d, and this release reads format %d", local.Format, localFormat)
	}
	return local, nil
}
