package api

import "errors"

// A ticket makes a Command take effect at most once, and never after a later one.
// A caller posts to PathAdmin with no ticket or ?ticket=new, and is answered TicketNeeded with
// Error.Ticket. It puts that ticket on every further attempt, at any validator,
// unless it is answered TicketNeeded again.
const (
	// NewTicket asks for a ticket.
	NewTicket = "new"
	// TicketNeeded means that no attempt so far has taken effect, or ever will.
	TicketNeeded Reason = "ticket_needed"
)

// TicketIn returns the ticket that an answer offers, if it offers one.
func TicketIn(err error) string {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.Ticket
	}
	return ""
}
