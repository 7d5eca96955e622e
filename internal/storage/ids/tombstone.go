package ids

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// A tombstone is the run that is left of IDs that have been forgotten. For each gateway
// it holds a limit, which is the highest UUIDv7 forgotten. Any ID
// that a limit should not stand for is kept whole, as in a sealed run.
//
// Safety needs only that every key is kept or under its gateway's limit. Dates decide
// which, so that a limit is never so high that the gateway's new IDs fall under it. A void raises
// no limit either, since it is sent ahead of a backlog. It is kept until one has passed it.

const (
	// clockSlackMillis is how far an ID may be dated ahead of its commit, and be forgotten.
	clockSlackMillis = 10_000
	// strayMillis is how long past its date a tombstone still keeps an ID that was further ahead.
	strayMillis = 24 * 60 * 60 * 1000

	// limitPlace flags the entry that holds a limit. It follows its gateway's keys.
	limitPlace = math.MaxUint64
)

// A limit is an ID in two halves. The zero value is none.
type limit struct{ high, low uint64 }

func (l limit) holds(k sortKey) bool { return k.high < l.high || k.high == l.high && k.low <= l.low }

func (l limit) raisedTo(k sortKey) limit {
	if l.holds(k) {
		return l
	}
	return limit{k.high, k.low}
}

func (l limit) id() (id api.ID) {
	binary.BigEndian.PutUint64(id[:], l.high)
	binary.BigEndian.PutUint64(id[8:], l.low)
	return id
}

func limitKey(gateway uint32) sortKey { return sortKey{math.MaxUint64, math.MaxUint64, gateway} }

func limitEntry(gateway uint32, l limit) entry {
	return entry{sortKey: limitKey(gateway), place: limitPlace, limit: l}
}

func (e *entry) isLimit() bool { return e.place == limitPlace }

// highest is the entry's key, or that of its limit.
func (e *entry) highest() sortKey {
	if e.isLimit() {
		return sortKey{e.limit.high, e.limit.low, e.gateway}
	}
	return e.sortKey
}

// UnderLimit reports whether a key may be one that was forgotten, given the bytes of its gateway's limit, if any.
func UnderLimit(key record.Key, limit string) bool {
	return string(key.ID[:]) <= limit && cellOf(sortKeyOf(key)) < untimed
}

// forgettable reports whether a limit may stand for a key that had committed by a date.
func forgettable(k sortKey, unixMilli int64) bool {
	return watermarked(k.gateway, cellOf(k)) && !datedAfter(k.high, unixMilli)
}

func datedAfter(firstHalf uint64, unixMilli int64) bool {
	return int64(firstHalf>>16) > unixMilli+clockSlackMillis
}

// misdated reports that a tombstone was made ahead, and has a limit past the horizon's date.
func (x *Index) misdated(r *run) bool {
	return datedAfter(r.highest, max(x.plan.Load().HorizonMilli, 0)-clockSlackMillis)
}

// tombstoneCollector needs the payloads only of the records that it keeps.
type tombstoneCollector struct {
	*secret
	kept   sealedCollector
	limits *[]limit // by gateway
	// spare is where limits goes at the end, for the next collector.
	spare **[]limit
}

func (x *Index) newTombstoneCollector(first uint64) *tombstoneCollector {
	c := &tombstoneCollector{&x.secret, sealedCollector{first: first}, cmp.Or(x.worker.limits, new([]limit)), &x.worker.limits}
	*c.limits, *c.spare = (*c.limits)[:0], nil
	return c
}

// raise has a short loop of its own, so that its cache misses overlap.
func (c *tombstoneCollector) raise(keys []sortKey) {
	limits := *c.limits
	for _, k := range keys {
		if int(k.gateway) >= len(limits) {
			limits = extended(limits, int(k.gateway)+1)
		}
		limits[k.gateway] = limits[k.gateway].raisedTo(k)
	}
	*c.limits = limits
}

func (c *tombstoneCollector) collect(x *Index, e extent) (read int, err error) {
	var keep []uint64
	forget, plan := make([]sortKey, 0, batchKeys), x.plan.Load()
	err = x.scanHeads(e, func(position uint64, h *record.Head, unixMilli int64) {
		read += h.Size()
		if position <= plan.Horizon { // whose date may be the present, which no limit may pass
			unixMilli = min(unixMilli, plan.HorizonMilli-clockSlackMillis)
		}
		if k := sortKeyOf(h.Key); h.Void || !forgettable(k, unixMilli) {
			keep = append(keep, position)
		} else if forget = append(forget, k); len(forget) == batchKeys {
			c.raise(forget)
			forget = forget[:0]
		}
	})
	c.raise(forget)
	if err != nil || len(keep) == 0 {
		return read, err
	}
	return read, x.scan(extent{keep[0], keep[len(keep)-1]}, func(position uint64, r *record.Record) {
		if position == keep[0] {
			c.kept.append(c.kept.pack(&x.secret, position, r))
			keep = keep[1:]
		}
	})
}

