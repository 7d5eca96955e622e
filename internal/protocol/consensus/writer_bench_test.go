package consensus

import (
	"crypto/rand"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/storage/record"
)

// realWorkers is a host with a goroutine for each of the log's two workers.
type realWorkers struct {
	host.Host
	jobs [host.LogAhead + 1]chan func()
	done chan func()
}

func (h *realWorkers) Go(worker host.Worker, work, done func()) {
	h.jobs[worker] <- func() {
		if work(); done != nil {
			h.done <- done
		}
	}
}

// A follower with a backlog, on a disk of 131 MB/s whose syncs take 2 ms.
func BenchmarkCatchingUp(b *testing.B) {
	folder, err := disk.OpenDir(b.TempDir())
	must(b, err)
	device, err := labdisk.Wrap(folder, filepath.Join(b.TempDir(), "journal"))
	must(b, err)
	device.Set(labdisk.Condition{Sync: 2 * time.Millisecond, MiBPerSecond: 125})
	log, _, err := logstore.Open(device, logstore.Options{})
	must(b, err)
	h := &realWorkers{done: make(chan func(), 8)}
	for i := range h.jobs {
		h.jobs[i] = make(chan func(), 8)
		defer close(h.jobs[i])
		go func() {
			for job := range h.jobs[i] {
				job()
			}
		}()
	}
	w, payload := NewWriter(log, logstore.State{}, new(marker.Marker), h, time.Now, DefaultAheadBytes), make([]byte, 128<<10)
	rand.Read(payload)
	data, index, turns := record.CommandData(payload), uint64(0), time.Tick(time.Millisecond)
	drainTo := func(bytes int) {
		for w.Advance(false); w.queuedBytes > bytes && w.Err() == nil; w.Advance(false) {
			select {
			case done := <-h.done:
				done()
			case <-turns:
			}
		}
	}
	const entries = 4096
	b.SetBytes(int64(entries * len(data)))
	for b.Loop() {
		for range entries {
			index++
			w.append(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: data}}}, nil)
			drainTo(maxQueuedBytes)
		}
		drainTo(0)
	}
	must(b, w.Err())
}
