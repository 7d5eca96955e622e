package ingress

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const benchPage = 4096
const benchGateways, benchRequest = 9 * benchPage, 500

// busyRig has many gateways in a rush, and a leader that commits at once whatever it is sent.
type busyRig struct {
	*rig
	requests  [][]api.Write
	forwarded atomic.Uint64
}

func newBusyRig(b *testing.B, ceiling int64) *busyRig {
	r := &busyRig{rig: newRig(b, ceiling)}
	key, snapshot := r.signer.PublicKey(), r.State.Snapshot()
	snapshot.Pages = nil
	for first := 0; first < benchGateways; first += benchPage {
		var encoded wire.GatewayPage
		for i := range benchPage {
			encoded.Gateways = append(encoded.Gateways, &wire.GatewayPage_Gateway{Name: fmt.Sprint("shop-", first+i), Weight: 1, Keys: key[:]})
		}
		page, err := state.DecodePage(len(snapshot.Pages), &encoded)
		if err != nil {
			b.Fatal(err)
		}
		snapshot.Pages = append(snapshot.Pages, page)
	}
	r.State.Restore(snapshot)
	random := rand.New(rand.NewPCG(1, 2))
	for range 1024 {
		writes := make([]api.Write, benchRequest)
		for i := range writes {
			w, draw := &writes[i], random.Float64()
			w.Gateway, w.Payload = fmt.Sprint("shop-", int(draw*draw*draw*benchGateways)), make([]byte, 128+random.IntN(64))
			binary.BigEndian.PutUint64(w.ID[8:], random.Uint64())
			signature := r.signer.Sign(w.AppendSigned(nil, api.LogID(r.State.Cluster().LogId)))
			w.Signature = signature[:]
		}
		r.requests = append(r.requests, writes)
	}
	r.Now, r.now = time.Now, time.Now()
	r.Send = func(string, wire.Lane, *wire.Message) { r.forwarded.Store(r.session.next) }
	r.grant.CreditBytes, r.grant.Ceiling.Bytes, r.grant.FairRate, r.grant.TurnaroundMicros = 1<<30, 1<<30, 1e9, 50_000
	r.give()
	return r
}

func (r *busyRig) lead(stop *atomic.Bool) {
	var logged record.Batch
	for settled := uint64(0); !stop.Load(); time.Sleep(time.Millisecond) {
		r.advance(time.Since(r.now))
		end := r.forwarded.Load()
		logged.First, logged.Heads = settled+1, logged.Heads[:0]
		for at := settled; at < end; at++ {
			logged.Heads = append(logged.Heads, record.Head{Key: record.Key{Gateway: uint32(1 + at*at%benchGateways)}, PayloadBytes: 160})
		}
		r.give(&wire.Receipt{First: settled, Count: uint32(end - settled), Position: settled + 1})
		r.Committed(r.now, &logged)
		settled = end
	}
}

// BenchmarkTheIngress times one write among many, with a synthetic signature. Give it several values of -cpu.
func BenchmarkTheIngress(b *testing.B) {
	for outcome, ceiling := range map[api.Outcome]int64{api.Committed: 1 << 30, api.Refused: 0} {
		b.Run(string(outcome), func(b *testing.B) {
			r := newBusyRig(b, ceiling)
			var stop atomic.Bool
			var leader sync.WaitGroup
			var next atomic.Int64
			leader.Go(func() { r.lead(&stop) })
			b.SetParallelism(16)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				results, done := make([]api.Result, benchRequest), make(chan struct{}, 1)
				for n := 1; pb.Next(); n++ {
					if n%benchRequest != 0 {
						continue
					}
					r.Submit(r.requests[next.Add(1)%int64(len(r.requests))], results, func() { done <- struct{}{} })
					<-done
					if at := slices.IndexFunc(results, func(got api.Result) bool { return got.Outcome != outcome }); at >= 0 {
						b.Errorf("got %+v", results[at])
					}
				}
			})
			stop.Store(true)
			leader.Wait()
		})
	}
}
