package servicetest

import (
	"bytes"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
)

type writeKey struct {
	gateway string
	id      api.ID
}

// Judge has every write answered by judge, one at a time, unless that returns the
// zero Result. A write whose outcome is unknown commits all the same.
func (f *Fake) Judge(judge func(api.Write) api.Result) {
	f.turn.Lock()
	defer f.turn.Unlock()
	f.judge = judge
}

func (f *Fake) take(w api.Write) (result api.Result) {
	if !api.ValidName(w.Gateway) {
		return api.Result{Outcome: api.Invalid, Reason: api.Malformed, Field: "gateway", Message: "must be " + api.NameRule}
	}
	f.turn.Lock()
	defer f.turn.Unlock()
	if f.judge != nil {
		result = f.judge(w)
	}
	switch result.Outcome {
	case "":
		return f.commitOnce(w)
	case api.Unknown:
		f.commitOnce(w)
	}
	return result
}

func (f *Fake) commitOnce(w api.Write) api.Result {
	f.mu.RLock()
	position, records := f.positions[writeKey{w.Gateway, w.ID}], f.records
	f.mu.RUnlock()
	switch {
	case position == 0 || !f.OncePerID:
		return f.Append(w)
	case records[position-1].Void == w.Void && bytes.Equal(records[position-1].Payload, w.Payload):
		return api.Result{Outcome: api.Committed, Position: position, Duplicate: true}
	}
	return api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: position, Void: records[position-1].Void}
}

// Append adds a write to the log, even if its ID is taken.
func (f *Fake) Append(w api.Write) api.Result {
	f.mu.Lock()
	defer f.mu.Unlock()
	position, gateway := uint64(len(f.records)+1), strings.Clone(w.Gateway)
	f.records = append(f.records, api.Record{
		Position: position, Time: f.Date(position), Gateway: gateway, ID: w.ID, Void: w.Void,
		KeyVersion: max(1, w.KeyVersion), Payload: append([]byte{}, w.Payload...), Signature: bytes.Clone(w.Signature),
	})
	f.positions[writeKey{gateway, w.ID}] = position
	close(f.more)
	f.more = make(chan struct{})
	return api.Result{Outcome: api.Committed, Position: position}
}

// Commit is Append for many.
func (f *Fake) Commit(writes []api.Write) {
	for _, w := range writes {
		f.Append(w)
	}
}

// Records returns the whole log.
func (f *Fake) Records() []api.Record {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.records
}

// Replace gives the log other records, as a restore does.
func (f *Fake) Replace(records []api.Record) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.records = slices.Clip(records)
	clear(f.positions)
	for i, r := range records {
		f.positions[writeKey{r.Gateway, r.ID}] = uint64(i + 1)
	}
}

// Trim makes the records up to a position unreadable.
func (f *Fake) Trim(through uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trimmed = through
}

// BackUp has lookups say that a backup holds the first records.
func (f *Fake) BackUp(through uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.backedUp = &through
}
