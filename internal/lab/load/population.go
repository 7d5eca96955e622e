// Package load plays a scenario's gateways against a cluster, open loop.
//
// Everything about a write follows from the seed, its gateway and its sequence
// number there: when it arrives, its ID, its payload, and whether it is later
// sent again. An outbox of any length is therefore two cursors. Only a file's
// lines go to whichever write is next to leave.
package load

import (
	"crypto/sha256"
	"math"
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

// Part is one of several machines' shares of the gateways.
type Part struct {
	Index int // from 0
	Of    int
}

// Whole is the Part that holds every gateway.
var Whole = Part{Of: 1}

// group is a scenario's group, and where its gateways lie among all.
type group struct {
	*scenario.Group
	index int
	first uint32
	turns atomic.Uint32 // writes that have left their outboxes
}

// identity is all that is fixed about a gateway.
type identity struct {
	group  *group
	index  uint32
	name   string
	signer api.Signer
	salt   uint64  // of all its draws
	weight float64 // its part of its group's rate
}

// Population is the gateways that one Part drives.
type Population struct {
	scenario   *scenario.Scenario
	part       Part
	scheme     api.Scheme
	groups     []group
	groupNames map[string]*group
	identities []identity // every part.Of-th of all the scenario's
}

// NewPopulation derives the gateways. Their keys come from the secret, so that
// nobody else can sign for them, and a later run registers the same keys.
func NewPopulation(s *scenario.Scenario, part Part, scheme api.Scheme, secret string) *Population {
	p := &Population{scenario: s, part: part, scheme: scheme, groups: make([]group, len(s.Gateways)), groupNames: map[string]*group{}}
	var index uint32
	for i := range p.groups {
		g := &p.groups[i]
		*g = group{Group: &s.Gateways[i], index: i, first: index}
		p.groupNames[g.Name] = g
		var total float64
		for rank := range *g.Count {
			total += math.Pow(float64(rank+1), -g.Zipf)
		}
		for rank := range *g.Count {
			if p.owns(index) {
				p.identities = append(p.identities, identity{
					group: g, index: index, name: g.Name + "-" + strconv.Itoa(rank+1),
					salt:   payload.Mix(payload.Mix(s.Seed) + uint64(index)),
					weight: math.Pow(float64(rank+1), -g.Zipf) / total,
				})
			}
			index++
		}
	}
	var workers sync.WaitGroup
	for share := range slices.Chunk(p.identities, len(p.identities)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for i := range share {
				share[i].signer = api.NewSigner(scheme, sha256.Sum256([]byte("weir-bench\x00"+share[i].name+"\x00"+secret)))
			}
		})
	}
	workers.Wait()
	return p
}

func (p *Population) owns(index uint32) bool { return int(index)%p.part.Of == p.part.Index }

// Registrations lists the gateways as the cluster must know them.
func (p *Population) Registrations() []api.NewGateway {
	list := make([]api.NewGateway, len(p.identities))
	for i := range list {
		key := p.identities[i].signer.PublicKey()
		list[i] = api.NewGateway{Name: p.identities[i].name, PublicKey: key[:]}
	}
	return list
}

// Name returns the name of one of the Part's gateways.
func (p *Population) Name(gateway uint32) string { return p.identities[int(gateway)/p.part.Of].name }

// Key finds the write that a record would be, if its gateway is one of the Part's.
func (p *Population) Key(gateway string, id *api.ID) (key check.Key, ours bool) {
	hyphen := strings.LastIndexByte(gateway, '-')
	g := p.groupNames[gateway[:max(hyphen, 0)]]
	rank, err := strconv.Atoi(gateway[hyphen+1:])
	if g == nil || err != nil || rank < 1 || rank > *g.Count {
		return check.Key{}, false
	}
	key = check.Key{Gateway: g.first + uint32(rank-1), Seq: seqOf(id)}
	return key, p.owns(key.Gateway)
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

func (g *identity) forged(seq uint32) bool { return g.draw(seq, drawForged) < g.group.BadSignatures }
