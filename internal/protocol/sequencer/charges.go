package sequencer

import "github.com/weirlog/weir/internal/network/wire"

// mostCharges keeps a grant small. The writes beyond it go uncharged at that ingress.
const mostCharges = 2048

// noteCharges keeps, for each ingress whose own log is too old to show it, who has just committed through the others.
func (s *Sequencer) noteCharges(committed []*entry) {
	for _, a := range s.accounts {
		if a.session == nil || !a.session.behind {
			continue
		}
		for _, e := range committed {
			for _, r := range e.runs {
				if r.session != a.session {
					a.session.noteCharges(r)
				}
			}
		}
	}
}

func (s *session) noteCharges(r *run) {
	if s.charges == nil {
		s.charges = &wire.Charges{}
	}
	c, heads := s.charges, r.heads()
	for i := 0; i < len(heads) && len(c.Gateways) < mostCharges; i++ {
		h, last := &heads[i], len(c.Gateways)-1
		if last < 0 || c.Gateways[last] != h.Gateway {
			c.Gateways, c.Writes, c.Bytes, last = append(c.Gateways, h.Gateway), append(c.Writes, 0), append(c.Bytes, 0), last+1
		}
		c.Writes[last]++
		c.Bytes[last] += uint64(h.Size())
	}
}
