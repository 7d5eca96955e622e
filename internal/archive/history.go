package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

const (
	// These bound, by weight, all downloads that are under way, and what one reader has ahead of it.
	downloadBytes, aheadBytes = 84 << 20, 64 << 20
	// downloadTimeout includes the wait for a turn.
	downloadTimeout = 3 * time.Minute
)

var errNotReached = errors.New("the archive does not hold that position of this epoch yet")

// HistoryOptions says where a History reads.
type HistoryOptions struct {
	// State names the gateways, and says which records each epoch has undone.
	State *state.State
	// Manifest names the one to read now, and Bucket opens its bucket.
	Manifest   func() string
	Bucket     func() (bucket.Bucket, error)
	Identities []age.Identity
	// Last is the last position that readers may see.
	Last func() uint64
	// Pace, unless nil, returns once so many bytes of records may be downloaded.
	Pace func(ctx context.Context, bytes int) error
	// Busy, unless nil, reports whether reading ahead must wait.
	Busy func() bool
}

// History gives readers an archive's records as the log would. It lists nothing, and its
// memory is bounded however large the archive is. Any goroutine may use it.
type History struct {
	HistoryOptions
	running   context.Context
	cache     cache
	searches  unfinished
	downloads *semaphore.Weighted
}

// NewHistory makes no request. Its downloads end with ctx.
func NewHistory(ctx context.Context, o HistoryOptions) *History {
	return &History{HistoryOptions: o, running: ctx, downloads: semaphore.NewWeighted(downloadBytes)}
}

// Place is where one scan begins, with the object there in memory.
type Place struct {
	history *History
	epoch   uint64
	filter  api.Filter
	gateway uint32
	// page has moved past what the filter can do without. If that was all in sight, there is no object.
	page   api.Page
	object *cached
	// around has the times on either side of the list or object that find has come to.
	around timeindex.Around
	// A lookup reads nothing ahead, and needs no count of undated records.
	lookup bool
}

// Seek fetches what a scan from a position needs. Unless its error is an *api.Error, the archive could not be read.
func (h *History) Seek(ctx context.Context, from uint64, filter api.Filter) (*Place, error) {
	return h.seek(ctx, from, filter, false)
}

func (h *History) seek(ctx context.Context, from uint64, filter api.Filter, lookup bool) (p *Place, err error) {
	p = &Place{history: h, epoch: h.State.Cluster().GetEpoch(), filter: filter, lookup: lookup, page: api.Page{Next: from, Last: h.Last()}}
	if p.gateway, err = reader.NumberOf(&h.State.Gateways, filter.Gateway); err != nil {
		return nil, err
	}
	if p.object = h.cache.holding(p.epoch, from); p.object != nil && !p.needsAround(p.object.ref) {
		return p, nil
	}
	p.object = nil
	ref, load, err := p.find(ctx)
	if load != nil {
		p.object, err = h.cache.get(ctx, p.epoch, ref, load)
	}
	return p, err
}

// find moves the page on to the first object that the filter needs. It opens at most
// one list of each height, so it may come to none, and then returns nothing to load.
func (p *Place) find(ctx context.Context) (ref Ref, load func() (content, error), err error) {
	h := p.history
	p.around = timeindex.Around{}
	m, through, err := p.manifest(ctx)
	if err == nil && p.page.Next <= m.Start.Position {
		err = p.passStart(m)
	} else if err == nil && p.page.Next > through {
		err = errNotReached
	}
	if err != nil {
		return Ref{}, nil, err
	}
	for refs := m.Records; ; {
		ref, needed := p.pass(refs, through)
		if !needed {
			return Ref{}, nil, nil
		}
		if ref.Height == 0 {
			load := h.loadEntries(m, ref)
			ref.Through.Position = min(ref.Through.Position, through)
			return ref, load, nil
		}
		list, err := h.cache.get(ctx, p.epoch, ref, h.load(func(ctx context.Context, s store) (c content, err error) {
			c.list, err = s.children(ctx, ref)
			return c, err
		}))
		if err != nil {
			return Ref{}, nil, err
		}
		refs = list.list
	}
}

// manifest also returns the position after which its records were undone, or end.
func (p *Place) manifest(ctx context.Context) (m *Manifest, through uint64, err error) {
	h := p.history
	cluster, name := h.State.Cluster(), h.Manifest()
	if name == "" || cluster.Epoch != p.epoch {
		return nil, 0, errNotReached
	}
	o, err := h.cache.get(ctx, p.epoch, Ref{Object: Object{Name: name}}, h.load(func(ctx context.Context, s store) (c content, err error) {
		if c.manifest, err = s.getManifest(ctx, name); err == nil {
			err = c.manifest.authenticate(cluster.IndexKey)
		}
		return c, err
	}))
	if err != nil {
		return nil, 0, err
	}
	return o.manifest, o.manifest.sharedWith(cluster), nil
}

// passStart goes by the same rule for what was trimmed before the archive began as a validator does for its own trims.
func (p *Place) passStart(m *Manifest) error {
	times, err := timeindex.ParseSummary(m.TimesBefore)
	if err != nil {
		times = timeindex.Unknown(math.MaxInt64)
	}
	first := m.Start.Position + 1
	if p.filter.HasRange() {
		if passed, err := reader.PassGone(&p.page, first, p.aroundOf(nil, m.Records).Next, &times, true, p.filter, p.gateway); passed {
			return err
		}
	}
	failure := api.Errorf(api.Trimmed, "the log has been trimmed, and the archive or backup starts at position %d", first)
	failure.FirstPosition = first
	return failure
}

