//go:build extras

package faults

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/check"
)

const penName = "pen"

// pen is the gateway for the writes that a test places one by one. Its ledger
// checks every answer that they get. It is safe for concurrent use.
type pen struct {
	key    client.Key
	logID  api.LogID
	count  atomic.Uint32
	ledger *check.Ledger
	log    *check.Log
}

// write is one of the pen's. Only one attempt at it may be out at a time.
type write struct {
	api.Write
	attempt check.Attempt
}

func newPen(r *rig) *pen {
	r.t.Helper()
	p := &pen{key: client.Key{Gateway: penName, Scheme: api.Synthetic, Secret: [api.KeyBytes]byte{1}}, logID: r.LogID()}
	p.ledger = check.NewLedger(1, p, &r.violations)
	p.log = check.NewLog(p.ledger, 1, true)
	r.must(r.AddGateways(r.ctx, []api.NewGateway{{Name: penName, PublicKey: p.key.PublicKey()}}))
	return p
}

func (p *pen) Name(uint32) string { return penName }

func (p *pen) Key(gateway string, id *api.ID) (key check.Key, ours bool) {
	return check.Key{Seq: binary.BigEndian.Uint32(id[12:])}, gateway == penName
}

func (p *pen) write() *write {
	seq, id := p.count.Add(1)-1, api.ID{1}
	binary.BigEndian.PutUint32(id[12:], seq)
	w := p.key.Sign(p.logID, id, fmt.Appendf(nil, "transfer %d", seq))
	return &write{w, check.Attempt{Key: check.Key{Seq: seq}, Digest: check.Digest(penName, &id, w.Payload, w.Signature)}}
}

func (p *pen) writes(count int) []*write {
	writes := make([]*write, count)
	for i := range writes {
		writes[i] = p.write()
	}
	return writes
}

// attempt sends writes by any means. With no answer, their outcome is unknown.
func (p *pen) attempt(writes []*write, post func([]api.Write) ([]api.Result, error)) []api.Result {
	signed := make([]api.Write, len(writes))
	for i, w := range writes {
		signed[i] = w.Write
		p.ledger.Sending(&w.attempt)
	}
	results, err := post(signed)
	if err != nil {
		results = make([]api.Result, len(writes))
		for i := range results {
			results[i] = api.Result{Outcome: api.Unknown, Reason: client.NoAnswer, Message: err.Error()}
		}
	}
	for i, w := range writes {
		p.ledger.Answered(&w.attempt, &results[i])
		w.attempt.Retry = true
		if w.attempt.Purpose == check.Honest && results[i].Outcome == api.Committed {
			w.attempt.Purpose, w.attempt.Position = check.Resend, results[i].Position
		}
	}
	return results
}

// send makes one attempt at some writes, in one request. Any goroutine may call it.
func (r *rig) send(ctx context.Context, node int, writes ...*write) []api.Result {
	return r.pen.attempt(writes, func(signed []api.Write) ([]api.Result, error) {
		var answer api.BatchResult
		err := r.call(ctx, node, api.PathWrites, api.Batch{Writes: signed}, &answer)
		return answer.Results, err
	})
}

// settle retries a write through one validator until it is acknowledged.
func (r *rig) settle(node int, w *write) api.Result {
	r.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pollPeriod) {
		result := r.send(r.ctx, node, w)[0]
		if result.Outcome == api.Committed {
			return result
		}
		if result.Outcome == api.Invalid || time.Now().After(deadline) {
			r.t.Fatalf("%s does not commit a write: %+v%v", r.Name(node), result, r.view())
		}
	}
}

// commit is settle for a caller that wants only the position.
func (r *rig) commit(node int, w *write) (position uint64) {
	r.t.Helper()
	return r.settle(node, w).Position
}

// wantServed fails the test unless a validator comes to find an acknowledged
// write, with no wrong answer on the way.
func (r *rig) wantServed(node int, w *write) {
	r.t.Helper()
	r.await(r.Name(node)+" to answer a lookup", func(view) bool {
		position, err := r.lookup(r.ctx, node, w.ID)
		if err == nil && position != w.attempt.Position {
			r.t.Fatalf("a write was acknowledged at %d, and %s looks it up at %d", w.attempt.Position, r.Name(node), position)
		}
		return err == nil
	})
}
