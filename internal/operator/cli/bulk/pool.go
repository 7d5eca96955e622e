package bulk

import (
	"cmp"
	"slices"

	"github.com/weirlog/weir/api"
)

// pool finds a note's lines by their payloads, and hands out each one's ID once.
type pool struct {
	*note
	// byHash is the lines' numbers, in the order of their hashes and then their own.
	byHash []uint32
	// taken counts, at the first of each run of equal hashes, those handed out.
	taken []uint32
	left  int
}

func newPool(n *note) *pool {
	p := &pool{note: n, byHash: make([]uint32, len(n.sent)), taken: make([]uint32, len(n.sent)), left: len(n.sent)}
	for i := range p.byHash {
		p.byHash[i] = uint32(i)
	}
	slices.SortFunc(p.byHash, func(a, b uint32) int { return cmp.Or(cmp.Compare(n.sent[a], n.sent[b]), cmp.Compare(a, b)) })
	return p
}

func (p *pool) find(h lineHash) (first int, found bool) {
	return slices.BinarySearchFunc(p.byHash, h, func(line uint32, h lineHash) int { return cmp.Compare(p.sent[line], h) })
}

func (p *pool) take(h lineHash) (id api.ID, ok bool) {
	first, found := p.find(h)
	if !found {
		return id, false
	}
	at := first + int(p.taken[first])
	if at == len(p.byHash) || p.sent[p.byHash[at]] != h {
		return id, false
	}
	p.taken[first]++
	p.left--
	return nthID(p.First, uint64(p.byHash[at])), true
}
