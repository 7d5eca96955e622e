package outbox

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/weirlog/weir/outbox/internal/mirror"
)

// outdatedName is the file by which version 2 said that its folder might be an old copy.
const outdatedName = "OUTDATED"

// oldFacts are those of a store of version 2 that still count. They are zero once the log has been asked.
type oldFacts struct {
	Lineage struct {
		// The log had not shown that the transfers after Unchecked are no repeats.
		Unchecked rowKey `json:"unchecked,omitzero"`
		// LacksRenewals means that a row may have committed under a renewed ID, and not say so.
		LacksRenewals bool `json:"lacks_renewals,omitempty"`
	} `json:"lineage,omitzero"`
	Pruned struct {
		Through       rowKey `json:"through"`
		OnlyCancelled bool   `json:"only_cancelled,omitempty"`
	} `json:"pruned,omitzero"`
	// Outdated stands for the file of that name.
	Outdated bool `json:"outdated,omitempty"`
}

// migrate is for a store's first start in version 3. The rows keep their bytes, but for
// some states. It sets Upgrade.Since last, so that a crash only means doing this again.
func (s *store) migrate() error {
	outdated, err := mirror.ReadOne(s.folder, outdatedName)
	if err == nil && s.summary().Upgrade.Since.IsZero() {
		var after rowKey
		err = s.repeat(func(t *tx) (more bool) {
			t.Outdated = t.Outdated || outdated != nil
			rows := t.search(after, stepRows, func(c *chunk) bool { return c.Cancelled+c.Waiting+c.Lost > 0 },
				func(r record) bool { return t.migrated(r) != r.state() })
			for _, r := range rows {
				_, stored := t.locate(r.key)
				t.step(r, event{kind: onMigrated, verdict: verdict{state: t.migrated(stored)}})
				after = r.key
			}
			if len(rows) == 0 {
				t.endMigration()
			}
			return len(rows) > 0
		})
	}
	if err == nil && outdated != nil {
		s.log.Warn("the folder may be an old copy, so the transfers that waited in it may be repeats; they are now too_old, unless the log holds them")
		err = s.folder.Remove(outdatedName)
	}
	return err
}

// migrated returns the state that a row of version 2 gets.
func (t *tx) migrated(r record) State {
	switch state := r.state(); {
	case t.Outdated && (state == Waiting || state == Lost): // it may be a repeat, which has an ID of its own
		return TooOld
	case state == Cancelled || r.has(withdrawnBit) && (state == Waiting || state == Lost):
		return Cancelling
	default:
		return state
	}
}

func (t *tx) endMigration() {
	if t.Upgrade.Since = t.now; t.LastKey.inherited() {
		t.Upgrade.Place = t.store.place
		// The clock may have been set back. But old IDs only ever rose, so one that is far ahead may be from a clock that was once fast.
		if ahead := t.LastKey.issued().Sub(t.now); ahead > 0 && ahead <= clocksDiffer {
			t.Upgrade.Since = t.LastKey.issued()
		}
	}
	t.barForgotten()
	t.Binding.Fixed = t.Binding.Fixed || t.Committed+t.TooOld > 0 || t.Pruned.Through != rowKey{} && !t.Pruned.OnlyCancelled
}

// cancelAgain reads the third copy that version 2 kept of a journal's cancellations. It repeats those that
// the replay has missed, and reports whether the journal lacks any. Each is padded to 16 bytes:
//
//	id(16) checksum(4) referenceBytes(1) reference
func (t *tx) cancelAgain(journal uint32) (lacks bool) {
	const keyBytes, headBytes = 16, 21
	list, err := mirror.ReadOne(t.store.folder, fmt.Sprintf("%08d.cancels", journal))
	for t.fail(err); len(list) >= keyBytes; list = list[keyBytes:] {
		key := rowKey(list)
		if _, r := t.locate(key); r != nil && r.state() != Cancelled {
			t.step(r.row(), event{kind: onMigrated, verdict: verdict{state: Cancelled}})
			lacks = true
		} else if len(list) > headBytes && later(key, t.LastKey) {
			reference := list[headBytes:min(headBytes+int(list[headBytes-1]), len(list))]
			if crc32.ChecksumIEEE(slices.Concat(key[:], reference)) == binary.BigEndian.Uint32(list[keyBytes:]) {
				cancelled := row{key: key, Transfer: Transfer{Name: Name{Reference: string(reference)}, State: Cancelled, AcceptedAt: t.now}}
				t.step(row{}, event{kind: onImported, imported: &cancelled})
				lacks = true
			}
		}
	}
	return lacks
}
