package ingress

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A Forward goes at once when it is this large, or when nothing is in flight.
	// Otherwise it gathers for a small part of the commit delay, which keeps the
	// leader's message rate down.
	fullForward          = 256 << 10
	forwardCost          = 100 * time.Microsecond
	minLinger, maxLinger = 250 * time.Microsecond, 2500 * time.Microsecond

	// A Forward of defaultPackBytes is worth an entry of its own. The ingress packs it,
	// which spreads that work over the validators, and spares the leader's link.
	defaultPackBytes = 64 << 10
	maxPacking       = 16

	busyReport = 10 * time.Millisecond
	idleReport = 50 * time.Millisecond
)

// forward is the accepted writes that go to the leader in one message, until all are settled.
type forward struct {
	slots     []slot
	unsettled int
	expired   int    // so many slots need no timeout
	first     uint64 // the number of the first write, once it is sent

	rows            []byte // nil once it is sent
	chains          []*wire.Chain
	gatewaysVersion uint64    // see wire.Forward
	maybeKnown      bool      // see maybeknown.go
	since           time.Time // when it was opened, closed or sent
	openedAt        time.Time

	// While packing is set, a worker has rows and packed.
	packing atomic.Bool
	packed  []byte
	search  *search // see resends.go
}

// spares is the buffers of Forwards that are done with. A sync.Pool would lose them at each collection, and to other cores.
type spares struct {
	rows  [][]byte
	slots [][]slot
}

const maxSpareRows, maxSpareSlots = 2 * maxPacking, 256

func takeSpare[T any](spare *[][]T) (buffer []T) {
	if last := len(*spare) - 1; last >= 0 {
		buffer, *spare = (*spare)[last], (*spare)[:last]
	}
	return buffer
}

func keepSpare[T any](spare *[][]T, buffer []T, most int) {
	if len(*spare) < most {
		*spare = append(*spare, buffer[:0])
	}
}

func (s *session) close(open **forward) {
	if *open != nil {
		*open, s.closed, s.due = nil, append(s.closed, *open), true
	}
}

// growsUntil lets the open Forward gather for longer if it is on its way to being packed. That
// costs its writes little, since they then need not wait while the leader gathers an entry.
func (in *Ingress) growsUntil(now time.Time) (until time.Time) {
	s := in.session
	if f := s.open; f != nil && s.inFlight() && len(f.rows) < 2*in.PackBytes {
		age, longest := max(now.Sub(f.since), s.linger()), s.linger()+flow.GatherEntry(s.commitDelay())
		if age < longest && in.packs(int(time.Duration(len(f.rows))*longest/age)) {
			return f.since.Add(longest)
		}
	}
	return time.Time{}
}

func (s *session) inFlight() bool { return len(s.closed)+len(s.sent) > 0 }

func (s *session) commitDelay() time.Duration {
	return time.Duration(s.grant.CommitDelayMicros) * time.Microsecond
}

func (s *session) linger() time.Duration {
	return min(max(flow.Gather(forwardCost, s.commitDelay()), minLinger), maxLinger)
}

func (s *session) lingerUntil() time.Time { return s.gatheringSince.Add(s.linger()) }

// reportAt is when a Forward is due even if it has no writes.
func (s *session) reportAt() time.Time {
	if s.demand.Wanted > 0 || s.held.Writes > 0 || len(s.breaks) > 0 {
		return s.sentAt.Add(busyReport)
	}
	return s.sentAt.Add(idleReport)
}

