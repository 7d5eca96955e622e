package load

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/scenario"
)

var synthetic = Signing{Scheme: api.Synthetic, Secret: "secret"}

func population(t *testing.T, text string) *Population {
	t.Helper()
	s, err := scenario.Parse([]byte("name: test\n" + text))
	if err != nil {
		t.Fatal(err)
	}
	return NewPopulation(s, Whole, synthetic)
}

func arrivals(c *schedule, g *sender) (times []time.Duration) {
	for next := (cursor{expectedCount: g.gap(0)}); c.arrival(g.group, next.expectedCount) != never; g.advance(&next) {
		times = append(times, c.arrival(g.group, next.expectedCount))
	}
	return times
}

func TestArrivalsFollowPhasesAndSkew(t *testing.T) {
	p := population(t, `
gateways: [{count: 3, zipf: 1}]
phases: [{for: 10s, rate: 1100}, {for: 5s, rate: 0}, {for: 2s, rate: 11000}]`)
	c := fullSchedule(p.scenario)
	for rank, want := range [][3]float64{{6000, 0, 12000}, {3000, 0, 6000}, {2000, 0, 4000}} {
		var got [3]float64
		times := arrivals(c, &p.senders[rank])
		for _, at := range times {
			got[c.phase(at)]++
		}
		for phase := range got {
			if math.Abs(got[phase]-want[phase]) > 4*math.Sqrt(want[phase]) || !slices.IsSorted(times) {
				t.Errorf("rank %d offered %v, want about %v, in order", rank+1, got, want)
			}
		}
	}
}

func TestCuttingAPhaseLeavesThePastAlone(t *testing.T) {
	p := population(t, `
gateways: [{name: smooth}, {name: bursts, arrivals: {every: 1s}}]
phases: [{for: 10s, rate: 200}, {for: 1s, rate: 200}]`)
	const cutAt = 2500 * time.Millisecond
	full := fullSchedule(p.scenario)
	cut := full.cut(0, cutAt)
	if cut.end() != cutAt+time.Second {
		t.Errorf("the load ends at %v", cut.end())
	}
	later := func(at time.Duration) bool { return at >= cutAt }
	for i := range p.senders {
		before, after := arrivals(full, &p.senders[i]), arrivals(cut, &p.senders[i])
		if !slices.Equal(before[:slices.IndexFunc(before, later)], after[:slices.IndexFunc(after, later)]) {
			t.Errorf("%s: arrivals before the cut changed", p.senders[i].name())
		}
	}
	want := []time.Duration{0, time.Second, 2 * time.Second, cutAt}
	if bursts := slices.Compact(arrivals(cut, &p.senders[1])); !slices.Equal(bursts, want) {
		t.Errorf("bursts at %v", bursts)
	}
}

func (g *sender) testWrite(seq uint32, arrived time.Time) *write {
	return &write{Attempt: check.Attempt{Key: check.Key{Seq: seq}}, sender: g, tick: g.nextTick(time.Duration(arrived.UnixNano()))}
}

// IDs with a visible counter would flatter a format that packs them.
func TestIDsAreAsRandomAsAClients(t *testing.T) {
	const count = 4000
	g := &population(t, "gateways: [{}]\nphases: [{for: 1s}]").senders[0]
	var previous uint64
	var flips [62]int
	for seq := range uint32(count) {
		id := g.testWrite(seq, time.Unix(1_800_000_000, 0)).id()
		low := binary.BigEndian.Uint64(id[8:])
		for bit := range flips {
			flips[bit] += int((low ^ previous) >> bit & 1)
		}
		previous = low
	}
	if slices.Min(flips[:]) < 0.45*count || slices.Max(flips[:]) > 0.55*count {
		t.Errorf("in %d IDs, the bits changed %v times", count, flips)
	}
}

func TestAnIDLeadsBackToItsWrite(t *testing.T) {
	p := population(t, "gateways: [{name: a-1, count: 2}, {name: a, count: 2, ids: random}]\nphases: [{for: 1s}]")
	arrived := time.UnixMilli(1_800_000_000_123)
	for i := range p.senders {
		g := &p.senders[i]
		var previous api.ID
		for _, seq := range []uint32{0, 1, 255, 256, 1 << 20, math.MaxUint32} {
			id := g.testWrite(seq, arrived).id()
			if key, ours := p.Key(g.name(), &id); !ours || key != (check.Key{Sender: g.index, Seq: seq}) {
				t.Errorf("write %d of %s came back as %v", seq, g.name(), key)
			}
			if g.group.IDs == scenario.Random {
				if id.Version() != 4 {
					t.Errorf("%v is no UUIDv4", id)
				}
			} else if id.Version() != 7 || !time.Unix(id.Time().UnixTime()).Equal(arrived) || bytes.Compare(previous[:], id[:]) >= 0 {
				t.Errorf("%v is no UUIDv7 of %v above %v", id, arrived, previous)
			}
			previous = id
		}
	}
	for _, stranger := range []string{"", "a", "a-0", "a-3", "b-1", "-1"} {
		if _, ours := p.Key(stranger, &api.ID{}); ours {
			t.Errorf("%q passed for one of ours", stranger)
		}
	}
}

