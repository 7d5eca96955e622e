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
	c := s.charges
	for from := r.from; from < r.to && len(c.Gateways) < mostCharges; {
		_, to := r.batch.SignedWith(from)
		first, last := &r.batch.Heads[from], len(c.Gateways)-1
		// A bundle is one write, in an item of its own. Its ingress would otherwise forgive most of its charge.
		if last < 0 || s.chargedBundle || first.Bundled() || c.Gateways[last] != first.Gateway {
			c.Gateways, c.Writes, c.Bytes, last = append(c.Gateways, first.Gateway), append(c.Writes, 0), append(c.Bytes, 0), last+1
		}
		c.Writes[last]++
		for i := from; i < to; i++ {
			c.Bytes[last] += uint64(r.batch.Heads[i].Size())
		}
		s.chargedBundle, from = first.Bundled(), to
	}
}
