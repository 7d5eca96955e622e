package ingress

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
)

// A reservation lasts for so many turnarounds, and the next may begin so many after its start.
const reservedTurnarounds, turnaroundsBetween = 4, 16

// reservation is room under the ceiling that is kept for the retry of a refused write. A write
// that needs most of a small ceiling would otherwise never find it free of smaller ones.
type reservation struct {
	bytes       int64
	until, next time.Time
}

func (s *session) needsMostOfCeiling(size int) bool {
	ceiling := s.grant.Ceiling.GetBytes()
	return int64(size) > ceiling/2 && int64(size) <= ceiling

}

func (r *reservation) expire(now time.Time) {
	if !now.Before(r.until) {
		r.bytes = 0
	}
}

// keptFrom is the bytes of the ceiling that a write may not use.
func (s *session) keptFrom(size int) int64 {
	if s.needsMostOfCeiling(size) {
		return 0
	}
	return s.reserved.bytes
}

func (s *session) reserve(size int, now time.Time) {
	turnaround := flow.FiguresOf(s.grant).Turnaround
	s.reserved = reservation{int64(size), now.Add(reservedTurnarounds * turnaround), now.Add(turnaroundsBetween * turnaround)}
}
