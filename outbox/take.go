package outbox

import (
	"context"
	"slices"

	"github.com/weirlog/weir/client"
)

// take fills a batch with the transfers after a key. The store's one loop limits the
// outbox's rate, so that only copies their bytes, which are decoded and checked here.
func (p *pass) take(ctx context.Context, after rowKey, b *batch) error {
	var (
		records, payloads []byte
		count             int
		through           rowKey
		cancellations     uint64
	)
	limit := p.takeLimit()
	err := p.store.do(func(t *tx) {
		records, count, through = p.copyRecords(t, after, limit)
		payloads, cancellations = t.copyPayloads(records), p.cancellations.Load()
	})
	if err != nil {
		return err
	}
	p.records, b.through, b.cancellations, b.takenRows = records, through, cancellations, make([]*takenRow, count)
	var unsound []*takenRow
	for i, rows := 0, make([]takenRow, count); i < count; i++ {
		c, r := &rows[i], record(records)
		c.row, b.takenRows[i] = r.row(), c
		size := c.row.payloadBytes
		c.Entry = client.Entry{ID: c.row.logID(), SkipIfTooLarge: true, NeverLate: !c.row.mayBeLate()}
		c.OnCommit = func(*client.Entry) { p.note(c.verdict()); c.noted.Store(true) }
		c.OnConflict, c.OnExpired = c.OnCommit, c.OnCommit
		if c.Payload, c.Legs = (content{payloads[:size:size], c.row.digest}).unpack(); c.Payload == nil {
			unsound = append(unsound, c)
		}
		records, payloads = records[r.size():], payloads[size:]
	}
	if err = p.readAgain(b, unsound); err == nil {
		b.takenRows, err = p.dropRespelled(ctx, b.takenRows)
	}
	return err
}

// copyRecords returns so many at most, and the key to go on after.
func (p *pass) copyRecords(t *tx, after rowKey, limit int) (records []byte, count int, through rowKey) {
	if p.held || p.setAside && !p.beforeFoundTurn(&t.facts) {
		return nil, 0, t.LastKey
	}
	records, bytes := p.records[:0], 0
	through = t.eachWaiting(after, func(r record) bool {
		if !p.takes(&t.facts, r) {
			return true
		} else if p.held = p.holdsClaim(t.Epoch, r); !p.held {
			records, count, bytes, t.Binding.Disowned = append(records, r...), count+1, bytes+r.payloadBytes(), false
		}
		return !p.held && count < limit && bytes < batchBytes
	})
	return records, count, through
}

// takes reports whether the next waiting row may be sent in this pass.
func (p *pass) takes(f *facts, r record) bool {
	if !p.yielded && p.setsAside(f, r) {
		p.setAside = true
		return false
	}
	p.yielded = p.yielded || p.holdsTransfer(f, r)
	return !p.yielded || p.passes(f, r)
}

// copyPayloads returns those of some records, unchecked. The payloads of one frame take one read.
func (t *tx) copyPayloads(records []byte) []byte {
	type run struct {
		at    place
		bytes int
	}
	var runs []run
	total := 0
	for r := record(records); len(r) > 0; r = r[r.size():] {
		if last := len(runs) - 1; last >= 0 && r.payloadAt() == (place{runs[last].at.journal, runs[last].at.offset + uint32(runs[last].bytes)}) {
			runs[last].bytes += r.payloadBytes()
		} else {
			runs = append(runs, run{r.payloadAt(), r.payloadBytes()})
		}
		total += r.payloadBytes()
	}
	payloads := make([]byte, 0, total)
	for _, run := range runs {
		t.readAt(run.at, payloads[len(payloads):][:run.bytes])
		payloads = payloads[:len(payloads)+run.bytes]
	}
	return payloads
}

// readAgain gives the payloads that have failed their check another read each, and leaves out those that are lost.
func (p *pass) readAgain(b *batch, unsound []*takenRow) error {
	if len(unsound) == 0 {
		return nil
	}
	payloads := make([][]byte, len(unsound))
	err := p.store.do(func(t *tx) {
		for i, c := range unsound {
			if _, r := t.locate(c.row.key); r != nil && r.state() == Waiting {
				payloads[i] = t.payload(r.row())
			}
		}
	})
	if err != nil {
		return err
	}
	for i, c := range unsound {
		c.Payload, c.Legs = content{payloads[i], c.row.digest}.unpack()
	}
	b.takenRows = slices.DeleteFunc(b.takenRows, func(c *takenRow) bool { return c.Payload == nil })
	return nil
}
