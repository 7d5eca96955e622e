package consensus

import (
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// heldJobs is a host that runs its jobs only when told to.
type heldJobs struct {
	host.Host
	jobs []func()
}

func (h *heldJobs) Go(_ host.Worker, work, done func()) { h.jobs = append(h.jobs, work, done) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// coldStorage holds applied entries on disk, and none of them in memory.
func coldStorage(t *testing.T, h host.Host, last uint64, voters ...uint64) *storage {
	t.Helper()
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	must(t, err)
	for index := range last {
		must(t, log.Append([]*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1))}}, logstore.State{Term: 1}))
	}
	return &storage{
		log: log, host: h, now: time.Now, readsOld: func() bool { return true }, last: last, terms: []record.Mark{{Index: 1, Term: 1}},
		conf: &raftpb.ConfState{Voters: voters}, hard: &raftpb.HardState{Term: new(uint64(1)), Commit: new(last)},
	}
}

// Raft does not document that Storage.Entries may return no entries and no
// error. The leader's loop relies on that never to wait for the disk, so a
// release of the library that stops allowing it must fail here.
func TestEntriesMayAnswerNoneYet(t *testing.T) {
	const leader, follower, last = 1, 2, 5
	h := &heldJobs{}
	s := coldStorage(t, h, last, leader, follower)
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
		t.Fatalf("while the entries are being read, the leader sent %v; want an empty append after index 0", sent)
	}
	if len(h.jobs) == 0 {
		t.Fatal("no read was started")
	}
	for _, job := range h.jobs {
		job()
	}
	sent = hear(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
	if entries := sent.GetEntries(); len(entries) < last || entries[0].GetIndex() != 1 {
		t.Fatalf("once they have been read, the leader sent %v; want entries 1 to %d", sent, last)
	}
}

func TestEntriesThatWereSlowToReadAreKeptUntilAskedFor(t *testing.T) {
	h, now := &heldJobs{}, time.Unix(1e9, 0)
	s := coldStorage(t, h, 5, 1)
	s.now = func() time.Time { return now }
	_, err := s.Entries(1, 6, maxMessageBytes)
	must(t, err)
	now = now.Add(5 * chunkLife)
	for _, job := range h.jobs {
		job()
	}
	s.expireChunks(now.Add(chunkLife))
	if entries, err := s.Entries(1, 6, maxMessageBytes); len(entries) != 5 {
		t.Fatalf("got %d of the 5 entries that were read, and %v", len(entries), err)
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
