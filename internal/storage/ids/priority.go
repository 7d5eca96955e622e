package ids

import "sync/atomic"

// priorities lets a write that holds up others read without a turn. At a million a second, dozens of
// new IDs a second look like resends, and a storm of real ones must not stop their senders.
// A gateway loses that right for a while if the write was a resend after all. Some share a place.
type priorities [64]atomic.Uint64

func (x *Index) hasPriority(gateway uint32) bool {
	return x.added.Load() >= topOf(x.priorities[:], gateway).Load()
}

func (x *Index) suspendPriority(gateway uint32) {
	topOf(x.priorities[:], gateway).Store(x.added.Load() + x.span/4 + 1)
}
