package state

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// A deadline lets clocks decide only when a gateway's floors may rise. The floors, which are in the log, decide what
// is expired: no payment follows a floor that covers it, and no floor falls until an epoch may have lost writes.

// MaxDeadlines bounds the gateways that have a deadline or floors, so that a checkpoint fits in a message.
const MaxDeadlines = 50_000

type deadlinePage [256]atomic.Pointer[wire.GatewayDeadline]

// Deadlines is the gateways' deadlines and floors. Any goroutine may read it. Floors rise many times a
// second, so they are apart from the gateways' pages, and each gateway's entry is replaced in place.
// An epoch that clears the floors gets a new Deadlines. It is nil until a gateway has had a deadline, or a start is set.
type Deadlines struct {
	pages []*deadlinePage
	count int
	start *wire.DeadlineStart
	// awaitsStart is set if a restore may have undone payments, and no time has been set that tells those apart.
	awaitsStart bool
	// Epoch is the one that the floors hold in. They are known to hold only in a log that has been applied through Since.
	Epoch, Since uint64
}

// Deadlines may be called by any goroutine.
func (s *State) Deadlines() *Deadlines { return s.deadlines.Load() }

// Any reports whether some gateway has had a deadline.
func (d *Deadlines) Any() bool { return d != nil && d.count > 0 }

// Of returns a gateway's entry, which never changes, or nil.
func (d *Deadlines) Of(gateway uint32) *wire.GatewayDeadline {
	if number := int(gateway) / len(deadlinePage{}); d != nil && number < len(d.pages) && d.pages[number] != nil {
		return d.slot(gateway).Load()
	}
	return nil
}

func (d *Deadlines) slot(gateway uint32) *atomic.Pointer[wire.GatewayDeadline] {
	return &d.pages[int(gateway)/len(deadlinePage{})][int(gateway)%len(deadlinePage{})]
}

// Standing is how an ID stands to its gateway's deadline.
type Standing uint8

// The standings.
const (
	// InTime is also that of an ID with no time, and of a gateway with no deadline.
	InTime Standing = iota
	// Exempt is overdue, but may be a payment that a restore has undone or that old snapshots have answered, and so may still commit.
	Exempt
	Overdue
	// Floored can never be that of a new payment, whatever the clocks show.
	Floored
)

// Late reports whether a payment must not be ordered.
func (s Standing) Late() bool { return s >= Overdue }

// Standing judges an ID at a time of day.
func (d *Deadlines) Standing(key record.Key, timeOfDay time.Time) Standing {
	g := d.Of(key.Gateway)
	if g == nil {
		return InTime
	}
	created, dated := api.IDTime(key.ID)
	switch at := created.UnixMilli(); {
	case !dated:
		return InTime
	case Floors(g.Floors).Cover(at):
		return Floored
	case g.Millis == 0 || at >= timeOfDay.UnixMilli()-int64(g.Millis):
		return InTime
	case d.awaitsStart || d.start != nil && at <= d.start.AfterUnixMilli || Floors(g.Exempt).Cover(at):
		return Exempt
	}
	return Overdue
}

// Public is a gateway's deadline as the API shows it.
func (d *Deadlines) Public(gateway uint32, timeOfDay time.Time) api.Deadline {
	millis := d.Of(gateway).GetMillis()
	if millis == 0 {
		return api.Deadline{}
	}
	return api.Deadline{MS: millis, OverdueBefore: api.TimeOf(timeOfDay.UnixMilli() - int64(millis))}
}

// DeadlineStartDue returns the start that a leader must propose, or nil. It also corrects one
// that fast clocks have set, but not by a clock that is behind the log as it was then.
func (s *State) DeadlineStartDue(timeOfDay time.Time) *wire.DeadlineStart {
	d, now := s.Deadlines(), timeOfDay.UnixMilli()
	switch {
	case s.Level() < record.Level6 || s.Cluster().GetKeysSuspended():
		return nil
	case d == nil && s.MayHaveLost(), d != nil && d.awaitsStart: // a first deadline may come much later
		return &wire.DeadlineStart{AfterUnixMilli: max(now, s.date.Load()), LeastUnixMilli: s.date.Load()}
	case d != nil && d.start != nil && now+floorGap < d.start.AfterUnixMilli && now >= d.start.LeastUnixMilli:
		return &wire.DeadlineStart{AfterUnixMilli: now, LeastUnixMilli: d.start.LeastUnixMilli}
	}
	return nil
}

