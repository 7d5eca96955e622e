package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestTheBacklogOfACatchUpIsNoSyncDelay(t *testing.T) {
	const syncs, syncTime = 6, time.Second
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	must(t, err)
	h, now := &heldJobs{}, time.Unix(1e9, 0)
	w := NewWriter(log, logstore.State{}, h, func() time.Time { return now })
	data := record.CommandData(make([]byte, maxSyncBytes))
	for index := range uint64(syncs) {
		w.append(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1)), Data: data}}}, nil)
	}
	for !w.Idle() {
		w.Advance(false)
		now = now.Add(syncTime)
		jobs := h.jobs
		h.jobs = nil
		for _, job := range jobs {
			job()
		}
		if delay := w.Delay(); delay < syncTime || delay > 2*syncTime {
			t.Fatalf("a sync takes %v, and the delay reads %v", syncTime, delay)
		}
	}
}
