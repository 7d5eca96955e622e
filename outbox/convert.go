package outbox

import (
	"fmt"
	"io"
	"time"

	"github.com/weirlog/weir/outbox/internal/firststore"
)

// convert copies the store of release 0.2.0 into this one, which is empty.
func (s *store) convert(export io.ReadSeeker, keep time.Duration) error {
	first, rows, err := firststore.Read(export)
	if err != nil {
		return fmt.Errorf("its export is damaged, so delete %s and export it again: %w", firststore.ExportName, err)
	}
	s.log.Info("converting the outbox's store from release 0.2.0", "transfers", first.Waiting+first.Committed+first.Cancelled+first.Lost)
	var (
		some  []firststore.Row
		bytes int
		found tally
	)
	save := func() error {
		return s.do(func(t *tx) {
			t.Gateway, t.LogID, t.Epoch = first.Gateway, first.LogID, first.Epoch
			for _, old := range some {
				t.convert(old, keep)
			}
			some, bytes = some[:0], 0
		})
	}
	for old, err := range rows {
		if err != nil {
			return err
		}
		*found.of(codedStates[old.State])++
		some, bytes = append(some, old), bytes+rowOverhead+len(old.Payload)
		if bytes >= groupBytes {
			if err := save(); err != nil {
				return err
			}
		}
	}
	if err := save(); err != nil {
		return err
	}
	return s.do(func(t *tx) {
		// That release did not record what it had pruned.
		t.Pruned.Through = rowKey(first.LastID)
		if stated := (tally{Waiting: first.Waiting, Committed: first.Committed, Cancelled: first.Cancelled, Lost: first.Lost}); first.Behind || found != stated {
			t.postNotice("The store of release 0.2.0 was damaged, and had lost some changes. It held %d transfers, and last counted %d.", found.rows(), stated.rows())
			t.Outdated = true
		}
	})
}

func (t *tx) convert(old firststore.Row, keep time.Duration) {
	r := row{
		Transfer: Transfer{
			Name: Name{Reference: old.Reference}, State: codedStates[old.State], AcceptedAt: old.AcceptedAt,
			Position: old.Position, Epoch: old.Epoch, CommittedAt: old.CommittedAt,
		},
		digest: old.Digest, key: rowKey(old.ID),
	}
	// A waiting row that has lost its payload is named when its turn comes.
	r = t.step(row{}, event{kind: onImported, imported: &r, payload: old.Payload})
	if next := (milestone{Epoch: t.Epoch, Position: r.Position, Clock: r.CommittedAt, Log: r.CommittedAt}); r.State == Committed && r.payloadBytes > 0 &&
		r.CommittedAt.Before(t.now) && t.Ages.wants(next, keep) {
		t.Ages.add(next)
	}
}
