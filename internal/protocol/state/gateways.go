package state

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// pageGateways is the unit in which gateways are copied, saved and fetched, so
// that changing one of a million costs little. It is part of the format.
const pageGateways = 4096

const partBytes = 1 << 20

// Gateway is a registered gateway. A change makes a new value.
type Gateway struct {
	Name    string
	Number  uint32
	Retired uint32 // key versions up to this one sign no new writes
	Weight  float64
	// IDLimit, unless empty, is the highest UUIDv7 that may have been answered too_old.
	IDLimit string
	keys    []byte
}

// Versions is how many keys the gateway has had.
func (g *Gateway) Versions() uint32 { return uint32(len(g.keys) / api.KeyBytes) }

// Key returns the key of a version, or nil.
func (g *Gateway) Key(version uint32) *[api.KeyBytes]byte {
	if version == 0 || version > g.Versions() {
		return nil
	}
	return (*[api.KeyBytes]byte)(g.keys[(version-1)*api.KeyBytes:])
}

// Public is the gateway as the API shows it.
func (g *Gateway) Public() api.Gateway {
	keys := slices.Collect(slices.Chunk(g.keys, api.KeyBytes))
	return api.Gateway{Name: g.Name, Weight: g.Weight, Keys: keys, Retired: g.Retired}
}

// Page is a run of gateways. It never changes once its entry has been applied.
type Page struct {
	Version uint64 // the index of that entry
	// limitsOnlySince, unless zero, is a version from which it differs only in IDLimits.
	limitsOnlySince uint64
	gateways        []Gateway
}

// Encode converts the page for sending or storing.
func (p *Page) Encode() *wire.GatewayPage { return p.encode(p.gateways) }

// EncodePart is Encode for about partBytes of the gateways, from one on, counting from 1.
// With all the keys that they may have had, a whole page would be too large for a message.
func (p *Page) EncodePart(from uint32) *wire.GatewayPage {
	rest := p.gateways[min(int(from-1), len(p.gateways)):]
	count := 0
	for size := 0; count < len(rest) && size < partBytes; count++ {
		size += len(rest[count].Name) + len(rest[count].keys)
	}
	part := p.encode(rest[:count])
	part.PartFrom, part.More = from, count < len(rest)
	return part
}

func (p *Page) encode(gateways []Gateway) *wire.GatewayPage {
	encoded := &wire.GatewayPage{Version: p.Version, LimitsOnlySince: p.limitsOnlySince}
	for _, g := range gateways {
		encoded.Gateways = append(encoded.Gateways, &wire.GatewayPage_Gateway{
			Name: g.Name, Weight: g.Weight, Keys: g.keys, Retired: g.Retired, IdLimit: []byte(g.IDLimit),
		})
	}
	return encoded
}

// DecodePage is the inverse of Encode, for the page of a given number.
func DecodePage(number int, encoded *wire.GatewayPage) (*Page, error) {
	if count := len(encoded.GetGateways()); count == 0 || count > pageGateways {
		return nil, fmt.Errorf("gateway page %d holds %d gateways", number, count)
	}
	page := &Page{Version: encoded.Version, limitsOnlySince: encoded.LimitsOnlySince, gateways: make([]Gateway, len(encoded.Gateways))}
	for i, g := range encoded.Gateways {
		page.gateways[i] = Gateway{
			Name: g.Name, Number: uint32(number*pageGateways + i + 1),
			Retired: g.Retired, Weight: g.Weight, IDLimit: string(g.IdLimit), keys: g.Keys,
		}
	}
	return page, nil
}

// Gateways is the registry. Gateways are numbered from 1 and never removed,
// since records name them for ever.
type Gateways struct {
	mu      sync.RWMutex // the loop holds it to write, and needs none to read
	pages   []*Page
	numbers map[string]uint32
}

// ByName returns a gateway, or nil. Any goroutine may call it.
func (t *Gateways) ByName(name string) *Gateway {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.OnLoop(t.numbers[name])
}

// ByNumber returns a gateway, or nil. Any goroutine may call it.
func (t *Gateways) ByNumber(number uint32) *Gateway {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.OnLoop(number)
}

// Prefetch brings some records' gateways into the processor's cache. A loop that
// only reads them waits for many at once. Any goroutine may call it.
func (t *Gateways) Prefetch(heads []record.Head) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var fetched byte
	for i := range heads {
		if g := t.OnLoop(heads[i].Gateway); g != nil && g.Name != "" {
			fetched += g.Name[0]
		}
	}
	runtime.KeepAlive(fetched)
}

// OnLoop is ByNumber without the lock, for the validator's loop.
func (t *Gateways) OnLoop(number uint32) *Gateway {
	page, at := int((number-1)/pageGateways), int((number-1)%pageGateways)
	if page >= len(t.pages) || at >= len(t.pages[page].gateways) {
		return nil
	}
	return &t.pages[page].gateways[at]
}

// Count is how many are registered. Only the loop may call it.
func (t *Gateways) Count() int { return len(t.numbers) }

// Page returns a page, or nil. Only the loop may call it.
func (t *Gateways) Page(number uint64) *Page {
	if number >= uint64(len(t.pages)) {
		return nil
	}
	return t.pages[number]
}

func (t *Gateways) snapshot() []*Page { return slices.Clone(t.pages) }

func (t *Gateways) restore(pages []*Page) {
	numbers := make(map[string]uint32, len(pages)*pageGateways/2)
	for _, page := range pages {
		for _, g := range page.gateways {
			numbers[g.Name] = g.Number
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pages, t.numbers = slices.Clone(pages), numbers
}

// put stores new or changed gateways on behalf of the entry at index. New ones
// come in the order of their numbers.
func (t *Gateways) put(index uint64, gateways ...Gateway) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, g := range gateways {
		number, at := int((g.Number-1)/pageGateways), int((g.Number-1)%pageGateways)
		if number == len(t.pages) {
			t.pages = append(t.pages, &Page{})
		}
		if old := t.pages[number]; old.Version != index {
			t.pages[number] = &Page{Version: index, gateways: slices.Clone(old.gateways)}
		}
		if page := t.pages[number]; at < len(page.gateways) {
			page.gateways[at] = g
		} else {
			page.gateways = append(page.gateways, g)
			t.numbers[g.Name] = g.Number
		}
	}
}
