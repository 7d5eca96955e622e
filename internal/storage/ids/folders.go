package ids

import (
	"math"

	"github.com/weirlog/weir/api"
)

// folderTops is tops for the IDs of outboxes, by gateway and folder, some of which share a place. It
// covers the same positions. So an outbox's search need not read what others write under its name.
type folderTops []uint64

// folderBits are the last three bytes of an outbox's ID.
const folderBits = 1<<24 - 1

func (k sortKey) ofOutbox() bool {
	return byte(k.low>>32) == api.OutboxMark[0] && byte(k.low>>24) == api.OutboxMark[1]
}

func (f folderTops) of(k sortKey) *uint64 { return topOf(f, k.gateway+uint32(k.low&folderBits)) }

func (f folderTops) add(probes []probe) {
	for i := range probes {
		k := probes[i].sortKey
		if !k.ofOutbox() {
			continue
		}
		// A renewed ID counts as the one that it replaces. No search finds it, so the
		// trimmed ID that made it too old must go on showing that the folder may be an old copy.
		if k.high>>12&0xf == 4 && k.high>>cellShift < math.MaxUint32 {
			k.high |= 7 << 12
		}
		if k.high>>12&0xf == 7 {
			*f.of(k) = max(*f.of(k), k.high)
			k.low = 0 // which stands for any folder
			*f.of(k) = max(*f.of(k), k.high)
		}
	}
}

// ruleOut takes the key of an api.OutboxSearch, and reports that no later ID answers it.
func (f folderTops) ruleOut(k sortKey) bool { return *f.of(k) <= k.high }
