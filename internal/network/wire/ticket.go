package wire

import (
	"cmp"
	"fmt"
)

const ticketFormat = "%d-%d-%d"

// Compare orders the tickets of one epoch as they were issued. A nil ticket is before all others.
func (t *Ticket) Compare(other *Ticket) int {
	return cmp.Or(cmp.Compare(t.GetTerm(), other.GetTerm()), cmp.Compare(t.GetSerial(), other.GetSerial()))
}

// Text is the ticket as clients see it.
func (t *Ticket) Text() string { return fmt.Sprintf(ticketFormat, t.Epoch, t.Term, t.Serial) }

// ParseTicket is the inverse of Text.
func ParseTicket(text string) (*Ticket, bool) {
	t := &Ticket{}
	_, err := fmt.Sscanf(text, ticketFormat, &t.Epoch, &t.Term, &t.Serial)
	return t, err == nil && t.Text() == text
}
