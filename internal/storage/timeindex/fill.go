package timeindex

import (
	"errors"
	"fmt"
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
	p := &part{blocks: slices.Clone(old.blocks), writers: slices.Clone(old.writers), thin: old.thin, seal: old.seal, unsavedBytes: old.unsavedBytes}
	p.whole.Merge(&old.whole)
	for ; err == nil && x.blockEnd(next) <= min(through, end) && p.unsavedBytes-old.unsavedBytes < maxBytes; next += x.block {
		i := x.blockOf(next)
		if p.writers[i] != nil {
			continue
		}
		var read scanned
		if read, err = x.scan(next, x.blockEnd(next)); err == nil {
			if p.blocks[i] == nil {
				p.blocks[i] = read.times
				p.whole.Merge(read.times)
			}
			p.writers[i], p.unsavedBytes = read.writers, p.unsavedBytes+read.bytes
			p.seal.position = max(p.seal.position, x.blockEnd(next))
		}
	}
	p.complete = !slices.Contains(p.blocks, nil)
	filled := next > end || !slices.ContainsFunc(p.writers, func(w writers) bool { return w == nil })
	if x.put(number, p); p.unsavedBytes >= saveEveryBytes || p.unsavedBytes > 0 && filled {
		err = errors.Join(err, x.save(number, p))
	}
	if err = errors.Join(err, x.saveMore(max((p.unsavedBytes-old.unsavedBytes)/logBytesToOne, leastStepBytes))); err != nil {
		x.lacking.Store(true)
	}
	return next, err
}

// Lacking reports, once, that Fill should go through the log again. Any goroutine may call it.
func (x *Index) Lacking() bool { return x.lacking.Swap(false) }

// scanned is what is known of a run of records, and how much log was read for that.
type scanned struct {
	times   *Summary
	writers writers
	bytes   int
}

func (x *Index) scan(from, through uint64) (scanned, error) {
	s, gateways := scanned{times: new(Summary)}, make([]uint32, 0, through+1-from)
	err := x.log.Walk(from, through, func(batch *record.Batch) (uint64, error) {
		heads := batch.Heads[max(from, batch.First)-batch.First : min(through, batch.Last())+1-batch.First]
		s.times.Add(heads, batch.Date)
		for i := range heads {
			gateways = append(gateways, heads[i].Gateway)
		}
		s.bytes += batch.StoredBytes * len(heads) / len(batch.Heads)
		if through < batch.Last() {
			return through, nil // which keeps the batch for the next block
		}
		return batches.GoOn, nil
	})
	s.writers = encodeWriters(gateways)
	return s, err
}

// UnfinishedError comes with a summary that ends at an earlier position than was asked for.
type UnfinishedError struct {
	Through uint64
	// Unreadable is why the next records cannot be read now. It is nil if they were only too many.
	Unreadable error
}

func (e UnfinishedError) Error() string {
	if e.Unreadable != nil {
		return fmt.Sprintf("reading the records after position %d: %v", e.Through, e.Unreadable)
	}
	return "the index lacks too many of those records"
}

func (e UnfinishedError) Unwrap() error { return e.Unreadable }

// Summarize covers exactly the records between two positions. It gives an UnfinishedError rather than read over maxBytes of whole blocks.
// Those that it cuts, at each end, do not count, since no index could spare it those.
// Unless wrote is nil, it hears whose the records were. That takes each part's file, which then counts too.
func (x *Index) Summarize(from, through uint64, maxBytes int, wrote Wrote) (s Summary, err error) {
	heard := hearing{wrote: wrote, block: x.block}
	defer func() {
		if unheard := heard.flush(); unheard != nil {
			s, err = Summary{}, unheard
		}
	}()
	for from <= through {
		startsPart := x.partEnd(from) == from-1+x.block*x.block
		if p := x.held(x.partOf(from)); wrote == nil && p != nil && p.complete && startsPart && x.partEnd(from) <= through {
			s.Merge(&p.whole)
			from = x.partEnd(from) + 1
			continue
		}
		if wrote != nil && startsPart && maxBytes <= 0 {
			return s, UnfinishedError{Through: from - 1}
		}
		end, p := min(x.blockEnd(from), through), x.load(x.partOf(from))
		block := scanned{times: p.blocks[x.blockOf(from)], writers: p.writers[x.blockOf(from)]}
		if p.thin[x.quarterOf(from)] && x.quarterEnd(from) > through {
			block.writers = nil
		}
		if whole := end+1-from == x.block; block.times == nil || wrote != nil && block.writers == nil || !whole {
			if whole && maxBytes <= 0 {
				return s, UnfinishedError{Through: from - 1}
			}
			if block, err = x.scan(from, end); err != nil {
				return s, UnfinishedError{from - 1, err}
			} else if whole {
				maxBytes -= block.bytes
			}
		}
		if wrote != nil {
			if err := heard.add(block.writers, from, end); err != nil {
				return Summary{}, err
			} else if end == x.partEnd(from) {
				maxBytes -= int(x.block*x.block) * writerBytes
			}
		}
		s.Merge(block.times)
		from = end + 1
	}
	return s, nil
}
