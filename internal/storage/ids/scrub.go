package ids

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// ScrubCursor is how far a Scrub has come. A pass goes from the oldest run to the newest.
type ScrubCursor struct {
	// Position is in the run to read next. It is zero between passes.
	Position uint64

	run  *run
	page uint32
}

// Scrub checks about maxBytes more of one run, and flags it for repair if it is
// damaged. It then fails with ErrDamaged, once, and the cursor moves on. It may
// run beside any other work.
func (x *Index) Scrub(at *ScrubCursor, maxBytes int) (read int, err error) {
	c := x.view.Load().tiling
	rest := c.overlapping(extent{max(at.Position, 1), c.end()})
	if len(rest) == 0 {
		*at = ScrubCursor{}
		return 0, nil
	}
	p := rest[0]
	if at.run != p.run {
		*at = ScrubCursor{Position: p.first, run: p.run}
	}
	done := p.run.damaged.Load()
	if !done {
		read, done, err = x.scrubRun(p, &at.page, maxBytes)
	}
	if !slices.Contains(x.view.Load().tiling, p) {
		return read, nil // it was replaced meanwhile, and its file may be gone
	}
	x.noteDamage(err)
	if done || errors.Is(err, ErrDamaged) {
		*at = ScrubCursor{Position: p.last + 1}
	}
	return read, err
}

// scrubRun reads on from a page, and after the last one the watermarks and the footer.
func (s *store) scrubRun(p piece, page *uint32, maxBytes int) (read int, done bool, err error) {
	pages := min(max(maxBytes/pageBytes, 1), int(p.run.pages-*page))
	c := s.newCursor(p, pages)
	defer c.release()
	if c.file, err = s.open(p.run); err != nil {
		return 0, false, err
	}
	c.number = *page
	from, to := int64(c.number)*pageBytes, (int64(c.number)+int64(pages))*pageBytes
	if int(c.number)+pages == int(p.run.pages) {
		to = p.run.size
	}
	if file, stored := c.file.(disk.File); stored {
		file.DropStalePages(from, to-from)
	}
	for range pages {
		if c.nextPage(pages) == nil {
			return read, false, c.err
		}
		read += pageBytes
	}
	if *page = c.number; c.number < p.run.pages {
		return read, false, nil
	}
	_, err = s.checkEnd(p.run)
	return read + int(p.run.watermarkBytes) + usualFooterBytes, err == nil, err
}