// pass moves the page past the parts whose summaries show what reading them would give, and returns the next.
func (p *Place) pass(refs []Ref, through uint64) (next Ref, needed bool) {
	at, _ := slices.BinarySearchFunc(refs, p.page.Next, func(r Ref, position uint64) int { return cmp.Compare(r.Through.Position, position) })
	for i, ref := range refs[at:] {
		if p.page.Next > through {
			break
		} else if ref.Through.Position < p.page.Next { // it holds only commands
			continue
		}
		times, err := timeindex.ParseSummary(ref.Times)
		if err != nil || !p.filter.HasRange() {
			return ref, true
		}
		// A count is of no use for only some of the summary's records.
		whole := !ref.Cut && p.page.Next == ref.After.Position+1 && ref.Through.Position <= through
		undated, skippable := times.Skippable(&p.filter, p.gateway)
		around := p.around
		if p.lookup {
			undated, skippable = 0, !times.MayMatch(&p.filter, p.gateway)
		} else if p.needsAround(ref) {
			if around = p.aroundOf(refs[:at+i], refs[at+i+1:]); times.AllUndated() && times.RulesOut(&p.filter, around) {
				undated, skippable = 0, true
			}
		}
		if !skippable || undated > 0 && !whole {
			p.around = around
			return ref, true
		}
		p.page.Next, p.page.Undated = min(ref.Through.Position, through)+1, p.page.Undated+undated
	}
	return Ref{}, false
}

// needsAround reports whether a part has records with no time that the filter may have to count.
func (p *Place) needsAround(ref Ref) bool {
	if !timeindex.Matters(&p.filter) {
		return false
	}
	times, err := timeindex.ParseSummary(ref.Times)
	return err == nil && times.AnyUndated()
}

// aroundOf finds the times on either side of a part, among the others in its list, or else around that.
func (p *Place) aroundOf(before, after []Ref) timeindex.Around {
	ends := func(ref Ref) (earliest, latest int64) {
		if times, err := timeindex.ParseSummary(ref.Times); err == nil {
			earliest, latest = times.Ends()
		}
		return earliest, latest
	}
	var a timeindex.Around
	for i := len(before) - 1; i >= 0 && a.Previous == 0; i-- {
		_, a.Previous = ends(before[i])
	}
	for i := 0; i < len(after) && a.Next == 0; i++ {
		a.Next, _ = ends(after[i])
	}
	return timeindex.Around{Previous: cmp.Or(a.Previous, p.around.Previous), Next: cmp.Or(a.Next, p.around.Next)}
}

// load opens the bucket each time, so that changed credentials take effect.
func (h *History) load(from func(context.Context, store) (content, error)) func() (content, error) {
	return func() (content, error) {
		ctx, cancel := context.WithTimeout(h.running, downloadTimeout)
		defer cancel()
		b, err := h.Bucket()
		if err != nil {
			return content{}, err
		}
		return from(ctx, store{b})
	}
}

func (h *History) loadEntries(m *Manifest, ref Ref) func() (content, error) {
	return h.load(func(ctx context.Context, s store) (c content, err error) {
		err = h.download(ctx, ref.Object, func() error {
			part := (&Archive{Manifest: m, store: s, identities: h.Identities}).fill(ctx, Part{Ref: ref})
			if part.Err == nil {
				c.excerpt = reader.NewExcerpt(&h.State.Gateways, part.Entries, part.ends)
			}
			return part.Err
		})
		return c, err
	})
}

// download calls fetch when it is an object's turn.
func (h *History) download(ctx context.Context, o Object, fetch func() error) error {
	if err := h.downloads.Acquire(ctx, int64(weight(o))); err != nil {
		return err
	}
	defer h.downloads.Release(int64(weight(o)))
	if h.Pace != nil {
		if err := h.Pace(ctx, o.Bytes); err != nil {
			return err
		}
	}
	return fetch()
}

// Scan is reader.Reader's, from where the Place was sought and with that filter.
func (p *Place) Scan(_ uint64, limit int, _ api.Filter, visit func(*api.Record)) (api.Page, error) {
	if p.object == nil {
		return p.page, nil
	}
	page, err := p.object.excerpt.Scan(p.page, p.through(), p.around.Next, limit, p.filter, visit)
	if err != nil {
		return page, api.Errorf(api.Repairing, "the object %s cannot be read: %v", p.object.name, err)
	}
	p.reached(page.Next)
	return page, nil
}

// ScanPacked is reader.Reader's, but offers nothing to a Place with a filter.
func (p *Place) ScanPacked(from uint64, form packedtail.Form, take func(*reader.Packed) bool) (next uint64) {
	if p.object != nil && p.filter.IsZero() {
		next = p.object.excerpt.ScanPacked(from, p.through(), form, take)
		p.reached(max(next, from))
	}
	return next
}

func (p *Place) through() uint64 { return min(p.object.ref.Through.Position, p.page.Last) }

// reached reads ahead only for a reader that has shown that it goes on, so one page costs one object.
func (p *Place) reached(next uint64) {
	if h := p.history; h.cache.pass(p.object, p.page.Next, next) && !p.lookup && (h.Busy == nil || !h.Busy()) {
		ahead := *p
		ahead.page.Next = p.object.ref.Through.Position + 1
		go ahead.readAhead()
	}
}

// readAhead leaves any error for the reader to meet.
func (p *Place) readAhead() {
	h := p.history
	ctx, cancel := context.WithTimeout(h.running, idleAfter)
	defer cancel()
	for room := aheadBytes; ctx.Err() == nil; {
		ref, load, err := p.find(ctx)
		if room -= weight(ref.Object); err != nil || room < 0 || load != nil && h.cache.start(p.epoch, ref, true, load) == nil {
			return
		}
		p.page.Next = max(p.page.Next, ref.Through.Position+1)
	}
}
