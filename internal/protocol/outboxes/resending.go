package outboxes

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	longestNotice = silentAfterPause
	maxNotices    = 1 << 18
)

// notice is an outbox's latest word on what it is sending again after a restore.
type notice struct {
	source uint32
	what   api.Resending
	madeUS int64
	heard  time.Time
	// lastsMS is how long it stands. By then the outbox has repeated it, or has gone away.
	lastsMS uint32
	unsent  bool
}

// Resends holds the notices, by gateway. They come only with check-ins, so a
// rush does not hold them up. The zero value is empty.
type Resends struct {
	notices         map[uint32][]notice
	count           int
	unsent          []uint32
	sentAt, sweptAt time.Time
}

// CheckIn takes an outbox's word, and returns the most that any other of its gateway is sending again.
func (r *Resends) CheckIn(now time.Time, gateway uint32, c *api.CheckIn) (others api.Resending) {
	if c.Resending != api.ResendingNothing || r.find(gateway, c.Source) != nil {
		r.take(gateway, notice{source: c.Source, what: c.Resending, madeUS: c.TimeUS, heard: now, lastsMS: c.ResendingMS, unsent: true})
	}
	for _, n := range r.notices[gateway] {
		if age := now.Sub(n.heard); n.source != c.Source && age < longestNotice && age.Milliseconds() < int64(n.lastsMS) {
			others = max(others, n.what)
		}
	}
	return others
}

func (r *Resends) find(gateway, source uint32) *notice {
	if i := slices.IndexFunc(r.notices[gateway], func(n notice) bool { return n.source == source }); i >= 0 {
		return &r.notices[gateway][i]
	}
	return nil
}

func (r *Resends) take(gateway uint32, next notice) {
	n := r.find(gateway, next.source)
	if n == nil {
		if len(r.notices[gateway]) == maxOutboxes || r.count == maxNotices {
			return
		} else if r.notices == nil {
			r.notices = map[uint32][]notice{}
		}
		r.notices[gateway], r.count = append(r.notices[gateway], notice{source: next.source}), r.count+1
		n = r.find(gateway, next.source)
	}
	if next.madeUS <= n.madeUS {
		return
	}
	if next.what == api.ResendingNothing && n.what == next.what && !n.heard.IsZero() { // or its end would be passed on for ever
		next.heard = n.heard
	}
	if next.unsent && !n.unsent {
		r.unsent = append(r.unsent, gateway)
	}
	next.unsent = next.unsent || n.unsent
	*n = next
}

// Outgoing returns the notices to send to every peer now, or nil.
func (r *Resends) Outgoing(now time.Time) *wire.Outboxes {
	if r.count == 0 || now.Sub(r.sentAt) < sendEvery && len(r.unsent) < maxSent {
		return nil
	}
	if r.sentAt = now; now.Sub(r.sweptAt) > longestNotice {
		r.sweep(now)
	}
	var all []*wire.Outboxes_Notice
	for ; len(r.unsent) > 0 && len(all) < maxSent; r.unsent = r.unsent[1:] {
		gateway := r.unsent[0]
		for i, n := range r.notices[gateway] {
			if r.notices[gateway][i].unsent = false; n.unsent {
				all = append(all, &wire.Outboxes_Notice{Gateway: gateway, Source: n.source, Resending: uint32(n.what), MadeUs: n.madeUS, LastsMs: n.lastsMS})
			}
		}
	}
	if all == nil {
		return nil
	}
	return &wire.Outboxes{Notices: all}
}

func (r *Resends) sweep(now time.Time) {
	r.sweptAt, r.count = now, 0
	for gateway, all := range r.notices {
		if all = slices.DeleteFunc(all, func(n notice) bool { return now.Sub(n.heard) >= longestNotice }); len(all) == 0 {
			delete(r.notices, gateway)
		} else {
			r.notices[gateway], r.count = all, r.count+len(all)
		}
	}
}

// OnPeerNotices takes what a peer has heard. The leader passes it on, since a check-in proves only that its validator reaches the leader.
func (r *Resends) OnPeerNotices(now time.Time, m *wire.Outboxes, leads bool) {
	for _, n := range m.Notices {
		r.take(n.Gateway, notice{source: n.Source, what: api.Resending(n.Resending), madeUS: n.MadeUs, heard: now, lastsMS: n.LastsMs, unsent: leads})
	}
}