func TestAnOutboxsIDsAreLikeDerivedOnes(t *testing.T) {
	p := population(t, "gateways: [{count: 2, outboxes: 300}]\nphases: [{for: 1s}]")
	arrived := time.UnixMilli(1_800_000_000_123)
	// The bits that are the same in all derived IDs of one time are the same in these, and no others.
	fixed := func(id func(i int) api.ID) (always, ever api.ID) {
		always = id(0)
		for i := range p.senders {
			for at, bits := range id(i) {
				always[at], ever[at] = always[at]&bits, ever[at]|bits
			}
		}
		return always, ever
	}
	always, ever := fixed(func(i int) api.ID {
		g := &p.senders[i]
		id := g.testWrite(uint32(i)<<20, arrived).id()
		if key, ours := p.Key(g.name(), &id); !ours || key != (check.Key{Sender: g.index, Seq: uint32(i) << 20}) {
			t.Errorf("a write of %s came back as %v", p.Name(g.index), key)
		}
		return id
	})
	wantAlways, wantEver := fixed(func(i int) api.ID {
		id, _ := api.DeriveID(strconv.Itoa(i), arrived)
		return id
	})
	if always != wantAlways || ever != wantEver || len(p.Registrations()) != 2 {
		t.Errorf("the IDs span %v to %v, want %v to %v", always, ever, wantAlways, wantEver)
	}
}

func TestPartsShareAGatewayAndKeepToTheirRegions(t *testing.T) {
	whole := population(t, "cluster: {regions: {a: 1, b: 1, c: 1}}\ngateways: [{outboxes: 24}, {count: 10, region: b}]\nphases: [{for: 1s}]")
	for of := 2; of <= 7; of++ {
		owners := make([]int, len(whole.senders))
		for index := range of {
			p := NewPopulation(whole.scenario, Part{index, of}, synthetic)
			for _, g := range p.senders {
				if owners[g.index]++; g.region != whole.senders[g.index].region || of >= 3 && int(g.region) != index%3 || g.group.index == 1 && g.region != 1 {
					t.Errorf("part %d of %d has %s, in region %d", index, of, p.Name(g.index), g.region)
				}
			}
			if p.groups[0].share == 0 {
				t.Errorf("part %d of %d has none of the first gateway's load", index, of)
			}
		}
		if slices.Min(owners) != 1 || slices.Max(owners) != 1 {
			t.Errorf("with %d parts, the senders have %v owners", of, owners)
		}
	}
}

func TestPayloadsCoverTheirRange(t *testing.T) {
	g := &population(t, "gateways: [{payload_bytes: [0, 9]}]\nphases: [{for: 1s}]").senders[0]
	sizes := map[int]bool{}
	for seq := range uint32(500) {
		w, conflict := g.testWrite(seq, time.Time{}), g.testWrite(seq, time.Time{})
		conflict.Purpose = check.Conflict
		payload := w.appendPayload(nil)
		sizes[len(payload)] = true
		if !bytes.Equal(w.appendPayload([]byte("before"))[6:], payload) || bytes.Equal(conflict.appendPayload(nil), payload) {
			t.Fatalf("write %d: its payload must repeat, and its conflict differ", seq)
		}
	}
	if len(sizes) != 10 {
		t.Errorf("sizes %v", sizes)
	}
}

func TestAppendWriteIsJSON(t *testing.T) {
	want := api.Write{Gateway: "shop-1", ID: api.ID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}, Payload: []byte{0xff, 0xfe}, Signature: []byte("s")}
	var got api.Write
	if err := json.Unmarshal(appendWrite(nil, &want), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnAnswerIsWholeOnlyAtItsLastByte(t *testing.T) {
	for _, answer := range []string{
		"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}",
		"HTTP/1.1 502 Bad Gateway\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nno\r\n0\r\n\r\n",
	} {
		var c codec
		for cut := range len(answer) + 1 {
			if c.parse([]byte(answer[:cut])) != (cut == len(answer)) {
				t.Errorf("wrong about %q", answer[:cut])
			}
		}
	}
}

func TestQueueSorts(t *testing.T) {
	var q queue[int, int]
	keys := rand.New(rand.NewPCG(1, 2)).Perm(1000)
	for _, key := range keys {
		q.push(key, -key)
	}
	for want := range keys {
		if q.due(want-1) || !q.due(want) {
			t.Fatalf("%d is not the next due", want)
		}
		if key, value := q.pop(); key != want || value != -want {
			t.Fatalf("got %d, %d, want %d", key, value, want)
		}
	}
}
