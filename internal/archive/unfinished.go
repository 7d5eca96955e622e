package archive

import (
	"sync"

	"github.com/weirlog/weir/api"
)

const maxUnfinished = 1024

// searchKey names a search. Within one epoch and setting, what it has passed does not change.
type searchKey struct {
	epoch             uint64
	location, gateway string
	id                api.ID
}

// searched is how far a search has come.
type searched struct {
	// from is the next position, and start that of the first record unless it is the log's.
	from, start uint64
	// It has opened so many objects, and last is the name of the latest.
	objects int
	last    string
	ids     searchedIDs
}

// searchedIDs is how many objects of a list of IDs a search has passed, and whether a limit in them covers its ID.
type searchedIDs struct {
	list      string
	passed    int
	forgotten bool
}

// unfinished keeps the searches that were cut short, so that a repeat needs none of their objects again. The zero value is ready.
type unfinished struct {
	mu       sync.Mutex
	searches map[searchKey]searched
}

func (u *unfinished) take(key searchKey) searched {
	u.mu.Lock()
	defer u.mu.Unlock()
	s := u.searches[key]
	delete(u.searches, key)
	s.from = max(s.from, 1)
	return s
}

func (u *unfinished) keep(key searchKey, s searched) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.searches == nil {
		u.searches = map[searchKey]searched{}
	}
	for other := range u.searches {
		if len(u.searches) < maxUnfinished {
			break
		}
		delete(u.searches, other)
	}
	u.searches[key] = s
}
