// Package packedtail is the form in which a tail gets batches as the log stores them. For
// JSON that is under half the bytes, and the reader does the unpacking, not the validator.
package packedtail

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/stripes"
	"github.com/weirlog/weir/internal/storage/record"
)

// Level is that of the newest batches that Unpack reads.
const Level = uint32(record.NewestBatchLevel)

// MaxRecordBytes bounds what a page's batches unpack to, which may be a thousand times what they take as stored.
const MaxRecordBytes = api.MaxPageBytes

// NameEnd follows each of a Batch's names, none of which can hold it.
const NameEnd = ","

// A batch of so many bytes is worth a goroutine.
const leastParallelBytes = 16 << 10

var errNames = errors.New("its names do not match its records")

// Form is what a tail has asked for.
type Form struct {
	// Level is that of the newest batches that it reads, or zero if it reads none.
	Level   uint32
	Stripe  stripes.Stripe
	IDsOnly bool
	// Picks is set if it can leave out the records that its filter does not pick, which have empty names.
	Picks bool
	// Filter has no range of times.
	Filter api.Filter
}

// Batch is weirpb.PackedBatch.
type Batch interface {
	GetEntry() []byte
	GetGateways() string
	GetFrom() uint64
}

// Unpack appends the records of some batches, on several cores. They share the batches' memory.
func Unpack[B Batch](records []api.Record, packed []B) ([]api.Record, error) {
	return UnpackFor(api.Filter{}, records, packed)
}

// UnpackFor is Unpack for a tail that may have a filter.
func UnpackFor[B Batch](filter api.Filter, records []api.Record, packed []B) ([]api.Record, error) {
	all, count := make([]opened, len(packed)), 0
	if err := forEach(packed, func(i int) error { return all[i].open(packed[i], !filter.IsZero()) }); err != nil {
		return nil, err
	}
	for i := range all {
		all[i].at, count = len(records)+count, count+all[i].count
	}
	records = slices.Grow(records, count)[:len(records)+count]
	return records, forEach(packed, func(i int) error { return all[i].fill(records[all[i].at:]) })
}

func forEach[B Batch](packed []B, work func(i int) error) error {
	var group sync.WaitGroup
	failures := make([]error, len(packed))
	for i, p := range packed {
		do := func() { failures[i] = explain(p, work(i)) }
		if i+1 < len(packed) && len(p.GetEntry()) >= leastParallelBytes {
			group.Go(do)
		} else {
			do()
		}
	}
	group.Wait()
	return errors.Join(failures...)
}

// opened is a batch, of which so many records go to a place in the page.
type opened struct {
	batch     *record.Batch
	from      uint64
	names     string
	at, count int
}

func (o *opened) open(p Batch, filtered bool) (err error) {
	if o.batch, err = record.Open(record.Data(p.GetEntry())); err != nil {
		return err
	}
	if o.from, o.names = p.GetFrom(), p.GetGateways(); o.batch.Count == 0 || o.from < o.batch.First || o.from > o.batch.Last() {
		return record.ErrMalformed
	}
	matched := o.eachNamed(func(uint64, string) { o.count++ })
	if !matched || !filtered && uint64(o.count) != o.batch.Last()+1-o.from {
		return errNames
	}
	_, err = o.batch.Records()
	return err
}

// eachNamed visits the records that have names, and reports whether there was just one name for each run of a gateway.
func (o *opened) eachNamed(visit func(position uint64, name string)) (matched bool) {
	heads, names := o.batch.Heads[o.from-o.batch.First:], o.names
	var name string
	for i := range heads {
		if i == 0 || heads[i].Gateway != heads[i-1].Gateway {
			if name, names, matched = strings.Cut(names, NameEnd); !matched {
				return false
			}
		}
		if name != "" {
			visit(o.from+uint64(i), name)
		}
	}
	return names == ""
}

func (o *opened) fill(into []api.Record) error {
	records, err := o.batch.Records()
	if err != nil {
		return err
	}
	var committed api.Time
	committed.Time, _ = o.batch.Date.Time()
	next := 0
	o.eachNamed(func(position uint64, name string) {
		stored := records.At(position)
		if stored.Payload == nil { // JSON would have null
			stored.Payload = []byte{}
		}
		into[next] = api.Record{
			Position: position, Time: committed, Gateway: name, ID: stored.ID,
			KeyVersion: stored.KeyVersion, Void: stored.Void, Bundle: stored.Bundle, Payload: stored.Payload, Signature: stored.Signature,
		}
		next++
	})
	return nil
}

func explain(p Batch, err error) error {
	if err != nil {
		return fmt.Errorf("the packed batch at position %d: %w", p.GetFrom(), err)
	}
	return nil
}
