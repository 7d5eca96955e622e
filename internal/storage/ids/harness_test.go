package ids

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// epochMillis is a day in 2027.
const epochMillis = 1_800_000_000_000

func timedID(millis, a, b uint64) (id api.ID) {
	binary.BigEndian.PutUint64(id[:], millis<<16|7<<12|a&0xfff)
	binary.BigEndian.PutUint64(id[8:], 2<<62|b>>2)
	return id
}

func randomID(a, b uint64) (id api.ID) {
	binary.BigEndian.PutUint64(id[:], a&^0xf000|4<<12)
	binary.BigEndian.PutUint64(id[8:], 2<<62|b>>2)
	return id
}

func payloadAt(position uint64) []byte { return binary.AppendUvarint(nil, position) }

// recordAt is the write of a key, if it is at a position.
func (h *history) recordAt(position uint64, key record.Key) *record.Record {
	if position%10 < h.voidsInTen {
		return &record.Record{Key: key, Void: true}
	}
	return &record.Record{Key: key, Payload: payloadAt(position)}
}

// history is every key committed, which all the nodes of a test share.
type history struct {
	mu        sync.RWMutex
	keys      []record.Key
	positions map[record.Key]uint64
	// horizon is the position through which IDs may be forgotten.
	horizon    uint64
	voidsInTen uint64
}

// dateAt is when a position committed.
func dateAt(position uint64) int64 { return int64(epochMillis + position*100) }

func newHistory() *history { return &history{positions: map[record.Key]uint64{}} }

func (h *history) last() uint64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return uint64(len(h.keys))
}

func (h *history) key(position uint64) record.Key {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.keys[position-1]
}

func (h *history) commit(key record.Key) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.positions[key] == 0 {
		h.keys = append(h.keys, key)
		h.positions[key] = uint64(len(h.keys))
	}
}

var errNoRecords = errors.New("the records are trimmed or unreadable")

// node is an index with its disk and its copy of the log.
type node struct {
	*Index
	t       testing.TB
	disk    *memdisk.Disk
	history *history
	options Options

	mu          sync.RWMutex
	base        uint64 // the log is trimmed through here
	failing     bool
	coldThrough uint64
}

func newNode(t testing.TB, h *history, o Options) *node {
	n := &node{t: t, disk: memdisk.New(), history: h, options: o}
	n.open()
	return n
}

func (n *node) open() {
	n.t.Helper()
	var err error
	if n.Index, err = Open(n.disk, n, n.options); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) Scan(from, through uint64, visit func(uint64, *record.Record)) error {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.failing || from <= n.base || through > n.history.last() {
		return errNoRecords
	}
	for position := from; position <= through; position++ {
		visit(position, n.history.recordAt(position, n.history.key(position)))
	}
	return nil
}

func (n *node) ScanHeads(from, through uint64, visit func(uint64, *record.Head, int64)) error {
	return n.Scan(from, through, func(position uint64, r *record.Record) {
		visit(position, &record.Head{Key: r.Key, PayloadBytes: uint32(len(r.Payload)), Void: r.Void}, dateAt(position))
	})
}

// learnHorizon also sets the rest of the plan.
func (n *node) learnHorizon(p Plan) {
	p.Horizon, p.HorizonMilli = n.history.horizon, dateAt(n.history.horizon)
	n.SetPlan(p)
}

func (n *node) TryRead(position uint64) (func(), bool) { return nil, position > n.coldThrough }

func (n *node) HoldsSignature(uint64, []byte, uint16) bool { return false }

func (n *node) trimTo(position uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.base = max(n.base, position)
}

func (x *Index) addKey(position uint64, key record.Key) { x.Add(position, []record.Head{{Key: key}}) }

// apply adds what the index lacks, as far as it may.
func (n *node) apply() {
	for p := n.Covered() + 1; p > n.base && p <= n.history.last() && !n.Full(); p = n.Covered() + 1 {
		heads := make([]record.Head, min(1+p%50, n.history.last()+1-p, n.span))
		if n.view.Load().frozen > 0 { // so that it stops as soon as it is full
			heads = heads[:min(uint64(len(heads)), n.boundary(p)+1-p)]
		}
		for i := range heads {
			heads[i].Key = n.history.key(p + uint64(i))
		}
		n.Add(p, heads)
	}
}

