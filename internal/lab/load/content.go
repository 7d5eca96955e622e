package load

import (
	"encoding/binary"
	"slices"
	"time"
	"unsafe"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/payload"
	"github.com/weirlog/weir/internal/lab/quicksign"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// A tick is the time in a UUIDv7, as the Go client writes it: milliseconds, and
// then tickBits that count steps of 256 ns.
const tickBits = 12

// nextTick is that of a sender's next ID, which is above its last. The time counts from 1970.
func (g *sender) nextTick(arrived time.Duration) uint64 {
	g.lastTick = max(uint64(arrived/time.Millisecond)<<tickBits|uint64(arrived%time.Millisecond)>>8, g.lastTick+1)
	return g.lastTick
}

// An ID's last six bytes hold its outbox's number and its sequence number, so that the checker needs no
// table of IDs. A hash of the rest masks them, so that they are as hard to compress as a client's random bits.
const (
	numberBits = 48
	// derivedBit is the bit of byte 11 that api.DeriveID sets. It lies where an outbox's number has its highest.
	derivedBit = 1 << 15
)

// numberMask takes the index of the gateway's first sender, or two gateways would now and then make the same ID.
func numberMask(id *api.ID, gateway uint32) uint64 {
	return payload.Mix(payload.Mix(binary.BigEndian.Uint64(id[:])) + uint64(gateway)<<16 + uint64(binary.BigEndian.Uint16(id[8:])))
}

func numbersIn(id *api.ID, gateway uint32) (outbox, seq uint32) {
	numbers := binary.LittleEndian.Uint64(id[8:])>>(64-numberBits) ^ numberMask(id, gateway)
	return uint32(numbers % derivedBit), uint32(numbers >> 16)
}

// id builds a UUIDv7 or a UUIDv4. Either depends on the time, so that a later
// run against the same log uses other IDs.
func (w *write) id() (id api.ID) {
	g := w.sender
	noise, tick, expectedCount := g.bits(w.Seq, drawID), w.tick, uint64(0)
	if g.group.derived { // in no order within a millisecond
		tick, expectedCount = tick>>tickBits<<tickBits|noise>>(64-tickBits), derivedBit
	}
	if g.group.IDs == scenario.Random {
		binary.BigEndian.PutUint64(id[:], payload.Mix(noise+tick))
		id[6] = id[6]&0x0f | 0x40
	} else {
		binary.BigEndian.PutUint64(id[:], tick>>tickBits<<16|0x7000|tick&(1<<tickBits-1))
	}
	id[8], id[9] = byte(noise)&0x3f|0x80, byte(noise>>8)
	numbers := (uint64(w.Seq)<<16 | uint64(g.outbox)) ^ numberMask(&id, g.index-uint32(g.outbox)) | expectedCount
	binary.LittleEndian.PutUint16(id[10:], uint16(numbers))
	binary.LittleEndian.PutUint32(id[12:], uint32(numbers>>16))
	return id
}

// appendPayload appends the write's payload, or for a conflict a different one.
func (w *write) appendPayload(dst []byte) []byte {
	g, start := w.sender, len(dst)
	dst = g.group.Payloads().Append(dst, payload.Write{
		Gateway: g.bits(0, drawMerchant), Noise: g.bits(w.Seq, drawPayload), Seq: w.Seq, Turn: w.turn, At: w.arrived,
	})
	if w.Purpose != check.Conflict {
		return dst
	}
	if len(dst) == start {
		dst = append(dst, 0)
	}
	dst[start] ^= 0xff
	return dst
}

// signer makes the bytes of a few writes at a time, in buffers that stay in the cache.
type signer struct {
	// ready is the part of room that is signed, and yet to be asked for.
	ready    []api.Write
	room     [max(quicksign.Lanes, api.UsualBundleWrites)]api.Write
	jobs     [quicksign.Lanes]quicksign.Job
	names    [quicksign.Lanes][]byte
	payloads []byte // of a bundle
}

// sign returns a request's writes, which must be asked for in turn, and tells the ledger that they
// are leaving. All of a write, the gateway's name too, is valid only until the next call.
func (c *signer) sign(r *request, i int) *api.Write {
	switch {
	case len(c.ready) > 0:
	case r.group.Bundles:
		c.prepareBundle(r.owner, r.writes[i:])
	default:
		c.prepare(r.owner, r.writes[i:min(i+quicksign.Lanes, len(r.writes))])
	}
	s, w, out := r.owner, &r.writes[i], &c.ready[0]
	c.ready = c.ready[1:]
	if out.Outbox = (api.OutboxReport{}); i == 0 || r.writes[i-1].sender != w.sender {
		out.Outbox = s.reportWith(w)
	}
	if w.Purpose == check.Forged {
		out.Signature[w.Seq%api.SignatureBytes] ^= 1
	}
	own := out.Signature
	if r.group.Bundles {
		own = nil
	}
	w.Digest = check.Digest(out.Gateway, &out.ID, out.Payload, own)
	s.options.Ledger.Sending(&w.Attempt)
	if i == len(r.writes)-1 {
		r.signed = true
		r.setReady()
	}
	return out
}

func (c *signer) prepare(s *shard, writes []write) {
	c.ready = c.room[:len(writes)]
	for i := range writes {
		w, out, job := &writes[i], &c.ready[i], &c.jobs[i]
		c.names[i] = w.sender.appendName(c.names[i][:0])
		out.Gateway, out.ID, out.Bundle = unsafe.String(&c.names[i][0], len(c.names[i])), w.id(), api.Bundle{}
		job.Buffer = api.AppendSigned(withRoom(job.Buffer), s.options.LogID, out.Gateway, out.ID, nil)
		head := len(job.Buffer)
		job.Buffer, job.Nonce = w.appendPayload(job.Buffer), w.sender.salt+uint64(w.Seq) // the payload comes last in what is signed
		out.Payload, out.Signature = job.Buffer[head:], job.Signature[:]
	}
	s.options.Population.signing.sign(c.jobs[:len(writes)], func(i int) *identity { return &writes[i].sender.identity })
}

// withRoom empties a job's buffer.
func withRoom(buffer []byte) []byte { return slices.Grow(buffer[:0], quicksign.Room)[:quicksign.Room] }
