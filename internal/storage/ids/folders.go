package ids

import "github.com/weirlog/weir/api"

// folderTops is tops for the IDs of outboxes, by gateway and folder, some of which share a place. It
// covers the same positions. So an outbox's search need not read what others write under its name.
type folderTops []uint64

// folderBits are the last three bytes of an outbox's ID.
const folderBits = 1<<24 - 1

func (k sortKey) ofOutbox() bool {
	return byte(k.low>>32) == api.OutboxMark[0] && byte(k.low>>24) == api.OutboxMark[1]
}

// renewed reports that an outbox has given this ID in place of one that was too old.
func (k sortKey) renewed() bool {
	return k.ofOutbox() && api.BeforeRenewal(k.id()) != k.id()
}

func (k sortKey) id() api.ID { return limit{k.high, k.low}.id() }

func (f folderTops) of(k sortKey) *uint64 { return topOf(f, k.gateway+uint32(k.low&folderBits)) }

func (f folderTops) add(probes []probe) {
	for i := range probes {
		k := probes[i].sortKey
		if !k.ofOutbox() {
			continue
		}
		if k.renewed() { // it counts as the one that it replaces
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
