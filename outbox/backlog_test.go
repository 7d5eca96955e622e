package outbox_test

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
)

// Its chunks are small enough for the backlog to call for every size of index.
func TestABacklogStaysOnDiskAndEveryReferenceIsFound(t *testing.T) {
	const transfers = 5500
	t.Parallel()
	l := newLedger(t)
	l.cfg = l.cfg.On(memdisk.New())
	must(t, l.cfg.Create())
	l.log.SetDown(true)
	for range 2 {
		box, err := outbox.Open(l.cfg)
		must(t, err)
		for i := range transfers {
			_, err := box.Put(named(fmt.Sprint(i)), []byte("pay"))
			must(t, err)
			if chunks, references, err := box.InMemory(); err != nil || chunks > 150 || references > 600 {
				t.Fatalf("after %d transfers it holds %d chunks and %d references in memory, %v", i, chunks, references, err)
			}
		}
		if must(t, box.Close()); box.Status().Waiting != transfers {
			t.Fatalf("the status is %+v", box.Status())
		}
	}
}
