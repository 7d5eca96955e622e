package writepath

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/ingress"
	"github.com/weirlog/weir/internal/protocol/sequencer"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

const turnTime, commitTime = 300 * time.Microsecond, 30 * time.Millisecond

type proposal struct {
	data []byte
	at   time.Time
}

// pipe is one ingress and its leader on one goroutine, with no signatures, index, network or disk.
type pipe struct {
	b         *testing.B
	now       time.Time
	state     state.State
	names     []string
	ingress   *ingress.Ingress
	sequencer *sequencer.Sequencer

	toLeader, grants []*wire.Message
	entries          []proposal // those that have not committed
	committed        uint64
	starved          bool
	// spent is the time of each stage, less that of the stages inside it, which nested adds up.
	spent  map[string]time.Duration
	nested time.Duration
}

// BenchmarkStages gives the nanoseconds that each stage spends on a record.
func BenchmarkStages(b *testing.B) {
	const requestWrites = 500
	for _, c := range []struct {
		name             string
		gateways         int
		ordered, starved bool
	}{
		{"one", 1, false, false}, {"ordered", 1, true, false}, {"35000", 35_000, false, false}, {"million", 1_000_000, false, false},
		{"refused/ordered", 1, true, true}, {"refused/35000", 35_000, false, true}, {"refused/million", 1_000_000, false, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			p, noise := newPipe(b, c.gateways, c.starved), rand.NewChaCha8([32]byte{})
			random, writes := rand.New(noise), make([]api.Write, requestWrites)
			for i := range writes {
				content := make([]byte, api.SignatureBytes+160)
				_, _ = noise.Read(content) // it cannot fail
				writes[i].Signature, writes[i].Payload = content[:api.SignatureBytes], content[api.SignatureBytes:]
			}
			results := make([][requestWrites]api.Result, 4*commitTime/turnTime)
			sent := 0
			for b.Loop() {
				for i := range writes {
					writes[i].Gateway = strings.Clone(p.names[random.IntN(c.gateways)]) // as if just read
					binary.BigEndian.PutUint64(writes[i].ID[8:], 1<<63|uint64(sent+i))
					writes[i].ID[6] = 0x70
				}
				r := ingress.Request{Writes: writes, Results: results[sent/requestWrites%len(results)][:], Done: func() {}}
				if c.ordered {
					r.Order = &api.Order{Sequence: writes[0].ID}
				}
				p.timed("admit", func() { p.ingress.SubmitRequest(r, nil) })
				sent += requestWrites
				p.turn()
			}
			for range time.Second / turnTime {
				if p.ingress.Status().Backlog > 0 {
					p.turn()
				}
			}
			if status := p.ingress.Status(); c.starved && status.Accepted > 0 || !c.starved && status.Committed != uint64(sent) {
				b.Fatalf("of %d writes: %+v", sent, status)
			}
			for stage, spent := range p.spent {
				b.ReportMetric(float64(spent)/float64(sent), stage)
			}
		})
	}
}

