package outbox_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/outbox"
)

func (s *shop) putInOrder(references []string) {
	items := make([]outbox.Item, len(references))
	for i, reference := range references {
		items[i] = outbox.Item{Name: named(reference), Payload: []byte(reference)}
	}
	_, err := s.PutAll(items)
	must(s.t, err)
}

func TestABacklogIsBundledAndKeepsItsOrderAmongTransfersThatArePaidAlready(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		var all, early, late []string
		for i := range 5000 {
			reference := fmt.Sprint("sale-", i)
			if all = append(all, reference); i%1500 == 700 {
				early = append(early, reference)
			} else {
				late = append(late, reference)
			}
		}
		s.another().commit(early...)
		s.putInOrder(all)
		s.wantPaid(slices.Concat(early, late)...)
		if bundled := s.log.Bundled.Load(); bundled < 1000 {
			s.t.Errorf("only %d transfers were bundled", bundled)
		}
	})
}
