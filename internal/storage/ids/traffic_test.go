package ids

import (
	"math"

	"github.com/weirlog/weir/internal/storage/record"
)

// traffic is a log of any length whose records follow from their positions. It
// runs at 43,000 writes a second, from gateways of Zipf-distributed sizes.
type traffic struct {
	gateways []uint32 // to draw from evenly
	ids      idPattern
	speed    uint64 // unless zero, the IDs' time passes this many times as fast
	payload  [160]byte
}

// idPattern gives how many milliseconds old an ID is when it commits, or
// notTimed for a random ID.
type idPattern func(gateway uint32, elapsedMillis, random uint64) uint64

const (
	notTimed       = math.MaxUint64
	writesPerMilli = 43
)

func upToSecondsLate(_ uint32, _, random uint64) uint64 { return random % 3000 }

func allRandom(uint32, uint64, uint64) uint64 { return notTimed }

// outboxes has the 1,000 largest gateways send in order, but fall ever further behind.
func outboxes(gateway uint32, elapsed, random uint64) uint64 {
	if gateway <= 1000 {
		return elapsed/2 + random%3000
	}
	return random % 3000
}

// stragglers has one write in ten come up to two hours after its gateway's later ones.
func stragglers(_ uint32, elapsed, random uint64) uint64 {
	if random>>40%10 == 0 {
		return random % (min(elapsed, 2*3600_000) + 1)
	}
	return random % 3000
}

func newTraffic(gateways int, ids idPattern) *traffic {
	t := &traffic{gateways: make([]uint32, 4*gateways), ids: ids}
	const rest = 1 - 0.9 // of the Zipf exponent
	top := math.Pow(float64(gateways), rest) - 1
	for i := range t.gateways {
		t.gateways[i] = uint32(math.Pow(1+top*float64(i)/float64(len(t.gateways)), 1/rest))
	}
	return t
}

func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

func (t *traffic) key(position uint64) record.Key {
	a := mix(position)
	b := mix(a + 1)
	c := mix(b + 1)
	key := record.Key{Gateway: t.gateways[a>>32*uint64(len(t.gateways))>>32]}
	elapsed := position / writesPerMilli
	if age := t.ids(key.Gateway, elapsed, c); age != notTimed {
		key.ID = timedID(epochMillis+(elapsed-age)*max(t.speed, 1), a, b)
	} else {
		key.ID = randomID(c, b)
	}
	return key
}

func (t *traffic) TryRead(uint64) (func(), bool) { return nil, true }

func (t *traffic) HoldsSignature(uint64, []byte, uint16) bool { return false }

func (t *traffic) ScanHeads(from, through uint64, visit func(uint64, *record.Head, int64)) error {
	h := record.Head{PayloadBytes: uint32(len(t.payload))}
	for position := from; position <= through; position++ {
		h.Key = t.key(position)
		visit(position, &h, int64(epochMillis+position/writesPerMilli))
	}
	return nil
}

func (t *traffic) Scan(from, through uint64, visit func(uint64, *record.Record)) error {
	r := record.Record{Payload: t.payload[:]}
	for position := from; position <= through; position++ {
		r.Key = t.key(position)
		visit(position, &r)
	}
	return nil
}
