package state

import (
	"fmt"

	"github.com/weirlog/weir/internal/network/wire"
)

// Assembly puts a snapshot together from pieces that are fetched one at a time,
// from any validators. The zero value has none yet.
type Assembly struct {
	checkpoint *wire.Checkpoint
	pages      []*Page
	// begun is the parts that have come of the first page that is lacking.
	begun []*wire.GatewayPage_Gateway
}

// Next returns the request for a piece that is lacking, or nil if none is.
func (a *Assembly) Next() *wire.Fetch {
	if a.checkpoint == nil {
		return &wire.Fetch{Piece: wire.Fetch_CHECKPOINT}
	}
	for number, version := range a.checkpoint.PageVersions {
		if page := a.pages[number]; page == nil || page.Version != version {
			return &wire.Fetch{Piece: wire.Fetch_GATEWAY_PAGE, At: uint64(number), PageVersion: version, PartFrom: uint32(len(a.begun)) + 1}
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
	*a = Assembly{checkpoint: checkpoint, pages: pages}
}

// OnPage takes the part of a page that Next asked for, or the whole page.
func (a *Assembly) OnPage(number int, part *wire.GatewayPage) error {
	begun := a.begun
	a.begun = nil
	if part.GetPartFrom() <= 1 {
		begun = nil
	} else if int(part.PartFrom) != len(begun)+1 {
		return fmt.Errorf("it gave gateway page %d from gateway %d on, and not from %d", number, part.PartFrom, len(begun)+1)
	}
	// Late retries can raise limits faster than pages arrive. A limit does no harm by coming early.
	wanted, version := a.checkpoint.PageVersions[number], part.GetVersion()
	if since := part.GetLimitsOnlySince(); since != 0 && since <= wanted {
		version = min(version, wanted)
	}
	if version != wanted && (len(begun) > 0 || part.GetMore()) {
		a.checkpoint = nil // the source has moved on, and parts of two versions make no page
		return nil
	}
	gateways := append(begun, part.GetGateways()...)
	page, err := DecodePage(number, &wire.GatewayPage{Version: version, LimitsOnlySince: part.GetLimitsOnlySince(), Gateways: gateways})
	switch {
	case err != nil:
		return err
	case part.More:
		a.begun = gateways
	default:
		if a.pages[number] = page; version != wanted {
			a.checkpoint = nil // the source has moved on; most pages will fit its next
		}
	}
	return nil
}

// Take returns the snapshot, once Next is nil, and starts afresh.
func (a *Assembly) Take() Snapshot {
	snapshot := Snapshot{Checkpoint: a.checkpoint, Pages: a.pages}
	*a = Assembly{}
	return snapshot
}