func (s *State) raiseFloors(raise *wire.RaiseFloors) {
	d := s.Deadlines()
	if d == nil && raise.Start != nil {
		d = s.newDeadlines(nil)
	}
	if d == nil || raise.Epoch != d.Epoch {
		return
	}
	for gateway, span := range unpackFloors(raise.Spans) {
		if g := d.Of(gateway); g != nil {
			d.slot(g.Gateway).Store(&wire.GatewayDeadline{Gateway: g.Gateway, Millis: g.Millis, Floors: Floors(g.Floors).With(span), Exempt: g.Exempt})
		}
	}
	for _, more := range raise.Exemptions {
		if g := d.Of(more.Gateway); g != nil {
			d.slot(g.Gateway).Store(&wire.GatewayDeadline{Gateway: g.Gateway, Millis: g.Millis, Floors: g.Floors, Exempt: Floors(g.Exempt).With(more.Exempt)})
		}
	}
	if raise.Start != nil {
		started := *d
		started.start, started.awaitsStart = raise.Start, false
		s.deadlines.Store(&started)
	}
}

func (s *State) setDeadline(set *api.SetDeadline) (api.CommandResult, error) {
	d, registry := *cmp.Or(s.Deadlines(), s.newDeadlines(nil)), s.Gateways.View()
	added := map[uint32]bool{}
	for _, name := range set.Names {
		if number := registry.Number(name); number == 0 {
			return reject("no gateway is named %q", name)
		} else if set.MS != 0 && d.Of(number) == nil {
			added[number] = true
		}
	}
	if d.count+len(added) > MaxDeadlines {
		return reject("%d gateways have had a deadline, and the limit is %d", d.count, MaxDeadlines)
	}
	d.pages = slices.Clone(d.pages)
	for _, name := range set.Names {
		if number := registry.Number(name); added[number] || d.Of(number) != nil {
			d.put(&wire.GatewayDeadline{Gateway: number, Millis: set.MS, Floors: d.Of(number).GetFloors(), Exempt: d.Of(number).GetExempt()})
		}
	}
	if d.count > 0 {
		s.deadlines.Store(&d)
	}
	who := "gateway " + set.Names[0] + " has"
	if len(set.Names) > 1 {
		who = fmt.Sprintf("%d gateways have", len(set.Names))
	}
	if set.MS == 0 {
		return done("%s no deadline", who)
	}
	return done("%s a deadline of %v", who, time.Duration(set.MS)*time.Millisecond)
}

// put may add a page, and so is for a Deadlines that has yet to be published.
func (d *Deadlines) put(g *wire.GatewayDeadline) {
	number := int(g.Gateway) / len(deadlinePage{})
	if d.pages = append(d.pages, make([]*deadlinePage, max(number+1-len(d.pages), 0))...); d.pages[number] == nil {
		d.pages[number] = new(deadlinePage)
	}
	if d.slot(g.Gateway).Swap(g) == nil {
		d.count++
	}
}

func (s *State) newDeadlines(start *wire.DeadlineStart) *Deadlines {
	return &Deadlines{start: start, awaitsStart: s.MayHaveLost() && start == nil, Epoch: s.Cluster().Epoch, Since: s.index}
}

// MayHaveLost reports whether one of the log's epochs may have undone writes.
func (s *State) MayHaveLost() bool {
	return slices.ContainsFunc(s.Cluster().GetRecoveries(), func(r *wire.Recovery) bool { return !r.Lossless })
}

// restoreDeadlines follows a change of the whole state, or of its epoch.
func (s *State) restoreDeadlines(stored *wire.Deadlines) {
	var d *Deadlines
	if stored != nil {
		d = s.newDeadlines(stored.Start)
		for _, g := range stored.Gateways {
			d.put(g)
		}
	}
	s.deadlines.Store(d)
}

func (d *Deadlines) encode() *wire.Deadlines {
	if d == nil {
		return nil
	}
	stored := &wire.Deadlines{Start: d.start, Gateways: make([]*wire.GatewayDeadline, 0, d.count)}
	for _, page := range d.pages {
		for i := 0; page != nil && i < len(page); i++ {
			if g := page[i].Load(); g != nil {
				stored.Gateways = append(stored.Gateways, g)
			}
		}
	}
	return stored
}

// withoutFloors is what an epoch that may have lost writes keeps: the settings alone.
func withoutFloors(stored *wire.Deadlines) (kept *wire.Deadlines) {
	for _, g := range stored.GetGateways() {
		if g.Millis != 0 {
			kept = cmp.Or(kept, &wire.Deadlines{})
			kept.Gateways = append(kept.Gateways, &wire.GatewayDeadline{Gateway: g.Gateway, Millis: g.Millis})
		}
	}
	return kept
}

func validateDeadline(set *api.SetDeadline) error {
	if len(set.Names) == 0 || len(set.Names) > api.MaxDeadlineNames {
		return malformed("set_deadline.names", "must be 1 to %d gateways", api.MaxDeadlineNames)
	}
	if length := time.Duration(set.MS) * time.Millisecond; length != 0 && (length < api.ShortestDeadline || length > api.LongestDeadline) {
		return malformed("set_deadline.ms", "must be 0 for none, or from %d to %d", api.ShortestDeadline.Milliseconds(), api.LongestDeadline.Milliseconds())
	}
	return nil
}
