package sequencer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// account is one validator's unsettled work. It outlives the validator's sessions.
type account struct {
	name    string
	held    record.Amount
	session *session // nil while there is none
}

// session is the leader's end of a session.
type session struct {
	id      uint64
	account *account
	heard   time.Time
	next    uint64 // the number of the next write
	held    record.Amount
	aside   record.Amount // the part of held that waits for lookups
	claim   flow.Claim

	reported record.Amount // what the ingress last said that it holds

	// ceiling was last granted in grant number ceilingSince. mayHold is the most
	// that the ingress may hold, which stays higher until it confirms a lower ceiling.
	ceiling, mayHold record.Amount
	ceilingSince     uint64

	grants    uint64
	grantedAt time.Time
	receipts  []*wire.Receipt
}

func (s *session) open() bool { return s.account.session == s }

// carried is what the validator's earlier sessions left uncommitted.
func (s *session) carried() record.Amount { return s.account.held.Minus(s.held) }

// OnOpen starts a session, which fences the validator's last one: nothing that
// is left of it will be proposed.
func (s *Sequencer) OnOpen(now time.Time, from string, id uint64) {
	i := slices.IndexFunc(s.accounts, func(a *account) bool { return a.name == from })
	if i < 0 {
		i = len(s.accounts)
		s.accounts = append(s.accounts, &account{name: from})
	}
	if a := s.accounts[i]; a.session == nil || a.session.id != id {
		s.close(a)
		a.session = &session{id: id, account: a, heard: now}
	}
}

// OnClose ends a session at the ingress's word.
func (s *Sequencer) OnClose(from string, id uint64) {
	if session := s.sessionOf(from); session != nil && session.id == id {
		session.account.session = nil
	}
}

// OnLinkDown ends the session that ran over a link.
func (s *Sequencer) OnLinkDown(peer string) {
	if session := s.sessionOf(peer); session != nil {
		session.account.session = nil
	}
}

func (s *Sequencer) sessionOf(name string) *session {
	for _, a := range s.accounts {
		if a.name == name {
			return a.session
		}
	}
	return nil
}

func (s *Sequencer) close(a *account) {
	if a.session != nil {
		s.Send(a.name, wire.Control, &wire.Message{Close: &wire.Close{Session: a.session.id}})
		a.session = nil
	}
}

// closeSilent also closes the sessions of validators that have been removed.
func (s *Sequencer) closeSilent(now time.Time, timeout time.Duration) {
	roster := s.State.Cluster().Roster
	for _, a := range s.accounts {
		if a.session != nil && (now.Sub(a.session.heard) > timeout || roster.Member(a.name) == nil) {
			s.close(a)
		}
	}
}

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
			session: session, number: f.First + uint64(len(writes)),
			key: r.Key, hash: s.pending.hash(r.Key), keyVersion: r.KeyVersion,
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

// settle frees a write's credit, and queues its receipt if its session lives.
func (w *write) settle() {
	session, size := w.session, w.size()
	session.held, session.account.held = session.held.Minus(size), session.account.held.Minus(size)
	if !session.open() {
		return
	}
	if n := len(session.receipts); n > 0 {
		last := session.receipts[n-1]
		run := uint64(last.Count)
		if last.Verdict == w.verdict && last.First+run == w.number && last.Position+run == w.position {
			last.Count++
			return
		}
	}
	session.receipts = append(session.receipts,
		&wire.Receipt{First: w.number, Count: 1, Verdict: w.verdict, Position: w.position})
}
