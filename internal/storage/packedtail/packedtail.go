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
}

// Batch is weirpb.PackedBatch.
type Batch interface {
	GetEntry() []byte
	GetGateways() string
	GetFrom() uint64
}

// Unpack appends the records of some batches, on several cores. They share the batches' memory.
func Unpack[B Batch](records []api.Record, packed []B) ([]api.Record, error) {
	opened, count := make([]*record.Batch, len(packed)), 0
	for i, p := range packed {
		batch, err := record.Open(record.Data(p.GetEntry()))
		if err == nil && (batch.Count == 0 || p.GetFrom() < batch.First || p.GetFrom() > batch.Last()) {
			err = record.ErrMalformed
		}
		if err != nil {
			return nil, explain(p, err)
		}
		opened[i], count = batch, count+int(batch.Last()+1-p.GetFrom())
	}
	var group sync.WaitGroup
	failures := make([]error, len(packed))
	records = slices.Grow(records, count)
	for i, p := range packed {
		into := records[len(records):][:opened[i].Last()+1-p.GetFrom()]
		records = records[:len(records)+len(into)]
		unpack := func() { failures[i] = explain(p, fill(into, opened[i], p.GetFrom(), p.GetGateways())) }
		if i+1 < len(packed) && opened[i].StoredBytes >= leastParallelBytes {
			group.Go(unpack)
		} else {
			unpack()
		}
	}
	group.Wait()
	return records, errors.Join(failures...)
}

func fill(into []api.Record, batch *record.Batch, from uint64, names string) error {
	records, err := batch.Records()
	if err != nil {
		return err
	}
	var committed api.Time
	committed.Time, _ = batch.Date.Time()
	var name string
	var gateway uint32
	for i := range into {
		stored := records.At(from + uint64(i))
		if i == 0 || stored.Gateway != gateway {
			if name, names, _ = strings.Cut(names, NameEnd); name == "" {
				return errNames
			}
		}
		if gateway = stored.Gateway; stored.Payload == nil { // JSON would have null
			stored.Payload = []byte{}
		}
		into[i] = api.Record{
			Position: from + uint64(i), Time: committed, Gateway: name, ID: stored.ID,
			KeyVersion: stored.KeyVersion, Void: stored.Void, Payload: stored.Payload, Signature: stored.Signature,
		}
	}
	if names != "" {
		return errNames
	}
	return nil
}

func explain(p Batch, err error) error {
	if err != nil {
		return fmt.Errorf("the packed batch at position %d: %w", p.GetFrom(), err)
	}
	return nil
}
