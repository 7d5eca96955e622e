package timeindex

import "cmp"

// hearing passes the writers of consecutive blocks on to a Wrote. It holds back up to a part's,
// since with many gateways only the last few blocks matter, and the rest need not be decoded.
type hearing struct {
	wrote Wrote
	block uint64
	from  uint64 // the first position of those held
	held  []writers
}

func (h *hearing) add(w writers, from, through uint64) error {
	if through+1-from < h.block {
		return cmp.Or(h.flush(), w.tell(from, through, h.wrote))
	}
	if len(h.held) == 0 {
		h.from = from
	}
	if h.held = append(h.held, w); uint64(len(h.held)) == h.block {
		return h.flush()
	}
	return nil
}

func (h *hearing) flush() (err error) {
	for _, w := range latestWriters(h.held, h.block) {
		err, h.from = cmp.Or(err, w.tell(h.from, h.from+h.block-1, h.wrote)), h.from+h.block
	}
	h.held = h.held[:0]
	return err
}
