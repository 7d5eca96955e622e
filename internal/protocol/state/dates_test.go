package state

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestDatesThatGoBackAreKnownAcrossReleases(t *testing.T) {
	const day = 86_400_000
	want := &wire.DateDisorder{Through: 2, Highest: 11 * day}
	for level, steps := range map[record.Level][]*wire.DateStep{
		record.Level3: {{Position: 3, From: 11 * day, To: 5 * day}, {Position: 4, From: 5 * day, To: 12 * day}},
		record.Level4: nil,
	} {
		s := founded(t)
		start := s.Snapshot()
		start.Checkpoint.Cluster.RaisedLevel = uint32(level)
		s.Restore(start)
		row := record.Record{Signature: make([]byte, api.SignatureBytes)}
		for i, days := range []int64{10, 11, 5, 12} {
			draft, err := record.Pack(level, [][]byte{row.Append(nil)}, record.Quick)
			if err == nil { // the second has a date that no record shows
				_, err = s.Apply(&raftpb.Entry{Index: new(s.Index() + 1), Data: draft.Place(uint64(i+1), record.Date{UnixMilli: days * day, Known: i != 1})})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		saved := s.Snapshot()
		if got := saved.Checkpoint; !proto.Equal(got.DateDisorder, want) || !proto.Equal(&wire.Cluster{DateSteps: got.Cluster.DateSteps}, &wire.Cluster{DateSteps: steps}) {
			t.Errorf("level %d saves %v and %v", level, got.DateDisorder, got.Cluster.DateSteps)
		}
		if level == record.Level3 {
			saved.Checkpoint.DateDisorder = nil // as release 0.4.0 saves it
		}
		if s.Restore(saved); s.Disorder().GetThrough() < want.Through || s.Disorder().GetHighest() != want.Highest {
			t.Errorf("level %d restores %v", level, s.Disorder())
		}
	}
}
