package timeindex

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
)

// saveEveryBytes bounds the log that a new process must read again.
const saveEveryBytes = 256 << 20

// Fill summarises the whole blocks between two positions that the index lacks. It stops at the end
// of a part, or once it has read maxBytes, and returns the position from which to go on.
// It passes over a block that cannot be read, and then sets Lacking.
func (x *Index) Fill(from, through uint64, maxBytes int) (next uint64, err error) {
	next = x.blockEnd(from-1) + 1
	number, end := x.partOf(next), x.partEnd(next)
	old := x.load(number)
	p := &part{blocks: slices.Clone(old.blocks), seal: old.seal, unsavedBytes: old.unsavedBytes}
	p.whole.Merge(&old.whole)
	for ; err == nil && x.blockEnd(next) <= min(through, end) && p.unsavedBytes-old.unsavedBytes < maxBytes; next += x.block {
		if p.blocks[x.blockOf(next)] != nil {
			continue
		}
		var bytes int
		block := new(Summary)
		if bytes, err = x.scan(block, next, x.blockEnd(next)); err == nil {
			p.blocks[x.blockOf(next)], p.unsavedBytes = block, p.unsavedBytes+bytes
			p.seal.position = max(p.seal.position, x.blockEnd(next))
			p.whole.Merge(block)
		}
	}
	p.complete = !slices.Contains(p.blocks, nil)
	if x.put(number, p); p.unsavedBytes >= saveEveryBytes || p.unsavedBytes > 0 && (next > end || p.complete) {
		err = errors.Join(err, x.save(number, p))
	}
	if err != nil {
		x.lacking.Store(true)
	}
	return next, err
}

// Save stores the part that holds a position, if Fill has left any of it unsaved.
func (x *Index) Save(position uint64) error {
	if p := x.held(x.partOf(position)); p != nil && p.unsavedBytes > 0 {
		return x.save(x.partOf(position), p)
	}
	return nil
}

// Lacking reports, once, that Fill should go through the log again. Any goroutine may call it.
func (x *Index) Lacking() bool { return x.lacking.Swap(false) }

func (x *Index) scan(into *Summary, from, through uint64) (bytes int, err error) {
	err = x.log.Walk(from, through, func(batch *record.Batch) (uint64, error) {
		heads := batch.Heads[max(from, batch.First)-batch.First : min(through, batch.Last())+1-batch.First]
		into.Add(heads, batch.Date)
		bytes += batch.StoredBytes * len(heads) / len(batch.Heads)
		if through < batch.Last() {
			return through, nil // which keeps the batch for the next block
		}
		return batches.GoOn, nil
	})
	return bytes, err
}

// UnfinishedError comes with a summary that ends at an earlier position than was asked for.
type UnfinishedError struct{ Through uint64 }

func (UnfinishedError) Error() string { return "the index lacks too many of those records" }

// Summarize covers exactly the records between two positions. It gives an UnfinishedError rather than read over maxBytes of whole blocks.
// Those that it cuts, at each end, do not count, since no index could spare it those.
func (x *Index) Summarize(from, through uint64, maxBytes int) (s Summary, err error) {
	for from <= through {
		if p := x.held(x.partOf(from)); p != nil && p.complete && x.partEnd(from) == from-1+x.block*x.block && x.partEnd(from) <= through {
			s.Merge(&p.whole)
			from = x.partEnd(from) + 1
			continue
		}
		end, block := min(x.blockEnd(from), through), x.load(x.partOf(from)).blocks[x.blockOf(from)]
		if whole := end+1-from == x.block; block == nil || !whole {
			if block = new(Summary); whole && maxBytes <= 0 {
				return s, UnfinishedError{from - 1}
			}
			bytes, err := x.scan(block, from, end)
			if err != nil {
				return Summary{}, err
			} else if whole {
				maxBytes -= bytes
			}
		}
		s.Merge(block)
		from = end + 1
	}
	return s, nil
}
