package load

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/scenario"
	"github.com/weirlog/weir/internal/network/writepb"
)

var pooled = Signing{Scheme: api.Ed25519, Secret: "secret", ExposeKeys: true}

type deaf struct{ Observer }

func (deaf) Acked(uint64, time.Duration) {}

// idleShard has all of a group's senders, at a million writes a second, and no loop or transport.
func idleShard(t testing.TB, signing Signing, group string) *shard {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, "{name: test, interface: grpc, gateways: [{%s}], phases: [{for: 1h, rate: 1000000}]}", group))
	if err != nil {
		t.Fatal(err)
	}
	p := NewPopulation(s, Whole, signing)
	g := &Generator{start: time.Now(), sinceEpoch: time.Duration(time.Now().UnixNano()), options: Options{
		Population: p, LogID: uuid.New(), Epoch: 3, Main: Route{Endpoints: []Endpoint{{}}}, Connections: 1000,
		Ledger: p.NewLedger(new(check.Violations)), Observer: deaf{},
	}}
	g.schedule.Store(fullSchedule(s))
	g.layRoutes()
	return newShard(g, 0, 1)
}

func TestARequestIsWhatGeneratedCodeWouldSend(t *testing.T) {
	for _, signing := range []Signing{synthetic, pooled, {Scheme: api.Ed25519}} {
		s := idleShard(t, signing, "name: wallet, outboxes: 2, ordered: true, batch: 20, payload: json")
		s.step(time.Millisecond)
		r := s.ready[1]
		var got weirpb.OrderedWriteRequest
		if err := proto.Unmarshal(*new(encoder).encode(r, 7), &got); err != nil {
			t.Fatal(err)
		}
		if got.GetTag() != 7 || got.GetOffset() != 20 || got.GetEpoch() != 3 || !bytes.Equal(got.GetSequence(), s.ready[0].link.Sequence[:]) || len(got.GetWrites()) != 20 {
			t.Fatalf("got %v", &got)
		}
		key, nonces := (*[api.KeyBytes]byte)(s.options.Population.Registrations()[0].PublicKey), map[string]bool{}
		for i, w := range got.GetWrites() {
			want := api.Write{Gateway: "wallet-1", ID: r.writes[i].id(), Payload: r.writes[i].appendPayload(nil), Signature: w.GetSignature()}
			if i == 0 {
				want.Outbox = s.reportWith(&r.writes[0])
			}
			if !proto.Equal(w, weirpb.FromWrites(0, []api.Write{want}).GetWrites()[0]) || i == 0 && w.GetOutboxSource() == 0 {
				t.Errorf("got %v, want %+v", w, want)
			}
			if !api.Verify(signing.Scheme, key, api.AppendSigned(nil, s.options.LogID, want.Gateway, want.ID, want.Payload), want.Signature) {
				t.Errorf("%+v: the signature of write %d is wrong", signing, i)
			}
			// Only a lab's gateways may sign in the way that gives their keys away.
			ordinary := r.writes[i].sender.key.signer.Sign(api.AppendSigned(nil, s.options.LogID, want.Gateway, want.ID, want.Payload))
			if bytes.Equal(ordinary[:], want.Signature) == signing.ExposeKeys {
				t.Errorf("%+v: write %d has the other signer's signature", signing, i)
			}
			nonces[string(want.Signature[:32])] = true
		}
		if len(nonces) != 20 {
			t.Errorf("%+v: %d different nonces", signing, len(nonces))
		}
	}
}

// BenchmarkAttempt is all that a shard does for a write, but for the sockets. Four in nine commit.
func BenchmarkAttempt(b *testing.B) {
	for name, group := range map[string]string{
		"wallets": "count: 2, outboxes: 2, payload: json", "wallets-random": "count: 2, outboxes: 2", "merchants": "count: 100000, zipf: 0.6, payload: json",
	} {
		b.Run(name, func(b *testing.B) {
			s := idleShard(b, pooled, group+", batch: 500, retry: none")
			var (
				e        encoder
				answer   results
				position uint64
			)
			b.ReportAllocs()
			b.ResetTimer()
			for now := time.Duration(0); now < time.Duration(b.N)*time.Microsecond; now += time.Millisecond {
				s.step(now)
				for _, r := range s.ready {
					writepb.Messages.Put(e.encode(r, 1))
					answer = answer[:0]
					for i, w := range r.writes {
						if answer = append(answer, api.Result{Outcome: api.Refused, Reason: api.OverShare}); 9*i < 4*len(r.writes) {
							position++
							answer[i] = api.Result{Outcome: api.Committed, Position: position}
							s.options.Ledger.Logged(w.Key, position, w.Digest)
						}
					}
					r.finish(answer)
				}
				s.ready = s.ready[:0]
			}
		})
	}
}
