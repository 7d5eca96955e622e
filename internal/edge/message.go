package edge

import (
	"bytes"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/nearest"
	"github.com/weirlog/weir/internal/frontend/submit"
	"github.com/weirlog/weir/internal/network/writepb"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

// message is one request to a validator, with the writes of any number of clients' requests.
type message struct {
	head writepb.Head
	// encoded has the writes. It is the transport's once the message is sent.
	encoded  *[]byte
	writes   int
	shares   []share
	starts   ingress.StartBits
	queuedAt time.Time
	// turn is the validator that has taken it.
	turn nearest.Turn[*writer]
	// suspect keeps likely forgeries apart. Until they are checked, they take the room of the writes behind them.
	suspect bool
}

// share is consecutive writes of one client's request: nearly always all of them.
type share struct {
	batch        *submit.Batch // nil once it is answered
	first, count int
	// then holds the request's next writes, which wait for the answer to these.
	then      *message
	thenBytes int64 // of all the later steps
}

func newMessage(head writepb.Head, room int) *message {
	m := &message{head: head, encoded: writepb.Messages.Get(room)}
	*m.encoded = (*m.encoded)[:0]
	return m
}

func (m *message) add(s share) {
	for i := range s.count {
		*m.encoded = writepb.AppendWrite(*m.encoded, &s.batch.Writes[s.first+i])
	}
	m.starts.Set(m.writes)
	m.shares, m.writes = append(m.shares, s), m.writes+s.count
}

// seal ends the message, and gives up its bytes.
func (m *message) seal(tag uint64) (encoded *[]byte) {
	m.head.Tag, encoded, m.encoded = tag, m.encoded, nil
	if *encoded = writepb.AppendHead(*encoded, m.head); len(m.shares) > 1 {
		*encoded = writepb.AppendStarts(*encoded, bytes.TrimRight(m.starts[:], "\x00"))
	}
	return encoded
}

func (s *share) results() []api.Result { return s.batch.Results[s.first:][:s.count] }

// sizeOf is at least the length of the writes in a message, with its head.
func sizeOf(writes []api.Write) int {
	const framing = 80
	size := framing
	for i := range writes {
		size += framing + len(writes[i].Gateway) + len(writes[i].Payload) + len(writes[i].Signature)
		if writes[i].Bundle.Count > 0 {
			size += writepb.MaxBundleBytes
		}
	}
	return size
}

func headOf(b *submit.Batch) writepb.Head {
	head := writepb.Head{Ordered: b.Order != nil}
	if head.Ordered {
		head.Order = *b.Order
	}
	if head.Epoch == 0 {
		head.Epoch = b.Writes[0].Epoch
	}
	return head
}
