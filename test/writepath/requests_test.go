package writepath

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

type request struct {
	writes   []api.Write
	results  []api.Result
	answered bool
	order    *api.Order
	// earlier is the writes of its sequence that come before it.
	earlier []api.Write
}

func (w *world) keyOf(write *api.Write) record.Key {
	return record.Key{Gateway: w.state.Gateways.ByName(write.Gateway).Number, ID: write.ID}
}

// newWrite makes one of three contents for an ID, of which the last is a void.
func (w *world) newWrite(gateway int, id uint64, content int) api.Write {
	write := api.Write{Gateway: gatewayName(gateway), Void: content == 2}
	binary.BigEndian.PutUint64(write.ID[8:], id)
	if !write.Void {
		write.Payload = bytes.Repeat(fmt.Appendf(nil, `{"id":%d,"content":%d}`, id, content), []int{1, 1, 3, 60}[id%4])
	}
	write.KeyVersion = w.state.Gateways.ByName(write.Gateway).Versions()
	signature := signer(gateway, write.KeyVersion).Sign(write.AppendSigned(nil, api.LogID{}))
	write.Signature = signature[:]
	return write
}

// sendUnordered sends new writes, and often recent IDs among them.
func (w *world) sendUnordered() {
	r, repeats := &request{}, pick(w.random, 0, 0.1, 0.5)
	for range pick(w.random, 1, 3, 12) {
		id, content := w.lastID+1, 0
		if w.random.Float64() < repeats {
			id, content = id-w.random.Uint64N(min(id, pick[uint64](w.random, 4, 30, 200))), pick(w.random, 0, 0, 0, 1, 2)
		}
		w.lastID, r.writes = max(w.lastID, id), append(r.writes, w.newWrite(int(id%gateways), id, content))
	}
	w.submit(r)
}

// sendOrdered sends a gateway's line of writes in a few requests, from a little before the first that the log lacks.
func (w *world) sendOrdered() {
	const lineStart = 1 << 20
	gateway, id := w.random.IntN(gateways), uint64(lineStart)
	for _, r := range w.log {
		if r.Gateway == uint32(gateway+1) {
			id = max(id, binary.BigEndian.Uint64(r.ID[8:])+1)
		}
	}
	id = max(id-pick[uint64](w.random, 0, 0, 1, 5), lineStart)
	var order api.Order
	var earlier []api.Write
	binary.BigEndian.PutUint64(order.Sequence[:], w.random.Uint64())
	for range 1 + w.random.IntN(3) {
		order.Offset = uint32(len(earlier))
		r := &request{order: new(order), earlier: earlier}
		for range pick(w.random, 1, 3, 8) {
			r.writes, id = append(r.writes, w.newWrite(gateway, id, 0)), id+1
		}
		w.submit(r)
		earlier = slices.Concat(earlier, r.writes)
	}
}

func (w *world) submit(r *request) {
	r.results, w.requests = make([]api.Result, len(r.writes)), append(w.requests, r)
	in, done := w.ingresses[w.random.IntN(validators)], func() { w.checkAnswer(r) }
	if r.order != nil {
		in.SubmitOrdered(*r.order, r.writes, r.results, done)
	} else {
		in.Submit(r.writes, r.results, done)
	}
}
