package ingress

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// A reservation lasts for so many turnarounds, and the next may begin so many after its start.
const reservedTurnarounds, turnaroundsBetween = 4, 16

// reservation is room under the ceiling that is kept for the retry of a refused write or bundle. One
// that needs most of a small ceiling would otherwise never find it free of smaller ones.
type reservation struct {
	room        record.Amount
	until, next time.Time
}

func (b *budget) needsMostOfCeiling(a record.Amount) bool {
	return a.Bytes > b.ceiling.Bytes/2 && a.Bytes <= b.ceiling.Bytes || a.Writes > max(b.ceiling.Writes/2, 1) && a.Writes <= b.ceiling.Writes
}

func (r *reservation) expire(now time.Time) {
	if !now.Before(r.until) {
		r.room = record.Amount{}
	}
}

// keptFrom is the part of the ceiling that a candidate may not use.
func (b *budget) keptFrom(a record.Amount) record.Amount {
	if b.reserved.room == (record.Amount{}) || b.needsMostOfCeiling(a) {
		return record.Amount{}
	}
	return b.reserved.room
}

func (b *budget) mayReserve(a record.Amount, now time.Time) bool {
	return b.needsMostOfCeiling(a) && !now.Before(b.reserved.next)
}

func (s *session) reserve(a record.Amount, now time.Time) {
	turnaround := flow.FiguresOf(s.grant).Turnaround
	s.reserved = reservation{a, now.Add(reservedTurnarounds * turnaround), now.Add(turnaroundsBetween * turnaround)}
}
