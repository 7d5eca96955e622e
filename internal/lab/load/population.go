// Package load plays a scenario's gateways against a cluster, open loop.
//
// A sender is a gateway, or one of the outboxes that share a gateway's name. Everything
// about a write follows from the seed, its sender and its sequence number there: when it
// arrives, its ID, its payload, and whether it is later sent again. A backlog of any
// length is therefore two cursors. Only a file's lines go to whichever write is next to leave.
package load

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/payload"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// group is a scenario's group, and where its senders lie among all.
type group struct {
	*scenario.Group
	index int
	first uint32
	// batchLimit is the group's batch, or fewer writes if that could be too many bytes.
	batchLimit int
	overGRPC   bool
	// derived says that its IDs are like those of api.DeriveID.
	derived bool
	// share is how much of its load this Part has.
	share  float64
	way    way
	sample *sample        // nil unless it makes lookups
	turns  *atomic.Uint32 // counts the lines that it has taken, if it has a payload file
}

// identity is all that is fixed about a sender.
type identity struct {
	key    key
	group  *group
	index  uint32
	rank   uint32 // of its gateway in the group, from 1
	outbox uint16
	region uint16
	salt   uint64  // of all its draws
	share  float64 // its part of its group's rate
}

func (g *identity) appendName(dst []byte) []byte {
	return strconv.AppendUint(append(append(dst, g.group.Name...), '-'), uint64(g.rank), 10)
}

func (g *identity) name() string { return string(g.appendName(nil)) }

// Population is the senders that one Part drives. It serves one Generator.
type Population struct {
	scenario   *scenario.Scenario
	part       Part
	signing    Signing
	groups     []group
	groupNames map[string]*group
	senders    []sender
	ours       []bool // for each of the whole scenario's senders
}

// NewPopulation derives the senders.
func NewPopulation(s *scenario.Scenario, part Part, signing Signing) *Population {
	p := &Population{scenario: s, part: part, signing: signing, groups: make([]group, len(s.Gateways))}
	p.senders = make([]sender, 0, s.SenderCount()/part.Of+1)
	p.groupNames, p.ours = map[string]*group{}, make([]bool, s.SenderCount())
	places := newPlacement(s.Cluster.Regions, part)
	var first uint32
	for i := range p.groups {
		p.groups[i] = newGroup(s, i, first)
		p.groupNames[s.Gateways[i].Name] = &p.groups[i]
		p.addSenders(&p.groups[i], places)
		first += uint32(s.Gateways[i].Senders())
	}
	p.deriveKeys()
	return p
}

func newGroup(s *scenario.Scenario, index int, first uint32) group {
	g := group{Group: &s.Gateways[index], index: index, first: first}
	g.batchLimit = min(*g.Batch, api.MaxRequestBytes/wireBytes(g.MaxPayloadBytes()))
	g.overGRPC = s.Interface == scenario.GRPC && g.Through == ""
	g.derived = g.IDs == scenario.Derived || g.IDs == scenario.Ordered && (g.Ordered || *g.Outboxes > 1)
	if g.LookupsPerSecond > 0 {
		g.sample = new(sample)
	}
	if g.PayloadFile != "" {
		g.turns = new(atomic.Uint32)
	}
	return g
}

func (p *Population) addSenders(g *group, places *placement) {
	index, skew := g.first, g.Skew()
	for rank := range *g.Count {
		for outbox := range *g.Outboxes {
			if region, ours := places.next(g.Region); ours {
				p.senders = append(p.senders, sender{identity: identity{
					group: g, index: index, rank: uint32(rank + 1), outbox: uint16(outbox), region: uint16(region),
					salt: payload.Mix(payload.Mix(p.scenario.Seed) + uint64(index)), share: skew(rank) / float64(*g.Outboxes),
				}})
				p.ours[index] = true
				g.share += p.senders[len(p.senders)-1].share
			}
			index++
		}
	}
}

func (p *Population) deriveKeys() {
	var workers sync.WaitGroup
	for some := range slices.Chunk(p.senders, len(p.senders)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for i := range some {
				some[i].key = p.signing.newKey(p.seed(some[i].name()))
			}
		})
	}
	workers.Wait()
}

func (p *Population) seed(gateway string) [api.KeyBytes]byte {
	return sha256.Sum256([]byte("weir-bench\x00" + gateway + "\x00" + p.signing.Secret))
}

// gateways yields one sender of each.
func (p *Population) gateways() iter.Seq[*sender] {
	return func(yield func(*sender) bool) {
		for i := range p.senders {
			if g := &p.senders[i]; (i == 0 || g.group != p.senders[i-1].group || g.rank != p.senders[i-1].rank) && !yield(g) {
				return
			}
		}
	}
}

// Registrations lists the gateways as the cluster must know them.
func (p *Population) Registrations() (list []api.NewGateway) {
	for g := range p.gateways() {
		public := g.key.signer.PublicKey()
		list = append(list, api.NewGateway{Name: g.name(), PublicKey: public[:], Weight: *g.group.Weight})
	}
	return list
}

// NewLedger returns a ledger for the population's writes.
func (p *Population) NewLedger(violations *check.Violations) *check.Ledger {
	ledger := check.NewLedger(p.scenario.SenderCount(), p, violations)
	for i := range p.senders {
		if p.senders[i].group.Ordered {
			ledger.KeepsOrder(p.senders[i].index)
		}
	}
	return ledger
}

// Name implements check.Names.
func (p *Population) Name(sender uint32) string {
	g := &p.groups[slices.IndexFunc(p.groups, func(g group) bool { return sender < g.first+uint32(g.Senders()) })]
	place := int(sender - g.first)
	if *g.Outboxes == 1 {
		return fmt.Sprintf("%s-%d", g.Name, place+1)
	}
	return fmt.Sprintf("outbox %d of %s-%d", place%*g.Outboxes+1, g.Name, place / *g.Outboxes + 1)
}

// Key implements check.Names.
func (p *Population) Key(gateway string, id *api.ID) (key check.Key, ours bool) {
	hyphen := strings.LastIndexByte(gateway, '-')
	g := p.groupNames[gateway[:max(hyphen, 0)]]
	rank, err := strconv.Atoi(gateway[hyphen+1:])
	if g == nil || err != nil || rank < 1 || rank > *g.Count {
		return check.Key{}, false
	}
	outboxes := uint32(*g.Outboxes)
	first := g.first + uint32(rank-1)*outboxes
	outbox, seq := numbersIn(id, first)
	key = check.Key{Sender: first + outbox%outboxes, Seq: seq}
	return key, p.part.Of == 1 || p.ours[key.Sender]
}

// topic keeps apart the draws made for one write.
type topic uint64

const (
	drawGap topic = iota
	drawID
	drawPayload
	drawForged
	drawResend
	drawConflict
	drawReadBack
	drawMerchant
)

func (g *identity) bits(seq uint32, t topic) uint64 {
	return payload.Mix(g.salt + (uint64(seq)<<3|uint64(t)+1)*payload.Golden)
}

// draw is uniform in [0, 1).
func (g *identity) draw(seq uint32, t topic) float64 { return float64(g.bits(seq, t)>>11) / (1 << 53) }

// chosen picks a fraction of the writes.
func (g *identity) chosen(seq uint32, t topic, fraction float64) bool {
	return fraction > 0 && g.draw(seq, t) < fraction
}

func (g *identity) forged(seq uint32) bool { return g.chosen(seq, drawForged, g.group.BadSignatures) }
