package client

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/api"
)

// maxBookmarks is how many a client keeps.
const maxBookmarks = 1024

// place is where a reader goes on.
type place struct {
	next   uint64
	filter api.Filter
}

func placeAt(next uint64, filter api.Filter) place {
	filter.Since, filter.Until = filter.Since.UTC(), filter.Until.UTC() // so that == compares instants
	return place{next, filter}
}

// bookmark says that a reader which names no epoch has stopped at a place, and in which epoch. It serves
// one read, since another reader may have stored the same position before a recovery.
type bookmark struct {
	place
	epoch uint64
}

// takeBookmark gives a reader that names no epoch that of the latest bookmark at its start, so that another's
// AcceptEpoch does not speak for it. Once the client has been given an epoch, a bookmark can only lower the reader's.
// The reader calls leave when it stops, with where it would go on, or zero if it has read nothing.
func (c *Client) takeBookmark(r *reading, from uint64, filter api.Filter) (leave func(next uint64, err error)) {
	if r.told != &c.toldReaders {
		return func(uint64, error) {}
	}
	var taken []bookmark
	start := placeAt(from, filter)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, mark := range slices.Backward(c.bookmarks) {
		if mark.place == start {
			if taken = []bookmark{mark}; !c.named || mark.epoch < r.since {
				r.since = mark.epoch
			}
			c.bookmarks = slices.Delete(c.bookmarks, i, i+1)
			break
		}
	}
	return func(next uint64, err error) {
		if errors.As(err, new(*EpochError)) {
			return // the reader has been told
		}
		if next != 0 {
			taken = []bookmark{{placeAt(next, filter), r.epoch}}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bookmarks = append(c.bookmarks, taken...)
		c.bookmarks = c.bookmarks[max(0, len(c.bookmarks)-maxBookmarks):]
	}
}
