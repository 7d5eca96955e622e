package consensus

import (
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"weak"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// coldStorage holds applied entries on disk, and none of them in memory.
func coldStorage(t *testing.T, last uint64, voters ...uint64) *storage {
	t.Helper()
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	must(t, err)
	for index := range last {
		must(t, log.Append([]*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1))}}, logstore.State{Term: 1}))
	}
	return &storage{
		log: log, last: last, terms: []record.Mark{{Index: 1, Term: 1}},
		conf: &raftpb.ConfState{Voters: voters}, hard: &raftpb.HardState{Term: new(uint64(1)), Commit: new(last)},
	}
}

// Raft does not document that Storage.Entries may return no entries and no
// error. The leader's loop relies on that never to wait for the disk, so a
// release of the library that stops allowing it must fail here.
func TestEntriesMayAnswerNone(t *testing.T) {
	const leader, follower, last = 1, 2, 5
	s := coldStorage(t, last, leader, follower)
	node, err := raft.NewRawNode(&raft.Config{
		ID: leader, Storage: s, Applied: last, ElectionTick: heartbeatsPerTimeout, HeartbeatTick: 1,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, Logger: raftLogger{slog.New(slog.DiscardHandler)},
	})
	must(t, err)

	// hear gives the leader a message from the follower, and returns its append in reply.
	hear := func(m *raftpb.Message) (sent *raftpb.Message) {
		m.From, m.To, m.Term = new(uint64(follower)), new(uint64(leader)), new(uint64(2))
		must(t, node.Step(m))
		for node.HasReady() {
			ready := node.Ready()
			s.add(ready.Entries)
			for _, out := range ready.Messages {
				if out.GetType() == raftpb.MsgSnap {
					t.Fatal("the leader sent a snapshot")
				}
				if out.GetType() == raftpb.MsgApp {
					sent = out
				}
			}
			node.Advance(ready)
		}
		return sent
	}
	must(t, node.Campaign())
	probe := hear(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum()})

	sent := hear(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: probe.Index, Reject: new(true)})
	if sent == nil || sent.GetIndex() != 0 || len(sent.Entries) != 0 {
		t.Fatalf("for entries that are only on disk, the leader sent %v; want an empty append after index 0", sent)
	}
}

func TestAppliedEntriesAreFreedEvenly(t *testing.T) {
	const entryBytes = 64 << 10
	var s storage
	var entries []weak.Pointer[raftpb.Entry]
	for index := range uint64(2 * keptApplied / entryBytes) {
		next := []*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1)), Data: make([]byte, entryBytes)}}
		s.add(next)
		s.markApplied(next)
		if entries = append(entries, weak.Make(next[0])); index%10 == 0 {
			runtime.GC()
			entries = slices.DeleteFunc(entries, func(e weak.Pointer[raftpb.Entry]) bool { return e.Value() == nil })
			if held := len(entries) * entryBytes; held > keptApplied*9/8 {
				t.Fatalf("%d KiB are held after %d entries", held>>10, s.last)
			}
		}
	}
}
