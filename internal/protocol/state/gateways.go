package state

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/weirlog/weir/internal/network/wire"
)

// Gateways holds the current Registry. Only one goroutine changes it, and that never waits for those that read.
type Gateways struct{ current atomic.Pointer[Registry] }

var noGateways Registry

// View returns the same pointer until a gateway changes.
func (t *Gateways) View() *Registry { return cmp.Or(t.current.Load(), &noGateways) }

// ByName returns a gateway, or nil. It allocates, so what runs for each write uses View.
func (t *Gateways) ByName(name string) *Gateway {
	r := t.View()
	return r.gateway(r.Number(name))
}

// ByNumber is like ByName.
func (t *Gateways) ByNumber(number uint32) *Gateway { return t.View().gateway(number) }

func (r *Registry) gateway(number uint32) *Gateway {
	if page, at := r.find(number); page != nil {
		return new(page.gateway(at))
	}
	return nil
}

// Count is how many are registered.
func (t *Gateways) Count() int { return t.View().Count() }

// Page returns a page, or nil.
func (t *Gateways) Page(number uint64) *Page {
	if pages := t.View().pages; number < uint64(len(pages)) {
		return pages[number]
	}
	return nil
}

func (t *Gateways) snapshot() []*Page { return slices.Clone(t.View().pages) }

func (t *Gateways) restore(pages []*Page) { t.publish(&noGateways, slices.Clone(pages)) }

// publish makes pages current that have all the names of an earlier registry, and maybe more.
func (t *Gateways) publish(earlier *Registry, pages []*Page) {
	r := &Registry{pages: pages, names: earlier.names}
	for _, page := range pages {
		r.count, r.totalWeight = r.count+uint32(page.count()), r.totalWeight+page.totalWeight
		r.version = max(r.version, page.Version)
	}
	for number := earlier.count + 1; number <= r.count; number++ {
		r.names.add(r.Name(number), number)
	}
	t.current.Store(r)
}

// put stores new or changed gateways, whose numbers are consecutive, on behalf of the entry at index.
func (t *Gateways) put(index uint64, gateways ...Gateway) {
	if len(gateways) == 0 {
		return
	}
	pages := t.snapshot()
	for len(gateways) > 0 {
		number, from := int((gateways[0].Number-1)/pageGateways), int((gateways[0].Number-1)%pageGateways)
		if number == len(pages) {
			pages = append(pages, &Page{})
		}
		old, changed := pages[number], gateways[:min(len(gateways), pageGateways-from)]
		pages[number] = newPage(number, index, max(old.count(), from+len(changed)), func(at int) Gateway {
			if at >= from && at < from+len(changed) {
				return changed[at-from]
			}
			return old.gateway(at)
		})
		gateways = gateways[len(changed):]
	}
	t.publish(t.View(), pages)
}

// raiseIDLimits takes the limits that a leader is about to answer too_old by. A page that was
// fetched may have higher ones already, and must get a new version all the same.
func (t *Gateways) raiseIDLimits(index uint64, limits []*wire.IDLimit) {
	r, pages := t.View(), t.snapshot()
	for _, raised := range limits {
		old, at := r.find(raised.Gateway)
		if old == nil {
			continue
		}
		number := (raised.Gateway - 1) / pageGateways
		if pages[number] == old {
			pages[number] = old.withOwnLimits(index)
		}
		if limit := pages[number].limits[at][:]; bytes.Compare(raised.Limit, limit) > 0 {
			copy(limit, raised.Limit)
		}
	}
	t.publish(r, pages)
}
