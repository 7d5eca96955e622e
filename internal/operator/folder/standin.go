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

// standIns makes the records that hold the positions of lost ones. They are ordinary
// records with no payload, of a gateway whose key is revoked from the start, so
// nothing that reads the log needs to know of them.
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
func (s standIns) entry(loss Loss, index uint64) *raftpb.Entry {
	e := &raftpb.Entry{Index: new(index), Term: new(loss.Through.Term), Type: raftpb.EntryNormal.Enum()}
	entries, positions := loss.Through.Index-loss.After.Index, loss.Through.Position-loss.After.Position
	each := (positions + entries - 1) / entries
	first := loss.After.Position + (index-loss.After.Index-1)*each + 1
	last := min(first+each-1, loss.Through.Position)
	if first > last {
		return e
	}
	e.Data = make([]byte, record.RowsHeaderBytes)
	for position := first; position <= last; position++ {
		r := record.Record{Key: record.Key{Gateway: s.number}, KeyVersion: 1}
		binary.BigEndian.PutUint64(r.ID[8:], position)
		signature := s.signer.Sign(api.AppendSigned(nil, s.logID, s.gateway, r.ID, nil))
		r.Signature = signature[:]
		e.Data = r.Append(e.Data)
	}
	record.PutRowsHeader(e.Data, first, uint32(last-first+1))
	return e
}
