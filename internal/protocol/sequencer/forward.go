package sequencer

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// OnForward takes an ingress's writes and its report of demand. A Forward of any other
// session is ignored: its writes have been answered as unknown, or soon will be.
func (s *Sequencer) OnForward(now time.Time, from string, f *wire.Forward) {
	session := s.sessionOf(from)
	if session == nil || session.id != f.Session || f.First < session.next {
		return
	}
	writes, err := s.parseWrites(session, f)
	if err == nil {
		err = linkChains(now, writes, f.Chains)
	}
	if err != nil || f.First > session.next {
		s.close(session.account) // a Forward is missing, and would never get its receipt
		return
	}
	taken := record.Amount{Writes: int64(len(writes)), Bytes: int64(len(f.Records))}
	session.next += uint64(len(writes))
	session.held, session.account.held = session.held.Plus(taken), session.account.held.Plus(taken)
	session.heard = now
	s.onReport(session, f)
	for w := range s.pending.prefetched(writes) {
		if w.chain == nil {
			s.check(w)
		} else if w == w.chain.writes[0] {
			s.onChain(w.chain)
		}
	}
}

func (s *Sequencer) parseWrites(session *session, f *wire.Forward) ([]*write, error) {
	var r record.Record
	writes := make([]write, 0, min(len(f.Records)/200+1, 2048))
	record.Prefetch(f.Records)
	for data := f.Records; len(data) > 0; {
		rest, err := r.Cut(data)
		if err != nil {
			return nil, err
		}
		writes = append(writes, write{
			session: session, number: f.First + uint64(len(writes)), acceptedAt: record.Level(f.Level),
			key: r.Key, hash: s.pending.hash(r.Key), keyVersion: r.KeyVersion, void: r.Void,
			encoded: data[:len(data)-len(rest)], payloadBytes: uint32(len(r.Payload)),
		})
		data = rest
	}
	pointers := make([]*write, len(writes))
	for i := range writes {
		pointers[i] = &writes[i]
	}
	return pointers, nil
}
