package leader

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// sealBits leaves a term 2^40 tickets, and a guess one chance in 16 million.
const sealBits = 24

// tickets makes the serials of one term. Each is a count, by which tickets are ordered, above a seal
// that only its own token and command fit. So nobody can use up a ticket that was given to another.
type tickets struct {
	key  []byte
	last uint64
}

func (t *tickets) serial(count uint64, stored *wire.Command) uint64 {
	seal := hmac.New(sha256.New, t.key)
	seal.Write(binary.BigEndian.AppendUint64(nil, count))
	seal.Write(stored.GetGuard().GetTokenSha256())
	seal.Write(stored.GetJson())
	return count<<sealBits | binary.BigEndian.Uint64(seal.Sum(nil))>>(64-sealBits)
}

// gave reports whether a command's ticket, which is of this term, was issued for it.
func (t *tickets) gave(stored *wire.Command) bool {
	serial := stored.Guard.Ticket.Serial
	return serial != 0 && serial <= t.last && serial == t.serial(serial>>sealBits, stored)
}

func (l *Leader) issueTicket(c command) *api.Error {
	t := &l.tickets
	for len(t.key) < sha256.Size {
		t.key = binary.BigEndian.AppendUint64(t.key, l.options.Random.Uint64())
	}
	t.last = t.serial(t.last>>sealBits+1, c.stored)
	ticket := &wire.Ticket{Epoch: l.options.State.Cluster().Epoch, Term: l.term, Serial: t.last}
	return &api.Error{Reason: api.TicketNeeded, Message: "send the command again with this ticket", Ticket: ticket.Text()}
}

// issued reports whether a ticket is of this term.
func (l *Leader) issued(ticket *wire.Ticket) bool {
	return ticket.GetTerm() == l.term && ticket.GetEpoch() == l.options.State.Cluster().Epoch
}
