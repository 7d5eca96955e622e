package load

import (
	"encoding/binary"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/payload"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// A tick is the time in a UUIDv7, as the Go client writes it: milliseconds, and
// then tickBits that count steps of 256 ns.
const tickBits = 12

// nextTick is that of a gateway's next ID, which is above its last.
func (g *gateway) nextTick(arrived time.Time) uint64 {
	g.lastTick = max(uint64(arrived.UnixMilli())<<tickBits|uint64(arrived.Nanosecond()%1e6)>>8, g.lastTick+1)
	return g.lastTick
}

// An ID's last four bytes are its write's sequence number, so that the checker
// needs no table of IDs. They are masked by a hash of the rest, so that they are
// as hard to compress as a real client's random bits.
const seqOffset = 12

func seqMask(id *api.ID) uint32 {
	return uint32(payload.Mix(payload.Mix(binary.BigEndian.Uint64(id[:])) + uint64(binary.BigEndian.Uint32(id[8:]))))
}

func seqOf(id *api.ID) uint32 { return binary.BigEndian.Uint32(id[seqOffset:]) ^ seqMask(id) }

// id builds a UUIDv7 or a UUIDv4. Either depends on the time, so that a later
// run against the same log uses other IDs.
func (w *write) id() (id api.ID) {
	noise := w.gateway.bits(w.Seq, drawID)
	if w.gateway.group.IDs == scenario.Random {
		binary.BigEndian.PutUint64(id[:], payload.Mix(noise+w.tick))
		id[6] = id[6]&0x0f | 0x40
	} else {
		binary.BigEndian.PutUint64(id[:], w.tick>>tickBits<<16|0x7000|w.tick&(1<<tickBits-1))
	}
	binary.BigEndian.PutUint64(id[8:], noise)
	id[8] = id[8]&0x3f | 0x80
	binary.BigEndian.PutUint32(id[seqOffset:], w.Seq^seqMask(&id))
	return id
}

// appendPayload appends the write's payload, or for a conflict a different one.
func (w *write) appendPayload(dst []byte) []byte {
	g, start := w.gateway, len(dst)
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
