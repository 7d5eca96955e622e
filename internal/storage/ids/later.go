package ids

import "github.com/weirlog/weir/internal/storage/record"

// LaterFrom returns the first position, from one on, at which key's gateway may have a timed ID
// above key's, or zero if it has none there. Among keys that were added before Open, it may
// miss an ID in the same cell as key's. It belongs to the loop.
func (x *Index) LaterFrom(key record.Key, from uint64) uint64 {
	k, v := sortKeyOf(key), x.view.Load()
	at, topped := cellOf(k), k.high < *topOf(x.tops.highest, k.gateway)
	for _, g := range v.groups {
		lowest := at + 1
		if x.tops.covers(g) {
			if lowest = at; !topped {
				continue
			}
		}
		if g.last >= from && (!g.loaded || g.watermarks.mayHold(k.gateway, lowest)) {
			return max(from, g.first)
		}
	}
	if !topped {
		return 0
	}
	return max(from, v.groups.end()+1)
}
