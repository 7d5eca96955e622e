package state

import "github.com/weirlog/weir/internal/network/wire"

// Assembly puts a snapshot together from pieces that are fetched one at a time,
// from any validators. The zero value has none yet.
type Assembly struct {
	checkpoint *wire.Checkpoint
	pages      []*Page
}

// Next returns the request for a piece that is lacking, or nil if none is.
func (a *Assembly) Next() *wire.Fetch {
	if a.checkpoint == nil {
		return &wire.Fetch{Piece: wire.Fetch_CHECKPOINT}
	}
	for number, version := range a.checkpoint.PageVersions {
		if page := a.pages[number]; page == nil || page.Version != version {
			return &wire.Fetch{Piece: wire.Fetch_GATEWAY_PAGE, At: uint64(number)}
		}
	}
	return nil
}

// OnCheckpoint aims at a checkpoint. Of the pages that have come and those
// already held, the ones that fit it are not fetched again.
func (a *Assembly) OnCheckpoint(checkpoint *wire.Checkpoint, held []*Page) {
	pages := make([]*Page, len(checkpoint.PageVersions))
	copy(pages, held)
	for number, page := range a.pages[:min(len(a.pages), len(pages))] {
		if page != nil {
			pages[number] = page
		}
	}
	a.checkpoint, a.pages = checkpoint, pages
}

// OnPage takes the page that Next asked for.
func (a *Assembly) OnPage(number int, encoded *wire.GatewayPage) error {
	page, err := DecodePage(number, encoded)
	if err != nil {
		return err
	}
	// Late retries can raise limits faster than pages arrive. A limit does no harm by coming early.
	wanted := a.checkpoint.PageVersions[number]
	if page.limitsOnlySince != 0 && page.limitsOnlySince <= wanted {
		page.Version = min(page.Version, wanted)
	}
	if a.pages[number] = page; page.Version != wanted {
		a.checkpoint = nil // the source has moved on; most pages will fit its next
	}
	return nil
}

// Take returns the snapshot, once Next is nil, and starts afresh.
func (a *Assembly) Take() Snapshot {
	snapshot := Snapshot{Checkpoint: a.checkpoint, Pages: a.pages}
	*a = Assembly{}
	return snapshot
}
