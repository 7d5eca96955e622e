// Package placement is an experiment for labs: the write path of majority placement.
// In a rush, the records of a batch (its body) are synced on a majority of the disks
// only, and Raft then orders a small entry that names them.
//
// It is off by default because it is unfinished: the other validators never fill in,
// and restarts, changes of members, backups and recovery know nothing of bodies.
// journal/placement.md says what it gains.
package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// spareVoters beyond a majority must be current. With fewer, the entries cost more than placing saves.
	spareVoters = 2
	// A disk counts as being of the usual speed unless it is off by more than this factor.
	sameSpeed = 1.25
	firstRate = 8 << 20 // bytes a second
	// The usual time of a copy follows each new one by this part.
	usualPart = 64
	// With several copies missing, more are asked for after so many times the usual time.
	stuckAfter = 6
)

// Options connects a Placer to its leader.
type Options struct {
	Term uint64
	// Voters returns the current voters in reach, the leader included, and the size of a majority.
	Voters func(now time.Time) (names []string, majority int)
	// Everyone returns all who are to receive the bodies.
	Everyone func(now time.Time) []string
	Send     func(peer string, lane wire.Lane, m *wire.Message)
	Tuning   Tuning
}

// Placer chooses the holders of each body, and counts their copies. It lives for one term.
type Placer struct {
	Options
	disks    map[string]*disk
	voters   []string
	everyone []string
	majority int
	lookedAt time.Time

	serial  uint64
	storing []*Store // bounded by credit
	usual   time.Duration
}

// Store is one body on its way to the disks.
type Store struct {
	ID     record.BodyID
	data   []byte
	asked  []*disk
	copies []*disk
	needed int

	began, askedAt time.Time
}

// Done reports whether a majority has synced the body.
func (s *Store) Done() bool { return len(s.copies) >= s.needed }

// disk is what the leader knows of one holder's queue.
type disk struct {
	name string
	rate float64
	// nextSync is when the sync that a new body would join is expected to start, and
	// waiting how many bytes are in that one already.
	nextSync time.Time
	waiting  int
	owed     []owed
}

type owed struct {
	serial uint64
	bytes  int
}

// New returns a Placer that has stored nothing.
func New(o Options) *Placer { return &Placer{Options: o, disks: map[string]*disk{}} }

// Able reports whether enough voters are current for placing to pay.
func (p *Placer) Able() bool { return p.majority > 0 && len(p.voters) >= p.majority+spareVoters }

// Store sends a body to every validator, and asks a majority to sync it.
func (p *Placer) Store(now time.Time, data []byte) *Store {
	p.serial++
	s := &Store{ID: record.BodyID{Term: p.Term, Serial: p.serial}, data: data, needed: p.majority, began: now}
	p.storing = append(p.storing, s)
	p.ask(now, s, s.needed)
	for _, name := range p.everyone {
		if !slices.Contains(s.asked, p.disks[name]) {
			p.send(name, s, false)
		}
	}
	return s
}

func (p *Placer) send(name string, s *Store, hold bool) {
	p.Send(name, wire.Bulk, &wire.Message{Body: &wire.Body{Term: s.ID.Term, Serial: s.ID.Serial, Data: s.data, Hold: hold}})
}

// ask has the disks that would finish soonest make more copies.
func (p *Placer) ask(now time.Time, s *Store, copies int) {
	var free []*disk
	var rates []float64
	for i := range p.voters {
		d := p.disks[p.voters[(i+int(p.serial))%len(p.voters)]] // ties go round
		if rates = append(rates, d.rate); !slices.Contains(s.asked, d) {
			free = append(free, d)
		}
	}
	if len(free) == 0 {
		return
	}
	slices.Sort(rates)
	usualRate := rates[len(rates)/2]
	work := func(d *disk) float64 { return p.work(now, d, len(s.data), usualRate) }
	slices.SortStableFunc(free, func(a, b *disk) int { return cmp.Compare(work(a), work(b)) })
	for _, d := range free[:min(copies, len(free))] {
		if len(d.owed) == 0 && d.nextSync.Before(now) {
			d.nextSync = now
		}
		d.owed, d.waiting = append(d.owed, owed{s.ID.Serial, len(s.data)}), d.waiting+len(s.data)
		s.asked, s.askedAt = append(s.asked, d), now
		p.send(d.name, s, true)
	}
}

// work is the seconds until a disk would have synced so many more bytes.
func (p *Placer) work(now time.Time, d *disk, bytes int, usualRate float64) float64 {
	rate := d.rate
	if rate < sameSpeed*usualRate && usualRate < sameSpeed*rate || p.Tuning.OneRate {
		rate = usualRate
	}
	if p.Tuning.ByBytes {
		for _, o := range d.owed {
			bytes += o.bytes
		}
		return float64(bytes) / rate
	}
	// A sync that is overdue is likely to go on for as long again.
	until := d.nextSync.Sub(now)
	if until < 0 && len(d.owed) == 0 {
		until = 0
	}
	return until.Abs().Seconds() + cmp.Or(p.Tuning.BytesWeight, 1)*float64(d.waiting+bytes)/rate
}

// OnHeld takes a voter's word that it has synced some bodies.
func (p *Placer) OnHeld(now time.Time, from string, m *wire.Held) {
	d := p.disks[from]
	if d == nil || m.Term != p.Term {
		return
	}
	d.owed = slices.DeleteFunc(d.owed, func(o owed) bool { return slices.Contains(m.Serials, o.serial) })
	d.rate, d.waiting = max(m.BytesPerSecond, 1), int(m.WaitingBytes)
	d.nextSync = now.Add(time.Duration(m.NextSyncMicros) * time.Microsecond)
	for _, o := range d.owed {
		if o.serial > m.Seen {
			d.waiting += o.bytes
		}
	}
	for _, s := range p.storing {
		if !s.Done() && slices.Contains(m.Serials, s.ID.Serial) && slices.Contains(s.asked, d) && !slices.Contains(s.copies, d) {
			if s.copies = append(s.copies, d); len(s.copies) == s.needed-1 {
				p.usual += (now.Sub(s.began) - p.usual) / usualPart
			}
		}
	}
}

// OnLinkDown gives up on what a holder was asked for.
func (p *Placer) OnLinkDown(name string) {
	p.voters = slices.DeleteFunc(p.voters, func(voter string) bool { return voter == name })
	d := p.disks[name]
	if d == nil {
		return
	}
	d.owed, d.waiting = nil, 0
	for _, s := range p.storing {
		if !slices.Contains(s.copies, d) {
			s.asked = slices.DeleteFunc(s.asked, func(asked *disk) bool { return asked == d })
		}
	}
}

// Advance replaces the holders that are lost or late.
func (p *Placer) Advance(now time.Time) {
	if now.Sub(p.lookedAt) >= 10*time.Millisecond {
		p.lookedAt, p.everyone = now, p.Everyone(now)
		p.voters, p.majority = p.Voters(now)
		for _, name := range p.voters {
			if p.disks[name] == nil {
				p.disks[name] = &disk{name: name, rate: firstRate}
			}
		}
	}
	p.storing = slices.DeleteFunc(p.storing, (*Store).Done)
	usual := max(p.usual, 10*time.Millisecond)
	for _, s := range p.storing {
		missing, waited := s.needed-len(s.copies), now.Sub(s.askedAt)
		switch {
		case len(s.asked) < s.needed:
			p.ask(now, s, s.needed-len(s.asked))
		case waited > stuckAfter*usual, missing == 1 && float64(waited) > cmp.Or(p.Tuning.Outlier, 2)*float64(usual):
			p.ask(now, s, missing)
		}
	}
}
