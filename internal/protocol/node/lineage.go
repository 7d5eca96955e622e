package node

import (
	"bytes"
	"errors"

	"github.com/weirlog/weir/internal/network/wire"
)

// lineage is the log and the epoch that a folder's entries belong to. The checkpoint
// says so too, but may be lost while the entries are not, so the identity keeps a copy.
// It is zero for a folder that has had no log, or that release 0.1.0 last ran on.
type lineage struct {
	logID []byte
	epoch uint64
}

// checkPeer fails for a peer's state on top of which the folder's entries must not be replayed.
func (l lineage) checkPeer(theirs *wire.Cluster) error {
	switch {
	case l.epoch == 0:
	case !bytes.Equal(l.logID, theirs.LogId):
		return errors.New("it holds another log")
	case theirs.Epoch > l.epoch:
		return ErrSuperseded
	case theirs.Epoch < l.epoch:
		return errors.New("it is in an earlier epoch")
	}
	return nil
}