func (c *tombstoneCollector) finish(j *job) {
	limits := *c.limits
	c.kept.entries = slices.DeleteFunc(c.kept.entries, func(e packedEntry) bool {
		k := sortKey{e.high, e.low, e.gateway}
		return c.isVoid(k, e.digest) && cellOf(k) < untimed && int(k.gateway) < len(limits) && limits[k.gateway].holds(k)
	})
	for gateway, l := range limits {
		if l != (limit{}) {
			c.kept.append(packedEntry{l.high, l.low, 0, uint32(gateway), limitOffset})
		}
	}
	*c.spare = c.limits
	c.kept.finish(j)
}

// forgetter makes a tombstone's entries from those of sealed runs or of other tombstones.
type forgetter struct {
	stream
	*secret
	unixMilli int64
	// These are of the gateway that is passing. Its limit may yet rise above the voids.
	gateway uint32
	limit   limit
	voids   []entry

	ready []entry
	given int // of ready
}

// maxHeldVoids bounds a forgetter's memory. A longer row of voids is kept.
const maxHeldVoids = 1 << 16

func (x *Index) newForgetter(sources tiling, unixMilli int64) *forgetter {
	return &forgetter{stream: x.newMerger(sources, sortKey{}), secret: &x.secret, unixMilli: unixMilli}
}

func (f *forgetter) next() (e *entry, wanted, ok bool) {
	if f.given == len(f.ready) {
		f.ready, f.given = f.ready[:0], 0
		if e, wanted, ok = f.stream.next(); !ok || wanted && e.gateway != f.gateway {
			f.endGateway()
		}
		if wanted {
			f.take(*e)
		}
	}
	if len(f.ready) == 0 {
		return e, false, ok
	}
	f.given++
	return &f.ready[f.given-1], true, true
}

func (f *forgetter) take(e entry) {
	switch f.gateway = e.gateway; {
	case e.isLimit() || forgettable(e.sortKey, f.unixMilli) && !f.isVoid(e.sortKey, e.digest):
		f.limit = f.limit.raisedTo(e.highest())
		f.voids = slices.DeleteFunc(f.voids, func(void entry) bool { return f.limit.holds(void.sortKey) })
	case forgettable(e.sortKey, f.unixMilli) && f.isVoid(e.sortKey, e.digest) && len(f.voids) < maxHeldVoids:
		f.voids = append(f.voids, e)
	default:
		f.ready, f.voids = append(append(f.ready, f.voids...), e), f.voids[:0]
	}
}

func (f *forgetter) endGateway() {
	if f.ready = append(f.ready, f.voids...); f.limit != (limit{}) {
		f.ready = append(f.ready, limitEntry(f.gateway, f.limit))
	}
	f.limit, f.voids = limit{}, f.voids[:0]
}

// toForget is the oldest sealed piece that the horizon has passed, if there is one. A part
// of one costs as much to read as the whole, so only a small one is taken in parts, or one that is then shed.
func (x *Index) toForget(v *view) tiling {
	p, plan := v.oldestSealed, x.plan.Load()
	if p.run == nil || v.cramped.forgetting || p.first > plan.Horizon {
		return nil
	}
	if rest := (extent{plan.Horizon + 1, p.last}); !rest.empty() && (plan.Patient || p.run.count() > x.span) && !plan.sheds(p.run, rest) {
		return nil
	}
	p.last = min(p.last, plan.Horizon)
	return tiling{p}
}

// nextTombstoneMerge goes by size, since a tombstone of any number of positions may be tiny.
func (c tiling) nextTombstoneMerge(span uint64) tiling {
	const leastRuns, leastGrowth = 8, 4
	largest := sealed.estimate(mergeRatio * mergeRatio * span / 2)
	for start := range c {
		var total, most int64
		for i, p := range c[start:min(start+maxMergeRuns, len(c))] {
			if p.run.kind != tombstone || p.run.damaged.Load() || p.run.size > max(largest, smallMergeBytes) {
				break
			}
			if total, most = total+p.run.size, max(most, p.run.size); i+1 >= leastRuns && total >= leastGrowth*most {
				return c[start : start+i+1]
			}
		}
	}
	return nil
}
