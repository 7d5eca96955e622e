package limits

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/internal/config"
)

func TestOwnersKeepNobodyElseOut(t *testing.T) {
	b := New(config.Limits{Connections: 100, BufferedBytes: 1 << 20, Readers: 1})
	var seats []*Seat
	take := func(gateway string) (taken int) {
		for ; ; taken++ {
			seat, err := b.Owners.Seat(gateway)
			if err != nil {
				return taken
			}
			seats = append(seats, seat)
		}
	}
	if taken := take("greedy"); taken != readsPerGateway {
		t.Errorf("one gateway took %d seats", taken)
	}
	for i := range 10 {
		take(fmt.Sprint("shop-", i))
	}
	if len(seats) != 50 || b.Readers.Used() != 0 {
		t.Errorf("they took %d seats, and %d of the readers", len(seats), b.Readers.Used())
	}
	if seats[0].Hold(1<<19) != nil || seats[1].Roomy() || seats[1].Hold(1<<19) == nil || seats[1].Hold(Allowance) != nil {
		t.Error("a large piece must leave room only for small ones")
	}
	for _, seat := range seats {
		seat.Leave()
	}
	if o := &b.Owners; o.Used() != 0 || o.bytes.Used() != 0 || len(o.open) != 0 {
		t.Errorf("%d seats, %d bytes and %d gateways are left", o.Used(), o.bytes.Used(), len(o.open))
	}
}