func newPipe(b *testing.B, gateways int, starved bool) *pipe {
	p := &pipe{b: b, now: time.Unix(1e9, 0), starved: starved, spent: map[string]time.Duration{}}
	snapshot, err := state.Found(state.Founding{
		Found: api.Found{Signatures: api.Ed25519}, Level: record.NewestLevel, Members: []*wire.Member{{Name: "a", Voter: 1}},
	})
	p.must(err)
	var all []*wire.GatewayPage_Gateway
	for g := range gateways {
		p.names = append(p.names, gatewayName(g))
		all = append(all, &wire.GatewayPage_Gateway{Name: p.names[g], Weight: 1, Keys: publicKey(g, 1)})
	}
	for some := range slices.Chunk(all, 4096) {
		page, err := state.DecodePage(len(snapshot.Pages), &wire.GatewayPage{Gateways: some})
		p.must(err)
		snapshot.Pages = append(snapshot.Pages, page)
	}
	p.state.Restore(snapshot)
	p.sequencer = sequencer.New(p.now, sequencer.Options{
		ConfirmLeader: func(done func(bool)) { done(true) },
		State:         &p.state, Index: p, Target: flow.DefaultTarget, Distances: &world{}, FirstDelay: commitTime,
		Inherited: &wire.Grant{WindowBytes: 1 << 30, TurnaroundMicros: 100_000},
		TimeOfDay: func(now time.Time) (time.Time, bool) { return now, true },
		Send:      func(_ string, _ wire.Lane, m *wire.Message) { p.grants = append(p.grants, m) },
		Propose: func(data []byte) (uint64, bool) {
			p.entries = append(p.entries, proposal{data, p.now})
			return p.committed + uint64(len(p.entries)), true
		},
		Go: func(worker host.Worker, work, done func()) {
			p.timed(map[host.Worker]string{host.Openers: "open", host.Packers: "repack"}[worker], work)
			done()
		},
	})
	p.ingress = ingress.New(ingress.Options{
		State: &p.state, Random: rand.New(rand.NewPCG(1, 2)), Now: func() time.Time { return p.now }, Wake: func() {}, AreNew: p.AreNew,
		Send: func(_ string, _ wire.Lane, m *wire.Message) { p.toLeader = append(p.toLeader, m) },
		Go:   func(work func()) { p.timed("pack", work) },
		RunChecks: func(verifications []*signature.Verification, _ bool) {
			for _, verification := range verifications {
				verification.Genuine = true
			}
		},
	})
	p.turn()
	return p
}

func (p *pipe) must(err error) {
	if err != nil {
		p.b.Fatal(err)
	}
}

func (*pipe) FindSigned(r *record.Record, ordered bool) (ids.Match, error) { return ids.Match{}, nil }

func (*pipe) AreNew(_ []record.Head, isNew []bool) {
	for i := range isNew {
		isNew[i] = true
	}
}

func (p *pipe) timed(stage string, step func()) {
	began, before := time.Now(), p.nested
	step()
	took := time.Since(began)
	p.spent[stage] += took - (p.nested - before)
	p.nested = before + took
}

// turn runs each stage once.
func (p *pipe) turn() {
	p.now = p.now.Add(turnTime)
	p.timed("answer", func() {
		p.ingress.Advance(p.now, ingress.Situation{Leader: ingress.Leader{Name: "a", Term: 1}, Timeout: sessionTimeout})
	})
	for ; len(p.entries) > 0 && p.now.Sub(p.entries[0].at) > commitTime; p.entries, p.committed = p.entries[1:], p.committed+1 {
		p.timed("charge", func() {
			batch, err := record.Open(&raftpb.Entry{Data: p.entries[0].data})
			p.must(err)
			p.ingress.Committed(p.now, batch)
		})
	}
	p.timed("loop", func() {
		for _, m := range p.toLeader {
			if m.Open != nil {
				p.sequencer.OnOpen(p.now, "a", m.Open.Session)
			} else {
				p.sequencer.OnForward(p.now, "a", m.Forward)
			}
		}
		p.sequencer.Advance(p.now, sequencer.Situation{Commit: p.committed, Applied: p.committed, Timeout: sessionTimeout})
	})
	for _, m := range p.grants {
		// Flow control is not what is measured, so the grant is that of a rush, with credit for all or for none.
		g := m.Grant
		g.CreditBytes, g.ShortBytes, g.FairRate, g.Lull, g.CommitDelayMicros = 1<<40, 1<<40, 1e12, false, 0
		if g.Ceiling = (&wire.Amount{Writes: 1 << 40, Bytes: 1 << 40}); p.starved {
			g.CreditBytes, g.ShortBytes, g.BeyondBytes = 0, 0, 0
		}
		p.timed("answer", func() { p.ingress.OnGrant(p.now, "a", g) })
	}
	p.toLeader, p.grants = p.toLeader[:0], p.grants[:0]
}
