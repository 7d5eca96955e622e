package kafka

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestASeekByTimeSkipsNoRecordThatMayBeOfThatTime(t *testing.T) {
	withPort(t, 0, func(p *port) {
		p.Date = func(position uint64) (at api.Time) {
			if position != 4 && position != 5 {
				at = servicetest.TimeOf(position)
			}
			return at
		}
		c := p.logIn()
		for _, count := range []int{5, 3} { // first they end the log
			p.Submit(servicetest.Writes(count, 1), make([]api.Result, count), func() {})
			for position, want := range map[uint64]int64{2: 2, 3: 3, 4: 4, 6: 4} {
				if got := c.listOffset(servicetest.TimeOf(position).Milliseconds()); got != want {
					t.Errorf("a seek to the time of position %d gave offset %d, want %d", position, got, want)
				}
			}
		}
	})
}
