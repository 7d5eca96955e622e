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
	from   uint64
	madeUS int64
	// heard is by Turns.served, as is paidAt. That is when it last said api.ResendingPayments, or ceased to.
	heard, paidAt time.Duration
	// lastsMS is how long it stands. By then the outbox has repeated it, or has gone away.
	lastsMS uint32
	unsent  bool
}

// Turns says what each outbox may send since a restore. Notices come only with check-ins,
// so a rush does not hold them up, and the leader passes them on. The zero value is empty.
type Turns struct {
	// Mixed means that a validator of release 0.6.0 may be running, whose outboxes count the time themselves.
	Mixed bool
	// served is for how long this process has taken writes in the epoch. Nothing can be sent again at any other time.
	served, sweptAt time.Duration
	// missed is how much longer the log has, as a peer says. joinedAt is served at the end of the last such gap.
	missed, joinedAt time.Duration
	// grownAt is served at the last growth. Outboxes that old snapshots have answered take turns from then.
	grownAt time.Duration
	notices map[uint32][]notice
	count   int
	unsent  []uint32
	sentAt  time.Time
}

// Serve counts some time in which the log has taken writes.
func (r *Turns) Serve(d time.Duration) { r.served += d }

// Grow notes that a lossless epoch has begun.
func (r *Turns) Grow() { r.grownAt = r.served }

// CheckIn takes an outbox's word, and gives it its turn.
func (r *Turns) CheckIn(gateway uint32, c *api.CheckIn, length time.Duration, result *api.CheckInResult) {
	if c.Resending != api.ResendingNothing || r.find(gateway, c.Source) != nil {
		r.take(gateway, notice{source: c.Source, what: c.Resending, from: c.ResendingFrom, madeUS: c.TimeUS, lastsMS: c.ResendingMS, unsent: true})
	}
	paidAt := r.joinedAt // since it may have missed a notice until then
	if r.grownAt != 0 {
		paidAt = max(paidAt, r.grownAt+length)
	}
	joining := r.served-r.joinedAt < length/4 // in which every notice is repeated
	if result.ResendBelow = api.ResendAll; joining || r.served+r.missed < length || r.grownAt != 0 && r.served-r.grownAt < length {
		result.ResendBelow = 1
	}
	for _, n := range r.notices[gateway] {
		if n.source == c.Source {
			continue
		}
		if age := r.served - n.heard; age < longestNotice && age.Milliseconds() < int64(n.lastsMS) {
			if result.OthersResending = max(result.OthersResending, n.what); n.what == api.ResendingPayments {
				result.ResendBelow = min(result.ResendBelow-1, n.from) + 1
			}
		}
		paidAt = max(paidAt, n.paidAt)
	}
	turnAt := api.TurnAt
	if r.Mixed {
		turnAt, result.ResendBelow = api.CautiousTurnAt, 0
	}
	result.Turn, result.TurnMS = turnAt(r.served+r.missed, paidAt+r.missed, length, result.OthersResending), uint32(length.Milliseconds())
	if joining {
		result.Turn = api.TurnAnswered
	}
}

func (r *Turns) find(gateway, source uint32) *notice {
	if i := slices.IndexFunc(r.notices[gateway], func(n notice) bool { return n.source == source }); i >= 0 {
		return &r.notices[gateway][i]
	}
	return nil
}

func (r *Turns) take(gateway uint32, next notice) {
	n := r.find(gateway, next.source)
	if n == nil {
		if len(r.notices[gateway]) == maxOutboxes || r.count == maxNotices {
			return
		} else if r.notices == nil {
			r.notices = map[uint32][]notice{}
		}
		r.notices[gateway], r.count = append(r.notices[gateway], notice{source: next.source, heard: r.served}), r.count+1
		n = r.find(gateway, next.source)
	}
	if next.madeUS <= n.madeUS {
		return
	}
	if next.heard, next.paidAt = r.served, n.paidAt; max(next.what, n.what) == api.ResendingPayments {
		next.paidAt = r.served
	} else if max(next.what, n.what) == api.ResendingNothing { // or its end would be passed on for ever
		next.heard = n.heard
	}
	if next.unsent && !n.unsent {
		r.unsent = append(r.unsent, gateway)
	}
	next.unsent = next.unsent || n.unsent
	*n = next
}

// Outgoing returns the notices to send to every peer now, or nil.
func (r *Turns) Outgoing(now time.Time) *wire.Outboxes {
	if r.count == 0 || now.Sub(r.sentAt) < sendEvery && len(r.unsent) < maxSent {
		return nil
	}
	if r.sentAt = now; r.served-r.sweptAt > longestNotice {
		r.sweep()
	}
	var all []*wire.Outboxes_Notice
	for ; len(r.unsent) > 0 && len(all) < maxSent; r.unsent = r.unsent[1:] {
		gateway := r.unsent[0]
		for i, n := range r.notices[gateway] {
			if r.notices[gateway][i].unsent = false; n.unsent {
				all = append(all, &wire.Outboxes_Notice{Gateway: gateway, Source: n.source, Resending: uint32(n.what), From: n.from, MadeUs: n.madeUS, LastsMs: n.lastsMS})
			}
		}
	}
	if all == nil {
		return nil
	}
	return &wire.Outboxes{Notices: all}
}

func (r *Turns) sweep() {
	r.sweptAt, r.count = r.served, 0
	for gateway, all := range r.notices {
		if all = slices.DeleteFunc(all, func(n notice) bool { return r.served-n.heard >= longestNotice }); len(all) == 0 {
			delete(r.notices, gateway)
		} else {
			r.notices[gateway], r.count = all, r.count+len(all)
		}
	}
}

// OnPeerNotices takes what a peer has heard. The leader passes it on, since a check-in proves only that its validator reaches the leader.
func (r *Turns) OnPeerNotices(m *wire.Outboxes, leads bool) {
	for _, n := range m.Notices {
		r.take(n.Gateway, notice{source: n.Source, what: api.Resending(n.Resending), from: n.From, madeUS: n.MadeUs, lastsMS: n.LastsMs, unsent: leads})
	}
}