// advanceForwards returns when it must next be called, or the zero time.
func (in *Ingress) advanceForwards(now time.Time) (next time.Time) {
	s := in.session
	in.packsLately.Store(now.Sub(s.packedAt) < time.Second)
	growsUntil := in.growsUntil(now)
	if !s.inFlight() || s.begun == len(s.closed) && !now.Before(s.lingerUntil()) {
		if s.close(&s.openMaybeKnown); growsUntil.IsZero() {
			s.close(&s.open)
		}
	}
	for len(s.closed) > 0 {
		for ; s.begun < min(len(s.closed), maxPacking); s.begun++ {
			s.gatheringSince, s.idleCredit = now, 0
			in.endStage(now, s.closed[s.begun], host.Gathering)
			in.pack(now, s.closed[s.begun])
		}
		i := slices.IndexFunc(s.closed[:s.begun], func(f *forward) bool { return !f.search.isAwaited(now) })
		if i < 0 || s.closed[i].packing.Load() {
			break
		}
		f := s.closed[i]
		s.closed, s.begun = slices.Delete(s.closed, i, i+1), s.begun-1
		if in.endStage(now, f, host.Packing); f.search != nil {
			f.openedAt = now // see stageWait
		}
		in.report(now, in.messageOf(f))
	}
	if !now.Before(s.reportAt()) {
		s.gatheringSince = now
		in.report(now, &wire.Forward{First: s.next})
	}
	s.due = false
	if s.expecting = s.inFlight() && now.Before(s.lingerUntil()); s.expecting {
		if growsUntil.IsZero() || s.lingerUntil().Before(growsUntil) {
			return s.lingerUntil()
		}
	}
	return growsUntil
}

func (in *Ingress) endStage(now time.Time, f *forward, stage host.Stage) {
	in.Timings.Note(stage, now.Sub(f.since), len(f.slots))
	f.since = now
}

// packs reports whether a Forward of so many bytes would be packed here.
func (in *Ingress) packs(bytes int) bool {
	return in.session.grant.Pack && (bytes >= in.PackBytes || in.session.packsAll)
}

func (in *Ingress) pack(now time.Time, f *forward) {
	if f.maybeKnown {
		in.startSearch(now, f)
		return
	}
	if !in.packs(len(f.rows)) {
		return
	}
	in.session.packedAt = now
	level, effort := record.Level(in.session.grant.Level), record.EffortFor(len(f.rows), in.session.begun, in.session.commitDelay())
	f.packing.Store(true)
	in.Go(func() {
		if draft, err := record.Pack(level, [][]byte{f.rows}, effort); err == nil { // or else the rows go
			f.packed = draft.Bytes()
		}
		f.packing.Store(false)
		in.Wake()
	})
}

// messageOf numbers the writes, which from now on may commit.
func (in *Ingress) messageOf(f *forward) *wire.Forward {
	s, count := in.session, len(f.slots)
	m := &wire.Forward{First: s.next, Packed: f.packed, Chains: f.chains, FoundAt: f.search.findings(), Level: s.grant.Level, GatewaysVersion: f.gatewaysVersion}
	if f.packed == nil {
		m.Records = bytes.Clone(f.rows)
	}
	keepSpare(&in.spares.rows, f.rows, maxSpareRows)
	*f = forward{slots: f.slots, unsettled: count, first: s.next, since: f.since, openedAt: f.openedAt}
	s.sent, s.next = append(s.sent, f), s.next+uint64(count)
	in.tally.forwarded += uint64(count)
	return m
}

// report adds the demand and the load to a Forward, and sends it.
func (in *Ingress) report(now time.Time, m *wire.Forward) {
	s, checks := in.session, &in.checks
	m.Session, m.GrantSeen, m.Held, m.Breaks = s.id, s.grant.Number, wire.AmountOf(s.held), s.breaks
	s.sentAt, s.breaks = now, nil
	m.Behind = in.behind && !in.refusing // a link that is too thin to take writes has no room for charges
	s.demand.Report(m)
	m.Fullness = float32(max(s.fullness(record.Amount{}), in.checkQueue(api.MaxRequestWrites, checks.genuinePart()).Fullness()))
	in.gate.SetFullness(now, float64(m.Fullness))
	// Forgers obey no pace, so their part of the wait would only drive the others off the cores.
	m.CoreWaitMicros = int64(checks.genuinePart() * float64(in.gate.CoreWait().Microseconds()))
	m.StageWaitMicros = s.waited.Microseconds()
	in.Send(s.leader.Name, wire.Bulk, &wire.Message{Forward: m})
}
