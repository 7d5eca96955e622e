package outbox_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox"
)

// slowChunks takes a while over each chunk that is read.
type slowChunks struct {
	disk.FS
	slow *atomic.Bool
}

func (d slowChunks) Open(name string) (disk.File, error) {
	if d.slow.Load() && strings.Contains(name, ".book") {
		time.Sleep(100 * time.Millisecond)
	}
	return d.FS.Open(name)
}

func TestRepeatsOfScatteredOldReferencesLeaveOthersTheirTurn(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg = s.cfg.Sized(16, 1<<20)
		s = s.another()
		items, scattered := make([]outbox.Item, 1000), make([]outbox.Item, 1000)
		for i := range items {
			items[i] = outbox.Item{Name: named(fmt.Sprint(i)), Payload: []byte("pay")}
		}
		for i := range items {
			scattered[i] = items[i*17%len(items)]
		}
		_, err := s.PutAll(items)
		must(s.t, err)
		s.drain()
		var slow atomic.Bool
		s.cfg = s.cfg.Through(func(fs disk.FS) disk.FS { return slowChunks{fs, &slow} })
		s.restart()
		time.Sleep(time.Minute)
		slow.Store(true)
		defer slow.Store(false)
		repeated := make(chan error, 1)
		go func() { _, err := s.PutAll(scattered); repeated <- err }()
		time.Sleep(time.Second)
		began := time.Now()
		if s.put("new"); time.Since(began) > 15*time.Second {
			s.t.Errorf("a new transfer took %v", time.Since(began))
		}
		must(s.t, <-repeated)
	})
}
