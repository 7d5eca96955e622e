package leader

import (
	"cmp"
	"slices"
	"time"
)

// turnLasts is the longest that later commands wait for one that has been given a new ticket.
const turnLasts = 2 * time.Second

// turn keeps a place for a command whose ticket a later one has made void. Without it, a caller
// would never get through while a nearer one used a ticket in each of its round trips.
type turn struct {
	serial uint64
	until  time.Time
}

// serialOf is zero for a command that has no ticket of this term.
func (l *Leader) serialOf(c command) uint64 {
	if ticket := c.stored.GetGuard().GetTicket(); l.issued(ticket) {
		return ticket.Serial
	}
	return 0
}

// inTurn puts the commands that have not been proposed in the order of their tickets, and returns those that may be.
func (l *Leader) inTurn(now time.Time) []command {
	l.turns = slices.DeleteFunc(l.turns, func(t turn) bool {
		return now.After(t.until) || slices.ContainsFunc(l.commands, func(c command) bool { return l.serialOf(c) == t.serial })
	})
	waiting := l.commands
	for len(waiting) > 0 && waiting[0].index != 0 {
		waiting = waiting[1:]
	}
	slices.SortStableFunc(waiting, func(a, b command) int { return cmp.Compare(l.serialOf(a), l.serialOf(b)) })
	for len(l.turns) > 0 && len(waiting) > 0 && l.serialOf(waiting[len(waiting)-1]) > l.turns[0].serial {
		waiting = waiting[:len(waiting)-1]
	}
	return waiting
}
