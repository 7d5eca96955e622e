package folder

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// standIns makes the records that hold the positions of lost ones. They are voids, which
// every reader knows to move no money, of a gateway whose key is revoked from the start.
type standIns struct {
	gateway string
	// number is the gateway's. It is known once the state at the backup's end is.
	number uint32
	logID  api.LogID
	signer api.Signer
}

// newStandIns derives its key, so that an interrupted salvage goes on with the same.
func newStandIns(cluster *wire.Cluster) standIns {
	gateway := fmt.Sprintf("weir-lost-%d", cluster.Epoch)
	secret := sha256.Sum256(append([]byte(gateway), cluster.IndexKey...))
	return standIns{gateway: gateway, logID: api.LogID(cluster.LogId), signer: api.NewSigner(api.Scheme(cluster.Signatures), secret)}
}

// entry spreads the lost positions evenly over the lost entries.
func (s standIns) entry(loss Loss, index uint64) (*raftpb.Entry, error) {
	e := &raftpb.Entry{Index: new(index), Term: new(loss.Through.Term), Type: raftpb.EntryNormal.Enum()}
	entries, positions := loss.Through.Index-loss.After.Index, loss.Through.Position-loss.After.Position
	each := (positions + entries - 1) / entries
	first := loss.After.Position + (index-loss.After.Index-1)*each + 1
	last := min(first+each-1, loss.Through.Position)
	if first > last {
		return e, nil
	}
	packer := record.NewPacker(record.Level4)
	for position := first; position <= last; position++ {
		r := record.Record{Key: record.Key{Gateway: s.number}, KeyVersion: 1, Void: true}
		binary.BigEndian.PutUint64(r.ID[8:], position)
		signature := s.signer.Sign(api.AppendSignedVoid(nil, s.logID, s.gateway, r.ID))
		r.Signature = signature[:]
		packer.Add(&r)
	}
	draft, err := packer.Finish(record.Quick)
	if err == nil {
		e.Data = draft.Place(first, record.Date{})
	}
	return e, err
}
