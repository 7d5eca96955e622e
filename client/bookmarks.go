package client

import (
	"slices"

	"github.com/weirlog/weir/api"
)

// maxBookmarks is how many a client keeps. A reader whose own has been dropped gets an EpochError.
const maxBookmarks = 1024

// bookmark is where a page or a tail has ended. A reader that names no epoch may go on from exactly
// there, with the same filter. Any other position may have been stored before a recovery.
type bookmark struct {
	next   uint64
	filter api.Filter
}

func bookmarkAt(next uint64, filter api.Filter) bookmark {
	filter.Since, filter.Until = filter.Since.UTC(), filter.Until.UTC() // so that == compares instants
	return bookmark{next, filter}
}

// leaveBookmark takes the position at which a reader that checkStart has passed would go on.
func (c *Client) leaveBookmark(r reading, next uint64, filter api.Filter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if next == 0 || r.told != &c.toldReaders || len(c.info.Recoveries) == 0 {
		return
	}
	mark := bookmarkAt(next, filter)
	c.bookmarks = append(slices.DeleteFunc(c.bookmarks, func(b bookmark) bool { return b == mark }), mark)
	c.bookmarks = c.bookmarks[max(0, len(c.bookmarks)-maxBookmarks):]
}

// hasBookmark is false once the client has been given an epoch, since its readers may then be in several.
func (c *Client) hasBookmark(from uint64, filter api.Filter) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.named && slices.Contains(c.bookmarks, bookmarkAt(from, filter))
}
