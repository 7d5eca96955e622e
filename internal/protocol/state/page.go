package state

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// pageGateways is the unit in which gateways are copied, saved and fetched, so
// that changing one of a million costs little. It is part of the format.
const pageGateways = 4096

const partBytes = 1 << 20

// Page is a run of gateways. It never changes once its entry has been applied.
// Its columns hold no pointers, so the collector need not visit each gateway.
type Page struct {
	Version uint64 // the index of that entry
	// limitsOnlySince, unless zero, is a version from which it differs only in limits.
	limitsOnlySince uint64

	first       uint32 // the number of its first gateway
	briefs      []Brief
	starts      []offsets // has one more than there are gateways
	names       string
	keys        []byte
	weights     []float64
	limits      []api.ID             // is nil until a gateway has one
	spellings   []api.StatedSpelling // and so are these three
	spelledAt   []int64
	bundles     []bool
	totalWeight float64
}

// offsets says where a gateway's name and keys begin in its page.
type offsets struct{ name, keys uint32 }

// newPage makes a page of so many gateways. It asks for each twice.
func newPage(number int, version uint64, count int, gateway func(at int) Gateway) *Page {
	p := &Page{
		Version: version, first: uint32(number*pageGateways + 1),
		briefs: make([]Brief, count), starts: make([]offsets, count+1), weights: make([]float64, count),
	}
	for at := range count {
		g := gateway(at)
		p.starts[at+1] = offsets{p.starts[at].name + uint32(len(g.Name)), p.starts[at].keys + uint32(len(g.keys))}
	}
	var names strings.Builder
	names.Grow(int(p.starts[count].name))
	p.keys = make([]byte, 0, p.starts[count].keys)
	for at := range count {
		g := gateway(at)
		names.WriteString(g.Name)
		p.keys = append(p.keys, g.keys...)
		p.briefs[at] = Brief{Weight: float32(g.Weight), Versions: uint16(g.Versions()), Retired: uint16(g.Retired)}
		p.weights[at], p.totalWeight = g.Weight, p.totalWeight+g.Weight
		if g.IDLimit != (api.ID{}) {
			if p.limits == nil {
				p.limits = make([]api.ID, count)
			}
			p.limits[at] = g.IDLimit
		}
		if g.Spelling != 0 {
			if p.spellings == nil {
				p.spellings, p.spelledAt = make([]api.StatedSpelling, count), make([]int64, count)
			}
			p.spellings[at], p.spelledAt[at] = g.Spelling, g.SpelledAt
		}
		if g.Bundles {
			if p.bundles == nil {
				p.bundles = make([]bool, count)
			}
			p.bundles[at] = true
		}
	}
	p.names = names.String()
	return p
}

// withOwnLimits returns a later version, which shares every column but that one.
func (p *Page) withOwnLimits(version uint64) *Page {
	next := *p
	next.Version, next.limitsOnlySince = version, cmp.Or(p.limitsOnlySince, p.Version)
	next.limits = make([]api.ID, p.count())
	copy(next.limits, p.limits)
	return &next
}

func (p *Page) count() int { return len(p.briefs) }

func (p *Page) name(at int) string { return p.names[p.starts[at].name:p.starts[at+1].name] }

func (p *Page) keysOf(at int) []byte { return p.keys[p.starts[at].keys:p.starts[at+1].keys] }

func (p *Page) limit(at int) (limit api.ID) {
	if p.limits != nil {
		limit = p.limits[at]
	}
	return limit
}

func (p *Page) spelling(at int) (spelling api.StatedSpelling) {
	if p.spellings != nil {
		spelling = p.spellings[at]
	}
	return spelling
}

func (p *Page) allowsBundles(at int) bool { return p.bundles != nil && p.bundles[at] }

func (p *Page) gateway(at int) Gateway {
	g := Gateway{
		Name: p.name(at), Number: p.first + uint32(at), Retired: uint32(p.briefs[at].Retired),
		Weight: p.weights[at], IDLimit: p.limit(at), Spelling: p.spelling(at), Bundles: p.allowsBundles(at), keys: p.keysOf(at),
	}
	if g.Spelling != 0 {
		g.SpelledAt = p.spelledAt[at]
	}
	return g
}

// Encode converts the page for sending or storing.
func (p *Page) Encode() *wire.GatewayPage { return p.encode(0, p.count()) }

// EncodePart is Encode for about partBytes of the gateways, from one on, counting from 1.
// With all the keys that they may have had, a whole page would be too large for a message.
func (p *Page) EncodePart(from uint32) *wire.GatewayPage {
	begin := min(int(from-1), p.count())
	end := begin
	for size := 0; end < p.count() && size < partBytes; end++ {
		size += len(p.name(end)) + len(p.keysOf(end))
	}
	part := p.encode(begin, end)
	part.PartFrom, part.More = from, end < p.count()
	return part
}

func (p *Page) encode(begin, end int) *wire.GatewayPage {
	encoded := &wire.GatewayPage{Version: p.Version, LimitsOnlySince: p.limitsOnlySince}
	for at := begin; at < end; at++ {
		g := p.gateway(at)
		stored := &wire.GatewayPage_Gateway{Name: g.Name, Weight: g.Weight, Keys: g.keys, Retired: g.Retired, Spelling: uint32(g.Spelling), SpelledUnixMilli: g.SpelledAt, Bundles: g.Bundles}
		if g.IDLimit != (api.ID{}) {
			stored.IdLimit = p.limits[at][:]
		}
		encoded.Gateways = append(encoded.Gateways, stored)
	}
	return encoded
}

// DecodePage is the inverse of Encode, for the page of a given number.
func DecodePage(number int, encoded *wire.GatewayPage) (*Page, error) {
	count := len(encoded.GetGateways())
	if count == 0 || count > pageGateways {
		return nil, fmt.Errorf("gateway page %d holds %d gateways", number, count)
	}
	page := newPage(number, encoded.Version, count, func(at int) Gateway {
		stored := encoded.Gateways[at]
		g := Gateway{Name: stored.Name, Retired: stored.Retired, Weight: stored.Weight, Spelling: api.StatedSpelling(stored.Spelling), SpelledAt: stored.SpelledUnixMilli, Bundles: stored.Bundles, keys: stored.Keys}
		copy(g.IDLimit[:], stored.IdLimit)
		return g
	})
	page.limitsOnlySince = encoded.LimitsOnlySince
	return page, nil
}