// settle applies the whole log and works until at most the given urgency is left.
func (n *node) settle(until Urgency) {
	n.t.Helper()
	for n.apply(); n.Urgency() > until; n.apply() {
		if _, err := n.Work(64<<10, until == Idle); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *node) sealAndTrim(through uint64) {
	n.t.Helper()
	n.Seal(through)
	n.settle(Spare)
	if n.Sealed() < through {
		n.t.Fatalf("sealed through %d, want %d", n.Sealed(), through)
	}
	n.trimTo(through)
}

// fetch does one round of a transfer, and reports whether anything was wanted.
func (n *node) fetch(from *node, through uint64) (wanted bool, err error) {
	request := n.Want(through)
	if request == nil {
		return false, nil
	}
	reply, err := from.Serve(request)
	if err != nil {
		return true, err
	}
	if len(reply) > 1<<20 {
		n.t.Fatalf("a reply has %d bytes", len(reply))
	}
	return true, n.Accept(reply)
}

func (n *node) fetchAll(from *node, through uint64) {
	n.t.Helper()
	for wanted := true; wanted; {
		var err error
		if wanted, err = n.fetch(from, through); err != nil {
			n.t.Fatal(err)
		}
	}
}

// check fails the test on a wrong answer about key, and returns Find's error.
func (n *node) check(key record.Key, want uint64) error {
	n.t.Helper()
	if want != 0 && n.IsNew(key) {
		n.t.Fatalf("the key at %d is said to be new", want)
	}
	write := n.history.recordAt(want, key)
	void := want != 0 && write.Void
	match, err := n.FindSigned(write, false)
	if match.Forgotten != 0 {
		if match.Position != 0 || match.Forgotten < want || match.Forgotten > n.history.horizon || !UnderLimit(key, string(match.Limit[:])) ||
			datedAfter(binary.BigEndian.Uint64(match.Limit[:]), dateAt(n.history.horizon)) {
			n.t.Fatalf("found %+v for the key at %d, with the horizon at %d", match, want, n.history.horizon)
		}
		return nil
	}
	if err == nil && match != (Match{Position: want, SamePayload: want != 0, Void: void}) {
		n.t.Fatalf("found %+v, want position %d", match, want)
	}
	if other, err := n.Find(key, []byte("another payload")); err == nil && other != (Match{Position: want, Void: void}) {
		n.t.Fatalf("found %+v with another payload, want a conflict at %d", other, want)
	}
	if n.history.voidsInTen == 0 {
		return err
	}
	if rival, err := n.FindSigned(&record.Record{Key: key, Void: !write.Void}, false); err == nil && rival != (Match{Position: want, Void: void}) {
		n.t.Fatalf("found %+v for the rival of the write at %d, whose void is %v", rival, want, void)
	}
	return err
}

// checkEvery wants an answer for every so many keys.
func (n *node) checkEvery(step uint64) {
	n.t.Helper()
	for p := uint64(1); p <= n.history.last(); p += step {
		if err := n.check(n.history.key(p), p); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *node) files(prefix string) (names []string) {
	n.t.Helper()
	all, err := n.disk.List()
	must(n.t, err)
	for _, name := range all {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names
}

func (n *node) contents(name string) []byte {
	n.t.Helper()
	file, err := n.disk.Open(name)
	must(n.t, err)
	defer file.Close()
	size, err := file.Size()
	must(n.t, err)
	data := make([]byte, size)
	if size > 0 {
		_, err = file.ReadAt(data, 0)
		must(n.t, err)
	}
	return data
}

func (n *node) replace(name string, data []byte) {
	n.t.Helper()
	file, err := n.disk.Create(name)
	must(n.t, err)
	_, err = file.WriteAt(data, 0)
	must(n.t, errors.Join(err, file.Sync(), file.Close()))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mixedKey draws from every sort of ID that gateways might choose.
func mixedKey(rng *rand.Rand, position uint64) record.Key {
	key := record.Key{Gateway: 1 + rng.Uint32N(20)}
	now := uint64(dateAt(position))
	switch rng.IntN(12) {
	case 0:
		key.ID = randomID(rng.Uint64(), rng.Uint64())
	case 1: // a counter, which other gateways use too
		binary.BigEndian.PutUint64(key.ID[8:], rng.Uint64N(position+1))
	case 2: // a wrong clock
		key.ID = timedID(rng.Uint64N(1<<43), rng.Uint64(), rng.Uint64())
	case 3: // hours late
		key.ID = timedID(now-rng.Uint64N(1e7), rng.Uint64(), rng.Uint64())
	case 4:
		key.Gateway = rng.Uint32() | watermarkedGateways
		key.ID = timedID(now, rng.Uint64(), rng.Uint64())
	default:
		key.ID = timedID(now-rng.Uint64N(3000), rng.Uint64(), rng.Uint64())
	}
	return key
}

func (h *history) grow(rng *rand.Rand, writes int) *history {
	for target := h.last() + uint64(writes); h.last() < target; {
		h.commit(mixedKey(rng, h.last()+1))
	}
	return h
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }
