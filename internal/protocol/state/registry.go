package state

import (
	"cmp"
	"runtime"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// Registry is the gateways at one moment. It never changes, so any goroutine may read it.
// Gateways are numbered from 1 and never removed, since records name them for ever.
type Registry struct {
	pages       []*Page
	count       uint32
	totalWeight float64
	names       nameIndex
	version     uint64
}

// Version is the last entry that has changed a gateway.
func (r *Registry) Version() uint64 { return r.version }

// Count is how many are registered.
func (r *Registry) Count() int { return int(r.count) }

// TotalWeight is the sum of their weights.
func (r *Registry) TotalWeight() float64 { return r.totalWeight }

// find returns nil for an unknown number.
func (r *Registry) find(number uint32) (page *Page, at int) {
	if number--; number >= r.count {
		return nil, 0
	}
	return r.pages[number/pageGateways], int(number % pageGateways)
}

// Brief returns a gateway's Brief.
func (r *Registry) Brief(number uint32) (brief Brief) {
	if page, at := r.find(number); page != nil {
		brief = page.briefs[at]
	}
	return brief
}

// Name returns a gateway's name, or "".
func (r *Registry) Name(number uint32) (name string) {
	if page, at := r.find(number); page != nil {
		name = page.name(at)
	}
	return name
}

// Key returns one of a gateway's keys, or nil.
func (r *Registry) Key(number, version uint32) (key *[api.KeyBytes]byte) {
	if page, at := r.find(number); page != nil {
		key = keyAmong(page.keysOf(at), version)
	}
	return key
}

// IDLimit returns a gateway's IDLimit.
func (r *Registry) IDLimit(number uint32) (limit api.ID) {
	if page, at := r.find(number); page != nil {
		limit = page.limit(at)
	}
	return limit
}

// Spelling returns a gateway's Spelling.
func (r *Registry) Spelling(number uint32) (spelling api.StatedSpelling) {
	if page, at := r.find(number); page != nil {
		spelling = page.spelling(at)
	}
	return spelling
}

// MayHaveRespelled reports whether a gateway's spelling may have been declared after a Version.
func (r *Registry) MayHaveRespelled(number uint32, version uint64) bool {
	page, at := r.find(number)
	return page != nil && page.spelling(at) != 0 && cmp.Or(page.limitsOnlySince, page.Version) > version
}

// AllowsBundles reports whether a gateway may sign them.
func (r *Registry) AllowsBundles(number uint32) bool {
	page, at := r.find(number)
	return page != nil && page.allowsBundles(at)
}

// Number returns the number of a name, or zero.
func (r *Registry) Number(name string) uint32 {
	hash := hashName(name)
	number, probe := r.names.next(hash, 0)
	for number != 0 && r.Name(number) != name {
		number, probe = r.names.next(hash, probe)
	}
	return number
}

// Numbers is Number for many names. Each step is a loop of its own, so that its cache misses overlap.
func (r *Registry) Numbers(names []string, numbers []uint32) {
	var hashes [64]uint64
	var found [len(hashes)]string
	for len(names) > 0 {
		some := names[:min(len(names), len(hashes))]
		for i, name := range some {
			hashes[i] = hashName(name)
		}
		for i := range some {
			r.names.touch(hashes[i])
		}
		for i := range some {
			numbers[i], _ = r.names.next(hashes[i], 0)
		}
		for i := range some {
			found[i] = r.touchName(numbers[i])
		}
		for i, name := range some {
			if numbers[i] != 0 && found[i] != name {
				numbers[i] = r.Number(name)
			}
		}
		names, numbers = names[len(some):], numbers[len(some):]
	}
}

// PrefetchNames brings the names of some records' gateways into the processor's cache.
func (r *Registry) PrefetchNames(heads []record.Head) {
	for i := range heads {
		r.touchName(heads[i].Gateway)
	}
}

func (r *Registry) touchName(number uint32) string {
	name := r.Name(number)
	if name != "" {
		runtime.KeepAlive(name[0])
	}
	return name
}
