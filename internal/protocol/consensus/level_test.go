package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAnOlderReleaseIsSentNoBatchThatItWouldMisread(t *testing.T) {
	batch := func(level record.Level) *raftpb.Entry {
		r := record.Record{Signature: make([]byte, api.SignatureBytes)}
		draft, err := record.Pack(level, [][]byte{r.Append(nil)}, record.Quick)
		if err != nil {
			t.Fatal(err)
		}
		return &raftpb.Entry{Data: draft.Place(1, record.Date{})}
	}
	entries := []*raftpb.Entry{batch(record.Level1), {}, {Data: record.CommandData(nil)}, batch(record.Level2), {}}
	for level, want := range map[record.Level]int{record.Level1: 3, record.Level2: 5} {
		if got := len(readableAt(level, entries)); got != want {
			t.Errorf("a peer at level %d is sent %d entries, want %d", level, got, want)
		}
	}
}
