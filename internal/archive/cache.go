package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/reader"
)

const (
	// cacheBytes holds four objects of the usual size and a manifest. The collector lets the heap grow to twice that, and the readers' pages take the rest of 256 MiB.
	cacheBytes = 108 << 20
	// An object that has not been read to its end stays for leastStay, so more readers
	// than fit take turns, and none downloads an object for each page.
	leastStay = time.Second
	// One that nobody has used for so long may make way for a read ahead, or is dropped.
	idleAfter, dropAfter = 2 * time.Second, 30 * time.Second

	lookForRoomEvery = 10 * time.Millisecond
)

// cached is an object that is in memory or on its way. Ready is closed once it has its content or its error.
type cached struct {
	cacheKey
	ref   Ref
	ready chan struct{}
	content
	err error

	// These are under the cache's lock. An object is spent once a reader has passed its end.
	loadedAt, usedAt time.Time
	passed           uint64
	spent            bool
	// unasked is set while only reads ahead have wanted it. A late one can fetch what its reader has already passed.
	unasked bool
}

// A new epoch shares nothing with the last. Its first manifest may also end a list earlier than the one that it was read through until then.
type cacheKey struct {
	epoch   uint64
	name    string
	through Mark
}

// content has one of its fields.
type content struct {
	manifest *Manifest
	list     []Ref
	excerpt  *reader.Excerpt
	idList   []idObject
	idPieces [][]byte
}

// weight is about the memory that an object takes once it is opened.
func weight(o Object) int { return min(o.Bytes+reader.ExcerptCacheBytes, cacheBytes/4) }

// charge is an object's part of the cache. It allows for those that readers still use after they were dropped.
func charge(o Object) int { return min(weight(o)+o.Bytes/4, cacheBytes/4) }

// cache shares objects among readers. The zero value is ready.
type cache struct {
	mu       sync.Mutex
	objects  []*cached
	sweeping bool
}

// get waits for room, and for the object. The download outlasts ctx, so a reader that asks again finds it.
func (c *cache) get(ctx context.Context, epoch uint64, ref Ref, load func() (content, error)) (*cached, error) {
	o := c.start(epoch, ref, false, load)
	for ; o == nil; o = c.start(epoch, ref, false, load) {
		if !pause.For(ctx, lookForRoomEvery) {
			return nil, ctx.Err()
		}
	}
	select {
	case <-o.ready:
		return o, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// start returns nil if there is no room.
func (c *cache) start(epoch uint64, ref Ref, ahead bool, load func() (content, error)) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, now := cacheKey{epoch, ref.Name, ref.Through}, time.Now()
	if i := slices.IndexFunc(c.objects, func(o *cached) bool { return o.cacheKey == key }); i >= 0 {
		o := c.objects[i]
		o.usedAt, o.unasked = now, o.unasked && ahead
		return o
	}
	if !c.makeRoom(now, charge(ref.Object), ahead) {
		return nil
	}
	o := &cached{cacheKey: key, ref: ref, ready: make(chan struct{}), usedAt: now, unasked: ahead}
	if c.objects = append(c.objects, o); !c.sweeping {
		c.sweeping = true
		time.AfterFunc(dropAfter, c.sweep)
	}
	go func() {
		defer close(o.ready)
		loaded, err := load()
		c.mu.Lock()
		defer c.mu.Unlock()
		o.content, o.err, o.spent, o.loadedAt = loaded, err, loaded.excerpt == nil && loaded.idPieces == nil, time.Now()
		if o.usedAt = o.loadedAt; err != nil {
			c.objects = slices.DeleteFunc(c.objects, func(other *cached) bool { return other == o })
		}
	}()
	return o
}

// makeRoom drops the least recently used of those that may go, unless that would not be enough.
func (c *cache) makeRoom(now time.Time, needed int, ahead bool) bool {
	for _, o := range c.objects {
		needed += charge(o.ref.Object)
	}
	byUse := slices.SortedFunc(slices.Values(c.objects), func(a, b *cached) int { return a.usedAt.Compare(b.usedAt) })
	kept := slices.DeleteFunc(byUse, func(o *cached) bool {
		if needed <= cacheBytes || !o.mayGo(now, ahead) {
			return false
		}
		needed -= charge(o.ref.Object)
		return true
	})
	if needed <= cacheBytes {
		c.objects = kept
	}
	return needed <= cacheBytes
}

// mayGo lets no read ahead push out a manifest or a list that is in use, since each later object needs those.
func (o *cached) mayGo(now time.Time, ahead bool) bool {
	switch {
	case o.loadedAt.IsZero():
		return false
	case now.Sub(o.usedAt) >= idleAfter:
		return true
	case ahead:
		return o.spent && o.manifest == nil && o.list == nil
	}
	return o.spent || o.unasked || now.Sub(o.loadedAt) >= leastStay
}

func (c *cache) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.objects = slices.DeleteFunc(c.objects, func(o *cached) bool { return !o.loadedAt.IsZero() && time.Since(o.usedAt) >= dropAfter })
	if c.sweeping = len(c.objects) > 0; c.sweeping {
		time.AfterFunc(dropAfter, c.sweep)
	}
}

// holding returns the object in memory that has a position, or nil.
func (c *cache) holding(epoch, position uint64) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range c.objects {
		if o.excerpt != nil && o.epoch == epoch && o.ref.After.Position < position && position <= o.ref.Through.Position {
			o.usedAt, o.unasked = time.Now(), false
			return o
		}
	}
	return nil
}

// pass takes a scan's progress. It returns true once for each object, when a quarter of it has been read.
func (c *cache) pass(o *cached, from, next uint64) (readAhead bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	quarter, before := (o.ref.Through.Position-o.ref.After.Position)/4, o.passed
	o.passed, o.spent = before+next-from, next > o.ref.Through.Position
	return before <= quarter && o.passed > quarter
}
