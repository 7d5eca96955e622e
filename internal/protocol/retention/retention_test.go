package retention

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// twoFiles is a log of so many batches of two records in each file.
func twoFiles(t *testing.T, batches uint64) *logstore.Log {
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	row := (&record.Record{Signature: make([]byte, api.SignatureBytes)}).Append(nil)
	for index := uint64(1); err == nil && index <= 2*batches; index++ {
		draft, packing := record.Pack(record.Level4, [][]byte{row, row}, record.Quick)
		entry := &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Data: draft.Place(2*index-1, record.Date{})}
		if err = errors.Join(packing, log.Append([]*raftpb.Entry{entry}, logstore.State{Term: 1}), log.Sync()); err == nil && index == batches {
			err = log.Rotate()
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func TestRetentionTrimsInsideAFileAsTheArchiveIsRead(t *testing.T) {
	k := Keeper{Log: twoFiles(t, 50), State: &state.State{}, Logger: slog.New(slog.DiscardHandler), Go: func(_ host.Worker, work, done func()) { work(); done() }}
	now, trim := time.Unix(1e9, 0), record.Mark{}
	for _, read := range []uint64{0, 1, 21, 21, 60, 100} {
		k.State.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: &wire.Cluster{
			Roster: &wire.Roster{Members: []*wire.Member{{Name: "v1", Voter: 1}}}, Trim: wire.MarkOf(trim), RetainBytes: 1,
			Archive: &wire.Archive{Witnesses: []string{"v1"}, Progress: &wire.ArchiveProgress{Position: 200, Checked: read}},
		}}})
		now = now.Add(5 * time.Second)
		if through, due := k.Due(now, k.Log.Last()); due {
			trim = through
		}
		if trim.Position != read/2*2 || trim.Index != read/2 {
			t.Fatalf("with the archive read through position %d, the trim is at %+v", read, trim)
		}
	}
}
